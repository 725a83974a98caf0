package workload

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// Leave sends whole puts over HTTPS and closes each connection without reading.
// It looks for each file for that long, and stops at the first that does not come.
func (w *Workload) Leave(ctx context.Context, patience time.Duration) {
	for _, cells := range []int64{1, 1, 25_000, 25_000, 400_000, 400_000, 400_000, 400_000} {
		c := w.actor("leave")
		op := c.newOp(history.Request{Kind: history.Put, Name: "a", Length: cells * content.CellBytes})
		op.Unheard = c.sendAndLeave(ctx, op) == nil
		op.Doubts, op.LastCall, op.End = 1, op.Call, c.recorder.Now()
		c.recorder.Record(history.Event{Op: op})

		looking, stop := context.WithTimeout(ctx, patience)
		stored := false
		for op.Unheard && !stored && sleep(looking, 10*retryPause) {
			stored = c.ask(ctx, history.Head).Succeeded()
		}
		stop()
		if w.finish(c.family); op.Unheard && !stored {
			return
		}
	}
}

func (c *client) sendAndLeave(ctx context.Context, op *history.Op) error {
	request, err := c.newRequest(ctx, c.gateways.pick(c.random).url, op)
	if err != nil {
		return err
	}
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", request.URL.Host)
	if err != nil {
		return err
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(timeLimit))

	// Like OpenSSL, it takes session tickets, reads no further than it must, and leaves Nagle's algorithm on.
	_ = socket.(*net.TCPConn).SetNoDelay(false)
	config := c.cluster.TLS.Clone()
	config.ServerName, config.ClientSessionCache = request.URL.Hostname(), tls.NewLRUClientSessionCache(1)
	return request.Write(tls.Client(sipper{socket}, config))
}

// A sipper reads one byte at a time.
type sipper struct{ net.Conn }

func (s sipper) Read(p []byte) (int, error) { return s.Conn.Read(p[:min(1, len(p))]) }
