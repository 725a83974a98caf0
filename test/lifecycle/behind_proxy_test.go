package lifecycle_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// keptConnection is a proxy's connection to a gateway, which stays open whatever the proxy's client does.
type keptConnection struct {
	net.Conn
	t       *testing.T
	to      testcluster.Endpoint
	answers *bufio.Reader
}

func connectTo(t *testing.T, to testcluster.Endpoint) keptConnection {
	conn, err := net.Dial("tcp", strings.TrimPrefix(to.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
	return keptConnection{conn, t, to, bufio.NewReader(conn)}
}

// send takes a request as "METHOD KEY?QUERY BODY", in which @ stands for a name.
func (c keptConnection) send(request, name string) {
	words := append(strings.Fields(strings.ReplaceAll(request, "@", name)), "")
	if _, err := fmt.Fprintf(c, "%s /v1/files/default/%s HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		words[0], words[1], c.to.Token, len(words[2]), words[2]); err != nil {
		c.t.Fatal(err)
	}
}

func (c keptConnection) status() int {
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		c.t.Fatal(err)
	}
	defer answer.Body.Close()
	_, _ = io.Copy(io.Discard, answer.Body)
	return answer.StatusCode
}

func TestARequestOnAnOpenConnectionUndoesNothingAfterAPause(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	requests := []string{"PUT @ older", "DELETE @", "PATCH @?offset=0 older", "POST @?truncate=1", "POST @?rename=default/@-away", "POST @-other?rename=default/@"}
	conns := make([]keptConnection, 2*len(requests))
	for i := range conns {
		cluster.File(t, fmt.Sprint(i, "-other")).Put([]byte("other"))
		if i < len(requests) { // These are idle when the pause begins, and the others new.
			conns[i] = connectTo(t, cluster.Gateway(1))
			conns[i].send("PUT @ first", fmt.Sprint(i))
			conns[i].status()
		}
	}
	waiting, err := client.New(client.Cluster{Gateways: cluster.Gateways[1:], Token: cluster.Token}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}

	cluster.Node("gateway-2").Pause(t)
	for i := range conns {
		if conns[i].Conn == nil {
			conns[i] = connectTo(t, cluster.Gateway(1))
		}
		conns[i].send(requests[i%len(requests)], fmt.Sprint(i))
	}
	repeated := make(chan error, 1)
	go func() {
		_, err := waiting.File("default", "awaited").Put(t.Context(), strings.NewReader("awaited"))
		repeated <- err
	}()
	time.Sleep(400 * time.Millisecond)
	for i := range conns {
		cluster.File(t, fmt.Sprint(i)).Put([]byte("newer"))
	}
	cluster.File(t, "awaited").Put([]byte("newer"))
	cluster.Node("gateway-2").Resume(t)

	for i, conn := range conns {
		if status := conn.status(); status != http.StatusServiceUnavailable {
			t.Errorf("%s on connection %d got %d", requests[i%len(requests)], i, status)
		}
		cluster.File(t, fmt.Sprint(i)).WantContent([]byte("newer"))
	}
	if err := <-repeated; err != nil {
		t.Fatal(err)
	}
	cluster.File(t, "awaited").WantContent([]byte("awaited"))
}

// The pipeline's last bytes come after the other put, and are all that the kernel has dated.
func TestAWriteBehindAPipelinedAppendUndoesNothingOfItsOwnGateway(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 1})
	cluster.Node("gateway-1").Pause(t)
	pipeline := connectTo(t, cluster.Gateway(0))
	requests := append(slices.Repeat([]string{"PUT @-other first"}, 10), "POST @?append older", "PUT @ older") // The other put gets a start.
	for _, request := range requests {
		pipeline.send(request, "name")
	}
	time.Sleep(400 * time.Millisecond)
	other := connectTo(t, cluster.Admin(0))
	other.send("PUT @ newer", "name")
	time.Sleep(400 * time.Millisecond)
	pipeline.send("PUT @-other last", "name")
	cluster.Node("gateway-1").Resume(t)
	var statuses []int
	for range requests {
		statuses = append(statuses, pipeline.status())
	}
	if got := string(cluster.File(t, "name").Must("GET", "", nil).Body); other.status() == http.StatusOK && !strings.HasPrefix(got, "newer") {
		t.Errorf("the answers are %v, and the file has %q", statuses, got)
	}
}

func TestEveryKindOfWriteKeepsItsOrderIfItsClientDoesNotWait(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 1})
	for _, name := range []string{"pipelined", "pipelined-paused"} {
		paused, conn := strings.HasSuffix(name, "paused"), connectTo(t, cluster.Gateway(0))
		if paused {
			cluster.Node("gateway-1").Pause(t)
		}
		for _, request := range []string{
			"PUT @ old", "DELETE @", "PUT @ ab", "POST @?append cd", "POST @?append efg", "PATCH @?offset=0 XB", "PATCH @?offset=0 A", "POST @?truncate=6",
			"POST @?tier=cold", "POST @?link=default/@-link", "POST @?rename=default/@-moved", "POST @-moved?append !", "PUT @ new", "DELETE @-link",
		} {
			if conn.send(request, name); paused {
				time.Sleep(40 * time.Millisecond)
			}
		}
		_ = conn.Close()
		cluster.Node("gateway-1").Resume(t)
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			get := func(suffix string) testcluster.Answer { return cluster.File(t, name+suffix).Do("GET", "", nil) }
			if got := fmt.Sprintf("%s %s %d", get("").Body, get("-moved").Body, get("-link").Status); got != "new ABcdef! 404" {
				return fmt.Errorf("%s: the files are %q", name, got)
			}
			return nil
		})
	}
}

func TestIngestKeepsItsPlaceIfItsClientDoesNotWait(t *testing.T) {
	cluster := start(t, testcluster.Options{Gateways: 1})
	cluster.Node("gateway-1").Pause(t)
	conn := connectTo(t, cluster.Gateway(0))
	for _, request := range []string{"PUT @ old", "DELETE @", "PUT @ new"} {
		conn.send(request, "ordered.log")
	}
	want := "new"
	for i := range 20 {
		line := fmt.Sprintln(i)
		if _, err := fmt.Fprintf(conn, "POST /v1/ingest/default?key=ordered.log HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
			conn.to.Token, len(line), line); err != nil {
			t.Fatal(err)
		}
		want += line
	}
	_ = conn.Close()
	cluster.Node("gateway-1").Resume(t)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if got := string(cluster.File(t, "ordered.log").Do("GET", "", nil).Body); got != want {
			return fmt.Errorf("the file has %q", got)
		}
		return nil
	})
}
