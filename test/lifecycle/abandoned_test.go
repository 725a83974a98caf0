package lifecycle_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// Requests lie in the backlog of a paused gateway. Their senders have closed their side, and the test
// keeps the other only to learn when the gateway is done with each.
func TestAPausedGatewayDropsOnlyWhatALaterRequestHasSuperseded(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	// The kernel takes only a part of a long body, and a proxy holds the rest back until the gateway wakes.
	long := testcluster.Content("long", 16<<20)
	leave := func(to testcluster.Endpoint, method, target string, body []byte) (answered func()) {
		request, err := http.NewRequest(method, to.URL+target, bytes.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		request.Header.Set("Authorization", "Bearer "+to.Token)
		wire := testcluster.Wire(t, request)
		conn, err := net.Dial("tcp", strings.TrimPrefix(to.URL, "http://"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_ = conn.SetDeadline(time.Now().Add(4 * testcluster.Timeout))
		send := func() {
			_, _ = conn.Write(wire)
			_ = conn.(*net.TCPConn).CloseWrite()
		}
		if len(body) < len(long) {
			send()
		} else {
			go send()
		}
		return func() {
			if answer, err := io.ReadAll(conn); len(answer) == 0 {
				t.Errorf("%s %s got no answer: %v", method, target, err)
			}
		}
	}
	file := func(key string) testcluster.File { return cluster.File(t, key) }
	for _, key := range []string{"put", "long", "deleted", "freed", "latest"} {
		file(key).Via(cluster.Gateway(1)).Put([]byte("first"))
	}

	paused := cluster.Gateway(1)
	cluster.Node("gateway-2").Pause(t)
	answers := []func(){
		leave(paused, "PUT", file("put").Path(), []byte("older")),
		leave(paused, "PUT", file("long").Path(), long),
		leave(paused, "DELETE", file("deleted").Path(), nil),
		leave(paused, "PUT", file("freed").Path(), []byte("older")),
		leave(cluster.Admin(1), "POST", "/v1/repack/pause", nil),
	}
	time.Sleep(5 * time.Second) // The senders' timeout.
	for _, key := range []string{"put", "long", "deleted", "latest"} {
		file(key).Put([]byte("newer"))
	}
	file("freed").Delete()
	cluster.Admin(0).Do(t, "POST", "/v1/repack/resume", nil).Want(t, http.StatusOK)
	time.Sleep(500 * time.Millisecond)
	answers = append(answers, leave(paused, "PUT", file("latest").Path(), []byte("latest")))
	time.Sleep(500 * time.Millisecond)
	cluster.Node("gateway-2").Resume(t)
	for _, answered := range answers {
		answered()
	}

	for key, want := range map[string]string{"put": "newer", "long": "newer", "deleted": "newer", "latest": "latest"} {
		if got := file(key).Do("GET", "", nil); string(got.Body) != want {
			t.Errorf("%s is %d %.20q, and should be %q", key, got.Status, got.Body, want)
		}
	}
	file("freed").WantMissing()
	if cluster.Status(t).Repack.Paused {
		t.Error("repacking has been paused again")
	}
}
