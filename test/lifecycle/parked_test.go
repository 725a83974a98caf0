package lifecycle_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// A connection that has carried an append waits in the gateway's event loop, and has no goroutine that a pause could surprise.
func TestARequestOnAnAppendersConnectionUndoesNothingAfterAPause(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	requests := []string{"PUT @ older", "DELETE @", "PATCH @?offset=0 older", "POST @?truncate=1"}
	conns := make([]keptConnection, 2*len(requests))
	for i := range conns {
		conns[i] = connectTo(t, cluster.Gateway(1))
		for range 3 {
			if conns[i].send("POST @?append first", fmt.Sprint(i)); conns[i].status() != http.StatusOK {
				t.Fatal("an append has failed")
			}
		}
	}

	cluster.Node("gateway-2").Pause(t)
	for i, conn := range conns {
		if i >= len(requests) { // These are read only once the loop has served the append before them.
			conn.send("POST @-other?append paused", fmt.Sprint(i))
		}
		conn.send(requests[i%len(requests)], fmt.Sprint(i))
	}
	time.Sleep(400 * time.Millisecond)
	for i := range conns {
		cluster.File(t, fmt.Sprint(i)).Put([]byte("newer"))
	}
	cluster.Node("gateway-2").Resume(t)

	for i, conn := range conns {
		if i >= len(requests) {
			if status := conn.status(); status != http.StatusOK {
				t.Errorf("the append on connection %d got %d", i, status)
			}
			cluster.File(t, fmt.Sprint(i, "-other")).WantContent([]byte("paused"))
		}
		if status := conn.status(); status != http.StatusServiceUnavailable {
			t.Errorf("%s on connection %d got %d", requests[i%len(requests)], i, status)
		}
		cluster.File(t, fmt.Sprint(i)).WantContent([]byte("newer"))
	}
}
