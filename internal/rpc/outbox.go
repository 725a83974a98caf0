package rpc

import (
	"fmt"
	"runtime"
	"sync"
)

const (
	// packetBytes is the room for records that leave together. A larger record
	// has a packet to itself.
	packetBytes = 64 << 10
	// An outbox that holds outboxBytes takes no more.
	outboxBytes = 64 << 20
)

var (
	errOutboxFull   = fmt.Errorf("%w: it is not taking what was sent before", ErrNotSent)
	errOutboxClosed = fmt.Errorf("%w: the connection has ended", ErrNotSent)
)

// outbox gathers records into packets while the stream is busy with earlier
// ones. Records are encoded straight into their packet.
type outbox struct {
	buffers *BufferPool

	mu          sync.Mutex
	filled      sync.Cond
	drained     sync.Cond
	packets     []*[]byte
	queuedBytes int // Counts capacity, which is what memory sees.
	taken       uint64
	closed      bool
}

func newOutbox(buffers *BufferPool) *outbox {
	o := &outbox{buffers: buffers}
	o.filled.L, o.drained.L = &o.mu, &o.mu
	return o
}

// offer queues a record if there is room, and returns the number of its packet.
func (o *outbox) offer(record outgoing) (uint64, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return 0, errOutboxClosed
	case o.queuedBytes >= outboxBytes:
		return 0, errOutboxFull
	}
	o.encode(record)
	return o.taken + uint64(len(o.packets)), nil
}

// put waits for room. It drops the record if the outbox closes.
func (o *outbox) put(record outgoing) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.queuedBytes >= outboxBytes && !o.closed {
		o.drained.Wait()
	}
	if !o.closed {
		o.encode(record)
	}
}

func (o *outbox) encode(record outgoing) {
	var packet *[]byte
	if count := len(o.packets); count > 0 {
		packet = o.packets[count-1]
	}
	if packet == nil || cap(*packet)-len(*packet) < record.size() {
		packet = o.buffers.Get(max(packetBytes, record.size()))
		*packet = (*packet)[:0]
		o.packets = append(o.packets, packet)
		o.queuedBytes += cap(*packet)
		o.filled.Signal()
	}
	*packet = record.appendTo(*packet)
}

// sendAll sends packets until the outbox closes or the stream fails.
func (o *outbox) sendAll(stream packetStream) {
	defer o.close()
	for {
		packet := o.take()
		if packet == nil || stream.SendMsg(packet) != nil {
			return
		}
	}
}

func (o *outbox) take() *[]byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.packets) == 0 && !o.closed {
		o.filled.Wait()
	}
	if len(o.packets) == 1 {
		// Those who are about to add a record get the chance to share the packet.
		o.mu.Unlock()
		runtime.Gosched()
		o.mu.Lock()
	}
	if o.closed {
		return nil
	}
	packet := o.packets[0]
	o.packets[0] = nil
	o.packets = o.packets[1:]
	o.taken++
	o.queuedBytes -= cap(*packet)
	o.drained.Broadcast()
	return packet
}

// close drops what is queued, and returns the number of the last packet that
// may have left.
func (o *outbox) close() uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed, o.packets = true, nil
	o.filled.Signal()
	o.drained.Broadcast()
	return o.taken
}
