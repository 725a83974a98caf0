package attacks_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench/mob"
	"fernhill.example/quarry/test/testcluster"
)

// bodies has a request for each way in which a gateway takes a body in.
var bodies = map[string]head{
	"append":      {method: "POST", target: "/v1/files/default/log?append", length: mib},
	"batch":       {method: "POST", target: "/v1/appends", length: 4 * mib},
	"long put":    {method: "PUT", target: "/v1/files/default/long", length: 64 * mib},
	"gzip":        {method: "POST", target: "/v1/files/default/log?append", headers: []string{"Content-Encoding: gzip"}, length: mib},
	"S3 put":      {s3: true, method: "PUT", target: "/default/object", length: mib},
	"S3 document": {s3: true, method: "POST", target: "/default?delete=", length: 4 * mib},
}

// send returns a connection on which a head and the start of its body have been sent.
func send(t *testing.T, cluster *testcluster.Cluster, key client.NewKey, h head, body string) net.Conn {
	t.Helper()
	to, text := h.wire(t, cluster, key)
	conn, err := net.Dial("tcp", to)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute)) // That is half the time for which a client may stand still.
	if _, err := conn.Write(append(text, body...)); err != nil {
		t.Fatal(err)
	}
	return conn
}

func wantStatus(t *testing.T, what string, conn net.Conn, status int) *http.Response {
	t.Helper()
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	if answer.StatusCode != status {
		t.Errorf("%s got %d, want %d", what, answer.StatusCode, status)
	}
	return answer
}

func TestBodiesThatOneKeyLeavesUnfinishedLeaveRoomForEveryKindOfAnother(t *testing.T) {
	const clients = 2100
	cluster := start(t, clients*len(bodies))
	hostile, other := newKey(t, cluster), newKey(t, cluster)
	begun := make([]byte, 300<<10)
	for _, h := range bodies {
		to, text := h.wire(t, cluster, hostile)
		unleash(t, mob.Mob{Address: to, Clients: clients, Act: func(c *mob.Client) { _ = c.Send(text, begun) && c.Linger(time.Hour) }})
	}
	gateway := testcluster.Endpoint{URL: cluster.Gateways[0], Token: other.Token}
	gateway.Do(t, "POST", "/v1/files/default/other?append", make([]byte, mib)).Want(t, 200)
	gateway.Do(t, "PUT", "/v1/files/default/other", make([]byte, 20*mib)).Want(t, 200)
	gateway.Do(t, "POST", "/v1/appends", []byte("default/other 1\n\nx")).Want(t, 200)
	put := head{s3: true, method: "PUT", target: "/default/other", length: 1}
	wantStatus(t, "an S3 put", send(t, cluster, other, put, "x"), 200)
	const document = "<Delete><Object><Key>other</Key></Object></Delete>"
	deletion := head{s3: true, method: "POST", target: "/default?delete=", length: len(document)}
	wantStatus(t, "an S3 deletion", send(t, cluster, other, deletion, document), 200)
}

// Announcing a length costs nothing, so it does not even stop the key that does it.
func TestBodiesAreChargedOnlyAsTheyArrive(t *testing.T) {
	const clients = 300
	cluster := start(t, 2*clients)
	key := newKey(t, cluster)
	for _, kind := range []string{"append", "batch"} {
		to, text := bodies[kind].wire(t, cluster, key)
		unleash(t, mob.Mob{Address: to, Clients: clients, Act: func(c *mob.Client) { _ = c.Send(text, []byte("x")) && c.Linger(time.Hour) }})
	}
	gateway := testcluster.Endpoint{URL: cluster.Gateways[0], Token: key.Token}
	gateway.Do(t, "POST", "/v1/files/default/log?append", make([]byte, mib)).Want(t, 200)
	gateway.Do(t, "POST", "/v1/appends", []byte("default/log 1\n\nx")).Want(t, 200)
}

func TestRevokingAKeyEndsItsStalledRequests(t *testing.T) {
	const size = 64 * mib
	cluster := start(t, 0)
	cluster.File(t, "large").Put(make([]byte, size))
	key := newKey(t, cluster)
	stalled := map[string]net.Conn{}
	for kind, h := range bodies {
		h.headers = append([]string{"Expect: 100-continue"}, h.headers...)
		stalled[kind] = send(t, cluster, key, h, "")
		wantStatus(t, kind, stalled[kind], http.StatusContinue) // It has been let in.
	}
	read := send(t, cluster, key, head{method: "GET", target: "/v1/files/default/large"}, "")
	wantStatus(t, "a read", read, 200)

	cluster.Admin(0).Do(t, "DELETE", "/v1/keys/"+key.ID, nil).Want(t, 204)
	for kind, conn := range stalled {
		refusal := http.StatusUnauthorized
		if bodies[kind].s3 {
			refusal = http.StatusForbidden
		}
		wantStatus(t, kind, conn, refusal)
	}
	// Reading would end the stall. But a byte that is sent to a closed socket is answered with a reset.
	testcluster.Eventually(t, 40*time.Second, func() error {
		if _, err := io.WriteString(read, "\r\n"); err == nil {
			return errors.New("the stalled read still has its connection")
		}
		return nil
	})
}
