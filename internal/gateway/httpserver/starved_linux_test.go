package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/test/knownbug"
)

// starvingListener has a read wait on its connection, lets a request come, and goes on only much later.
type starvingListener struct {
	net.Listener
	client net.Conn
	sent   chan<- time.Time
	// behind is sent just before the read goes on.
	behind string
}

func (l starvingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err == nil {
		c := accepted.(*conn)
		for waited := time.Duration(0); waited == 0; _, _, waited = c.age.inbox.Backlog() {
			_ = c.socket.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
			_, _ = c.socket.Read(make([]byte, 1))
		}
		_ = c.socket.SetReadDeadline(time.Time{})
		_, _ = io.WriteString(l.client, "DELETE / HTTP/1.1\r\nHost: h\r\n\r\n")
		l.sent <- time.Now()
		time.Sleep(2 * sender.LongestStall)
		_, _ = io.WriteString(l.client, l.behind)
	}
	return accepted, err
}

func TestAWriteIsDatedByItsArrivalIfOnlyItsReaderStoodStill(t *testing.T) { checkStarvedDate(t, "") }

func TestAWriteIsDatedByItsArrivalIfMoreCameWhileItsReaderStoodStill(t *testing.T) {
	knownbug.Open(t, "starved-reader-misdates-a-pipeline")
	checkStarvedDate(t, "DELETE /other HTTP/1.1\r\n")
}

func checkStarvedDate(t *testing.T, behind string) {
	t.Helper()
	l, client := listen(t)
	sent, dated, stalled := make(chan time.Time, 1), make(chan time.Time, 1), make(chan time.Duration, 1)
	serve(t, starvingListener{l, client, sent, behind}, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		from, asked := sender.From(r.Context()), time.Now()
		dated <- asked.Add(-from.Ages().InTurn)
		stalled <- from.Progress()
	}))
	if late := (<-dated).Sub(<-sent); late > sender.LongestStall {
		t.Errorf("it is dated %v after it came", late)
	}
	if length := <-stalled; length <= sender.LongestStall && l.admission.watcher.Paused(time.Time{}) == 0 {
		t.Errorf("it has stalled for only %v, so a proxy's connection would vouch for its client", length)
	}
}
