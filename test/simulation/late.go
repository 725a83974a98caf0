package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// client is what the kernel tells a gateway about the sender of a request.
type client struct {
	world               *sim.World
	firstByte, lastByte time.Duration
	left                bool
}

func (c *cluster) newClient() *client {
	return &client{world: c.world, firstByte: c.world.Elapsed(), lastByte: c.world.Elapsed()}
}

func (c *client) Ages() sender.Ages {
	first := c.world.Elapsed() - c.firstByte
	return sender.Ages{Most: first, Least: first, InTurn: first, Last: c.world.Elapsed() - c.lastByte}
}

func (*client) Progress() time.Duration { return 0 }

func (c *client) Left() bool { return c.left }

type readerFunc func([]byte) (int, error)

func (r readerFunc) Read(into []byte) (int, error) { return r(into) }

// stallingBody sends its last byte only once stall has returned.
func stallingBody(ctx context.Context, data []byte, stall func()) io.Reader {
	last := len(data) - 1
	return io.MultiReader(bytes.NewReader(data[:last]), readerFunc(func([]byte) (int, error) {
		stall()
		if from, ok := sender.From(ctx).(*client); ok && !from.left {
			from.lastByte = from.world.Elapsed()
		}
		return 0, cmp.Or(ctx.Err(), io.EOF)
	}), bytes.NewReader(data[last:]))
}

// repeatSlowly begins a repeat within the idempotency window, and may end it long after.
func (c *cluster) repeatSlowly(o, again *operation) {
	if a := c.attempt(again); a.conclusive() {
		o.repeats = append(o.repeats, a)
		c.record.exercised["request: slow repeat"]++
	}
}

// straggling is a node's network. It lets a call fail, and arrive much later all the same.
type straggling struct {
	rpc.Network
	from *machine
}

var errStraggles = errors.New("the connection broke with a request still in it")

func (s straggling) Call(ctx context.Context, address string, route rpc.Route, request, response rpc.Message) error {
	m, c := s.from, s.from.cluster
	if m.lateUntil == 0 || !m.running() || c.world.Chance(0.7) {
		return s.Network.Call(ctx, address, route, request, response)
	}
	process, sent, delay := m.process, encoded(rpc.Marshal(request)), m.lateUntil-c.world.Elapsed()
	process.AfterFunc(oneOf(c.world, delay, c.world.Between(0, delay)), func() {
		ctx, cancel := process.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		c.note("a late %s from %s to %s", route.Name, m.Name, address)
		_ = s.Network.Call(ctx, address, route, sent, encoded(nil))
		c.record.exercised["fault: a call arrived late"]++
	})
	task.Sleep(ctx, process, time.Millisecond)
	return errStraggles
}

// encoded is a message that needs no encoding, and keeps no answer.
type encoded []byte

func (e encoded) SizeVT() int                    { return len(e) }
func (e encoded) UnmarshalVTUnsafe([]byte) error { return nil }

func (e encoded) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(e):], e), nil
}

// rewriteWithoutKeys is a client such as rclone. It hangs up on an attempt that takes too long, and makes another without
// an idempotency key. Whenever the first goes on, it must not undo a later write.
func (l *load) rewriteWithoutKeys() {
	const name = "default/rewritten"
	l.leftovers = append(l.leftovers, name)
	for version := 0; l.world.Elapsed() < l.end; version++ {
		write := &operation{kind: kindChange, request: files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}}
		var want fingerprint
		if l.world.Chance(0.8) {
			write.request.Verb, write.data = catalog.Verb_VERB_PUT, fmt.Append(nil, "version ", version)
			want = content{}.overwritten(0, write.data).fingerprint
		}
		l.retry(write)
		for range oneOf(l.world, 1, 4) {
			l.sleep(time.Second)
			l.sleepIntoBurst()
			if got := l.retry(&operation{kind: kindRead, request: files.Request{Name: name}}); got.read != want {
				l.world.Fail(fmt.Errorf("an abandoned request has undone %v %q: the name has {%v}", write.request.Verb, write.data, got.info))
			}
			l.record.exercised["check: write without a key"]++
		}
	}
}
