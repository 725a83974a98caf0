package simulation

import (
	"bytes"
	"context"
	"errors"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

// perform carries an operation out and records it. A change with a key is
// repeated, through any gateway, until it has a conclusive answer.
func (c *cluster) perform(o *operation) {
	c.begin(o)
	c.conclude(o, c.attempt(o))
}

// begin records an operation as one that was never answered.
func (c *cluster) begin(o *operation) {
	o.during, o.sent, o.err = interval{c.world.Elapsed(), never}, c.record.nextEvent(), errNoAnswer
	c.record.operations = append(c.record.operations, o)
}

// conclude goes on from the answer to an operation's first attempt.
func (c *cluster) conclude(o *operation, first answer) {
	o.answer, o.attempts = first, 1
	for unsure := false; !o.conclusive() && o.request.IdempotencyKey != ""; o.attempts++ {
		unsure = unsure || o.unsure()
		c.note("will repeat %v", o)
		gaveUp := c.world.Elapsed()
		if c.sleepBetween(0, 2*time.Second); c.keyIsSpent(o) {
			o.err = errNoAnswer
			break
		}
		sent, stopsEarlier := c.record.nextEvent(), c.stopsEarlierAttempts(gaveUp, c.world.Elapsed())
		if o.answer = c.attempt(o); o.refused() && unsure && !c.record.binds(o) && !stopsEarlier {
			// No earlier attempt had taken effect, or this one would have got its
			// answer. But one of them still may.
			late := *o
			late.sent, late.err = sent, errNoAnswer
			c.record.operations = append(c.record.operations, &late)
		}
	}
	o.during.to, o.answered = c.world.Elapsed(), c.record.nextEvent()
	c.note("%v", o)
	c.record.count(o)
}

// retry repeats an operation until it is answered, and keeps it out of the record.
func (c *cluster) retry(o *operation) answer {
	for {
		if a := c.attempt(o); a.conclusive() {
			return a
		}
		c.sleepBetween(0, 2*time.Second)
	}
}

// keyIsSpent reports whether the idempotency window of an operation has ended.
func (c *cluster) keyIsSpent(o *operation) bool {
	return c.long && c.world.Elapsed() >= o.during.from+catalog.IdempotencyWindow
}

// repeat sends a change again that has succeeded, or whose refusal binds.
func (c *cluster) repeat(o *operation) {
	if c.keyIsSpent(o) {
		return
	}
	again := *o
	if c.long && o.data != nil && c.world.Chance(0.2) {
		again.dawdled = c.world.Between(time.Minute, 16*time.Minute)
		c.director.Go(func() { c.repeatSlowly(o, &again) })
		return
	}
	again.answer = c.attempt(&again)
	c.note("repeated %v", &again)
	o.repeats = append(o.repeats, again.answer)
}

func (c *cluster) attempt(o *operation) answer {
	gateway, timeout := c.anyGateway(), oneOf(c.world, 3*time.Second, 30*time.Second)
	if o.gateway = gateway.Name; o.dawdled > 0 {
		timeout += 2 * o.dawdled
	}
	a, err := ask(gateway, timeout, func(ctx context.Context, g *node.Gateway) (answer, error) { return c.serve(ctx, g, o) })
	a.err = err
	return a
}

// serve does in a gateway what its door would.
func (c *cluster) serve(ctx context.Context, g *node.Gateway, o *operation) (a answer, err error) {
	switch o.kind {
	case kindChange:
		request := o.request
		if o.data != nil {
			request.Body, request.Length = bytes.NewReader(o.data), int64(len(o.data))
		}
		if o.dawdled > 0 {
			request.Body = stallingBody(ctx, o.data, func() { task.Sleep(ctx, g.Runtime, o.dawdled) })
		}
		if request.Verb == catalog.Verb_VERB_APPEND && o.dawdled == 0 && len(o.data)%4 != 0 { // The others come as S3's do.
			a.info, err = appendAsHTTPDoes(ctx, g, request)
		} else {
			a.info, err = g.Files.Change(ctx, &request)
		}
	case kindRead:
		return c.read(ctx, g, o.request.Name, o.dawdled)
	case kindLayout:
		_, err = g.Files.Layout(ctx, o.request.Name, func(info *catalog.Info, e *entry.Entry) error { a.info, a.tier = info, e.Tier; return nil },
			func(piece files.PlacedExtent) error {
				c.checkRacks(piece.Chunk.Code, piece.Stores)
				a.pieces = append(a.pieces, piece)
				return nil
			})
	case kindRepack:
		if a.info, err = g.Files.Stat(ctx, o.request.Name); err == nil {
			err = g.Repacker.File(ctx, a.info)
		}
	}
	return a, err
}

func appendAsHTTPDoes(ctx context.Context, g *node.Gateway, request files.Request) (*catalog.Info, error) {
	begun, ready := &files.Begun{Request: request}, task.NewSignal()
	begun.Request.Arrived = true
	g.Files.Begin(ctx, begun, ready.Notify)
	g.Runtime.Wait(context.Background(), ready, task.Forever)
	if info, err := begun.End(); !errors.Is(err, files.ErrRetry) {
		return info, err
	}
	return begun.Retry()
}

func (c *cluster) read(ctx context.Context, g *node.Gateway, name string, dawdle time.Duration) (a answer, err error) {
	reader, err := g.Files.Open(ctx, name, files.Whole)
	if err != nil {
		return a, err
	}
	defer reader.Close()
	a.info, a.opened = reader.Info, c.record.nextEvent()
	task.Sleep(ctx, g.Runtime, dawdle)
	_, err = reader.WriteTo(writerFunc(func(data []byte) {
		a.read.add(a.read.size, data)
		a.read.size += int64(len(data))
	}))
	return a, err
}

type writerFunc func([]byte)

func (w writerFunc) Write(data []byte) (int, error) {
	w(data)
	return len(data), nil
}

// count notes what an operation has exercised.
func (r *record) count(o *operation) {
	what := string(o.kind)
	if o.kind == kindChange {
		what = o.request.Verb.String()
	}
	switch {
	case o.err == nil && o.attempts > 1:
		what = "change done after a repeat"
	case o.err == nil && o.dawdled > 0 && o.read.size > farOffset:
		what = "long, slow read"
	case errors.Is(o.err, repack.ErrInputsChanged):
		what = "repack refused"
	case o.refused():
		what = "refused"
	case o.err != nil:
		what = "failed"
	}
	r.exercised["request: "+what]++
}
