package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// After its handshake, a connection carries records in both directions:
//
//	kind u8, route length u8, body length u32, call id u64, route, body
const (
	recordHeaderBytes = 14
	maxRouteBytes     = math.MaxUint8
	// A body of minPooledBytes or more arrives in a buffer that can be given back.
	minPooledBytes = 16 << 10
	maxErrorBytes  = 16 << 10
)

type recordKind byte

const (
	kindCall    recordKind = iota + 1
	kindMessage            // It wants no answer.
	kindReply
	kindFailure // The body is the text of the handler's error.
	kindBusy    // No handler saw the call.
	kindRefusal // The body is a Reason, and a text.
	kindCancel  // The caller of a bulk call has given up.
	kindHeartbeat
)

var (
	errMalformed = errors.New("malformed record")
	errBusy      = fmt.Errorf("%w: it has too many calls in progress", ErrNotSent)
)

// outgoing is a record to be encoded.
type outgoing struct {
	kind      recordKind
	id        uint64
	route     string
	body      Message
	bodyBytes int
}

func newOutgoing(kind recordKind, route string, body Message) (outgoing, error) {
	o := outgoing{kind: kind, route: route, body: body}
	if body != nil {
		o.bodyBytes = body.SizeVT()
	}
	if o.bodyBytes > MaxMessageBytes || len(route) > maxRouteBytes {
		return o, fmt.Errorf("a message of %d bytes, or the name of its route %q, is too long", o.bodyBytes, route)
	}
	return o, nil
}

func (o outgoing) size() int { return recordHeaderBytes + len(o.route) + o.bodyBytes }

// appendTo needs a packet with room for the record.
func (o outgoing) appendTo(packet []byte) []byte {
	packet = append(packet, byte(o.kind), byte(len(o.route)))
	packet = binary.LittleEndian.AppendUint32(packet, uint32(o.bodyBytes))
	packet = binary.LittleEndian.AppendUint64(packet, o.id)
	packet = append(packet, o.route...)
	end := len(packet) + o.bodyBytes
	if o.body != nil {
		if _, err := o.body.MarshalToSizedBufferVT(packet[len(packet):end]); err != nil {
			panic(err) // Generated proto3 marshalling has no way to fail.
		}
	}
	return packet[:end]
}

// recycle tells a response that it has been encoded, or never will be.
func (o outgoing) recycle() {
	if recycler, ok := o.body.(Recycler); ok {
		recycler.Recycle()
	}
}

// incoming is a decoded record.
type incoming struct {
	kind recordKind
	id   uint64
	// route is valid only until the next record is read.
	route, body []byte
	// pooled is the buffer of the body, if that came from the pool.
	pooled *[]byte
	// skipped is set if the body was too long for its sender, and has been dropped.
	skipped bool
}

// recordReader decrypts each body straight into the memory that its receiver may keep.
type recordReader struct {
	stream     io.Reader
	buffers    *BufferPool
	restricted bool
	scratch    [max(recordHeaderBytes, maxRouteBytes)]byte
}

func (r *recordReader) next() (incoming, error) {
	header := r.scratch[:recordHeaderBytes]
	if _, err := io.ReadFull(r.stream, header); err != nil {
		return incoming{}, err
	}
	record := incoming{kind: recordKind(header[0]), id: binary.LittleEndian.Uint64(header[6:]), route: r.scratch[:header[1]]}
	switch length := binary.LittleEndian.Uint32(header[2:]); {
	case length > MaxMessageBytes:
		return incoming{}, errMalformed
	case length > maxRestrictedRecordBytes && r.restricted:
		record.skipped = true
		_, err := io.CopyN(io.Discard, r.stream, int64(len(record.route))+int64(length))
		return record, err
	case length >= minPooledBytes && record.kind != kindMessage: // A sent message has no response to give it back with.
		record.pooled = r.buffers.Get(int(length))
		record.body = (*record.pooled)[:length:length]
	default:
		record.body = make([]byte, length)
	}
	_, err := io.ReadFull(r.stream, record.route)
	if err == nil {
		_, err = io.ReadFull(r.stream, record.body)
	}
	return record, err
}

// outcome reads the answer to a call.
func (r incoming) outcome(response Message) error {
	switch r.kind {
	case kindReply:
		return response.UnmarshalVTUnsafe(r.body)
	case kindFailure:
		return &RemoteError{Message: string(r.body[:min(len(r.body), maxErrorBytes)])}
	case kindRefusal:
		if len(r.body) == 0 {
			return errMalformed
		}
		return &Refusal{Reason: Reason(r.body[0]), Message: string(r.body[1:min(len(r.body), maxErrorBytes)])}
	case kindBusy:
		return errBusy
	default:
		return errMalformed
	}
}

// errorText is the body of a failure.
type errorText string

func (t errorText) SizeVT() int { return len(t) }

func (t errorText) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, t), nil }

func (errorText) UnmarshalVTUnsafe([]byte) error { return errors.ErrUnsupported }
