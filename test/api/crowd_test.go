package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// slowClient is a request that goes on only when the test says so.
type slowClient struct {
	net.Conn
	answers *bufio.Reader
}

func beginSlowly(t *testing.T, file testcluster.File, method, headers string) slowClient {
	t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(file.Gateway.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\n%s\r\n", method, file.Path(), file.Gateway.Token, headers)
	return slowClient{conn, bufio.NewReader(conn)}
}

func (c slowClient) want(t *testing.T, status int) *http.Response {
	t.Helper()
	response, err := http.ReadResponse(c.answers, nil)
	if err != nil || response.StatusCode != status {
		t.Fatalf("%+v, %v, want status %d", response, err, status)
	}
	return response
}

func wantRoomForOthers(t *testing.T, cluster *testcluster.Cluster, mostBytes int64) {
	t.Helper()
	gateway, content := cluster.Gateway(0), []byte(strings.Repeat("0123456789", 2*mib))
	gateway.Do(t, "PUT", testcluster.FilePath("other"), content).Want(t, 200)
	gateway.Do(t, "POST", testcluster.FilePath("other")+"?append", tenBytes).Want(t, 200)
	gateway.Do(t, "GET", testcluster.FilePath("other"), nil).Want(t, 200).WantBody(t, append(content, tenBytes...))
	peak := peakMemoryBytes(t, cluster.Role("gateway")[0])
	if t.Logf("the gateway took %d MiB", peak/mib); peak > mostBytes {
		t.Errorf("that is over %d MiB", mostBytes/mib)
	}
}

func TestHundredsOfStalledReadersLeaveRoomForOthers(t *testing.T) {
	const readers, size = 400, 32 * mib
	cluster := startForMeasuring(t)
	file := cluster.File(t, "large")
	content, _ := io.ReadAll(testcluster.Stream("large", size))
	file.Put(content)
	var last *http.Response
	for range readers {
		last = beginSlowly(t, file, "GET", "").want(t, 200)
	}
	wantRoomForOthers(t, cluster, readers*4*mib)
	if checksum(t, last.Body) != checksum(t, testcluster.Stream("large", size)) {
		t.Error("read other bytes than were written")
	}
}

func TestHundredsOfStalledUploadsLeaveRoomForOthers(t *testing.T) {
	const uploads, size, sent, finished = 400, 20 * mib, mib/2 + 1, 4
	cluster := startForMeasuring(t)
	content, _ := io.ReadAll(testcluster.Stream("slow", size))
	var clients []slowClient
	for i := range uploads {
		// Half of them do not say how long they are.
		length, start := fmt.Sprintf("Content-Length: %d\r\n", size), ""
		if i%2 == 1 {
			length, start = "Transfer-Encoding: chunked\r\n", fmt.Sprintf("%x\r\n", size)
		}
		client := beginSlowly(t, cluster.File(t, fmt.Sprint("slow", i)), "PUT", length+"Expect: 100-continue\r\n")
		client.want(t, http.StatusContinue)
		fmt.Fprint(client, start)
		_, _ = client.Write(content[:sent]) // Its answer tells.
		clients = append(clients, client)
	}
	wantRoomForOthers(t, cluster, uploads*4*mib)
	var sending sync.WaitGroup
	for _, client := range clients[uploads-finished:] {
		sending.Go(func() { _, _ = client.Write(content[sent:]) })
	}
	sending.Wait()
	for i := uploads - finished; i < uploads; i++ {
		if i%2 == 1 {
			fmt.Fprint(clients[i], "\r\n0\r\n\r\n")
		}
		clients[i].want(t, 200)
		cluster.File(t, fmt.Sprint("slow", i)).WantContent(content)
	}
}
