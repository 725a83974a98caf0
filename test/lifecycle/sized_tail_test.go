package lifecycle_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// The client pipelines more than the gateway's socket holds, and closes without reading an answer.
func TestAPipelineOfWritesWithLengthsKeepsItsTail(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 1})
	testcluster.SendAndClose(t, strings.TrimPrefix(cluster.Gateways[0], "http://"), bytes.Join(putsWithLengths(t, cluster), nil))
	wantFiles(t, cluster, pipelinedFiles, 15*time.Second)
}

// The client waits until its first write has been answered, and reads that answer or leaves it unread.
// It closes only its own half, since after a full close its kernel would drop what it has not sent.
func TestAHalfClosedPipelineBehindAnAnsweredWriteKeepsItsTail(t *testing.T) {
	t.Parallel()
	for name, takeAnswer := range map[string]func(net.Conn) error{
		"read": func(conn net.Conn) error {
			answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				return err
			}
			return answer.Body.Close()
		},
		"unread": func(net.Conn) error { time.Sleep(2 * time.Second); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := start(t, testcluster.Options{Gateways: 1})
			conn, err := net.Dial("tcp", strings.TrimPrefix(cluster.Gateways[0], "http://"))
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
			send := func(puts [][]byte) error {
				_, err := conn.Write(bytes.Join(puts, nil))
				return err
			}
			puts := putsWithLengths(t, cluster)
			if err := errors.Join(send(puts[:1]), takeAnswer(conn), send(puts[1:]), conn.(*net.TCPConn).CloseWrite()); err != nil {
				t.Fatal(err)
			}
			wantFiles(t, cluster, pipelinedFiles, 15*time.Second)
		})
	}
}

const pipelinedFiles = 1000

func putsWithLengths(t *testing.T, cluster *testcluster.Cluster) (puts [][]byte) {
	const fileBytes = 90_000
	for i := range pipelinedFiles {
		request, err := http.NewRequest(http.MethodPut, cluster.Gateways[0]+testcluster.FilePath(fmt.Sprint(i)), bytes.NewReader(make([]byte, fileBytes)))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+cluster.Token)
		puts = append(puts, testcluster.Wire(t, request))
	}
	return puts
}

// wantFiles waits for as long as files keep coming.
func wantFiles(t *testing.T, cluster *testcluster.Cluster, files int64, standstill time.Duration) {
	t.Helper()
	stored := int64(0)
	for grown := time.Now(); stored < files && time.Since(grown) < standstill; time.Sleep(200 * time.Millisecond) {
		if now := cluster.Status(t).Files; now != stored {
			stored, grown = now, time.Now()
		}
	}
	if stored != files {
		t.Errorf("%d of %d files are stored", stored, files)
	}
}
