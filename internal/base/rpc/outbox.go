package rpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

const (
	// packetBytes is the room for records that leave together. A larger record
	// has a packet to itself.
	packetBytes = 64 << 10
	// An outbox that holds outboxBytes takes no more.
	outboxBytes = 64 << 20
	// Bulk records wait until less than bulkOutboxBytes are queued. That keeps a connection
	// busy, and little has to be sent in vain when their callers give up.
	bulkOutboxBytes = 1 << 20
	// inlineWrites is how many system calls a sender makes before it leaves the rest to a goroutine.
	inlineWrites = 4
)

var (
	errOutboxFull   = fmt.Errorf("%w: it is not taking what was sent before", ErrNotSent)
	errOutboxClosed = fmt.Errorf("%w: the connection has ended", ErrNotSent)
)

// outbox is the sending half of a connection. It has no goroutine of its own: whoever adds a
// record becomes the writer, unless there is one already. Records that are added meanwhile
// share a packet, and leave with that writer's next system call.
type outbox struct {
	buffers *BufferPool
	// Those who wait for room queue up for turn. Its holder waits for drained.
	turn, drained chan struct{}

	mu          sync.Mutex
	packets     []*[]byte
	queuedBytes int // Counts capacity, which is what memory sees.
	taken       uint64
	writing     bool
	closed      bool

	// These belong to the writer.
	connection connection
	packet     *[]byte
	unsent     []byte // The end of packet.
}

// newOutbox returns an outbox that only queues records until it is opened.
func newOutbox(buffers *BufferPool) *outbox {
	return &outbox{buffers: buffers, turn: make(chan struct{}, 1), drained: make(chan struct{}, 1), writing: true}
}

func (o *outbox) open(c connection) {
	o.connection = c
	o.write()
}

// offer sends a record if there is room, and returns the number of its packet. It never blocks.
func (o *outbox) offer(record outgoing) (uint64, error) {
	defer o.flush()
	return o.add(record, outboxBytes)
}

// put is offer that waits for as much room as the traffic class asks for.
func (o *outbox) put(ctx context.Context, class TrafficClass, record outgoing) (uint64, error) {
	defer o.flush()
	limitBytes := outboxBytes
	if class == Bulk {
		limitBytes = bulkOutboxBytes
	}
	if packet, err := o.add(record, limitBytes); !errors.Is(err, errOutboxFull) {
		return packet, err
	}
	select {
	case o.turn <- struct{}{}:
		defer func() { <-o.turn }()
	case <-ctx.Done():
		return 0, notSent(ctx.Err())
	}
	for {
		if packet, err := o.add(record, limitBytes); !errors.Is(err, errOutboxFull) {
			return packet, err
		}
		select {
		case <-o.drained:
		case <-ctx.Done():
			return 0, notSent(ctx.Err())
		}
	}
}

// add encodes a record straight into its packet, unless limitBytes are queued already.
func (o *outbox) add(record outgoing, limitBytes int) (uint64, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return 0, errOutboxClosed
	case o.queuedBytes >= limitBytes:
		return 0, errOutboxFull
	}
	var packet *[]byte
	if count := len(o.packets); count > 0 {
		packet = o.packets[count-1]
	}
	if packet == nil || cap(*packet)-len(*packet) < record.size() {
		packet = o.buffers.Get(max(packetBytes, record.size()))
		*packet = (*packet)[:0]
		o.packets = append(o.packets, packet)
		o.queuedBytes += cap(*packet)
	}
	*packet = record.appendTo(*packet)
	return o.taken + uint64(len(o.packets)), nil
}

// flush makes its caller the writer, if there is none.
func (o *outbox) flush() {
	o.mu.Lock()
	busy := o.writing
	o.writing = true
	o.mu.Unlock()
	if !busy {
		o.write()
	}
}

// write sends what it can without blocking.
func (o *outbox) write() {
	for writes := 1; o.encryptNext(); writes++ {
		if writes > inlineWrites || !o.connection.socket.tryFlush() {
			go o.drain()
			return
		}
	}
}

// drain takes over as the writer, and may block.
func (o *outbox) drain() {
	for o.connection.socket.flush() == nil {
		if !o.encryptNext() {
			return
		}
	}
	o.connection.close()
}

// encryptNext prepares the next system call. If it returns false, its caller is no longer the writer.
func (o *outbox) encryptNext() bool {
	if o.packet == nil && !o.take() {
		return false
	}
	count, err := o.connection.tls.Write(o.unsent[:min(len(o.unsent), writeBytes)])
	if err != nil {
		o.connection.close()
		return false
	}
	if o.unsent = o.unsent[count:]; len(o.unsent) == 0 {
		o.buffers.Put(o.packet)
		o.packet, o.unsent = nil, nil
	}
	return true
}

// take gives the writer the next packet, or ends its turn if there is none.
func (o *outbox) take() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.packets) == 0 {
		o.writing = false
		return false
	}
	o.packet, o.unsent = o.packets[0], *o.packets[0]
	o.packets = slices.Delete(o.packets, 0, 1)
	o.queuedBytes -= cap(*o.packet)
	o.taken++
	o.notifyDrained()
	return true
}

// close drops what is queued, and returns the number of the last packet that may have left.
func (o *outbox) close() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed, o.packets = true, nil
	o.notifyDrained()
	return o.taken
}

func (o *outbox) notifyDrained() {
	select {
	case o.drained <- struct{}{}:
	default:
	}
}
