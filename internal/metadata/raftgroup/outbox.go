package raftgroup

import (
	"context"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// envelopeBytes is where an envelope is closed and the next one begun.
	envelopeBytes = 1 << 20
	// maxOutboxBytes is where messages are dropped, which Raft makes up for.
	maxOutboxBytes = 128 << 20
)

// outbox gathers all groups' messages into an envelope for each peer. Whoever
// posts also flushes, so that a message waits for no other goroutine unless the host is busy.
type outbox struct {
	config    Config
	clocks    *clocks
	marks     *marks
	sequences *sequences
	wake      task.Signal

	mu        sync.Mutex
	batches   []peerBatch
	sizeBytes int
	sending   bool // by one goroutine at a time, which keeps the order
}

type peerBatch struct {
	to        uint64
	messages  []*Message
	sizeBytes int
}

func newOutbox(config Config, clocks *clocks, marks *marks, sequences *sequences) *outbox {
	return &outbox{config: config, clocks: clocks, marks: marks, sequences: sequences, wake: task.NewSignal()}
}

func (o *outbox) post(to uint64, m *Message) {
	size := m.SizeVT()
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sizeBytes+size > maxOutboxBytes {
		return
	}
	o.sizeBytes += size
	at := slices.IndexFunc(o.batches, func(p peerBatch) bool { return p.to == to && p.sizeBytes < envelopeBytes })
	if at < 0 {
		at, o.batches = len(o.batches), append(o.batches, peerBatch{to: to})
	}
	p := &o.batches[at]
	p.messages, p.sizeBytes = append(p.messages, m), p.sizeBytes+size
}

// sendPosted sends what has been posted, unless somebody is at that already. It does not
// block, and keeps its caller for one round only: what comes meanwhile is left to outbox.run.
func (o *outbox) sendPosted() {
	o.mu.Lock()
	if o.sending || len(o.batches) == 0 {
		o.mu.Unlock()
		return
	}
	batches := o.batches
	o.batches, o.sizeBytes, o.sending = nil, 0, true
	o.mu.Unlock()
	for _, p := range batches {
		o.sendEnvelope(p.to, &Envelope{Messages: p.messages})
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sending = false; len(o.batches) > 0 {
		o.wake.Notify()
	}
}

func (o *outbox) run(ctx context.Context) {
	for o.config.Runtime.Wait(ctx, o.wake, task.Forever) && ctx.Err() == nil {
		o.sendPosted()
	}
}

func (o *outbox) sendEnvelope(to uint64, envelope *Envelope) {
	address := o.config.Address(to)
	if address == "" {
		return
	}
	envelope.From, envelope.Sequence = o.config.ID, o.marks.sequence.Load()
	o.sequences.sign(envelope, to)
	o.clocks.sign(envelope, to)
	// An envelope that is refused is one more that was lost.
	_ = o.config.Network.Send(address, rpc.Route{Name: envelopeRoute, Class: rpc.Small}, envelope)
}
