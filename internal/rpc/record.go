package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// A packet is one gRPC message, and a run of records:
//
//	kind u8, route length u8, body length u32, call id u64, route, body
const (
	recordHeaderBytes = 14
	maxRouteBytes     = math.MaxUint8
	maxPacketBytes    = recordHeaderBytes + maxRouteBytes + MaxMessageBytes
)

type recordKind byte

const (
	kindCall    recordKind = iota + 1
	kindMessage            // It wants no answer.
	kindReply
	kindFailure // The body is the text of the handler's error.
	kindBusy    // No handler saw the call.
	kindRefusal // The body is a Reason, and a text.
)

var (
	errMalformed = errors.New("malformed packet")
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

// alone encodes the record as a packet of its own.
func (o outgoing) alone(buffers *BufferPool) *[]byte {
	packet := buffers.Get(o.size())
	*packet = o.appendTo((*packet)[:0])
	return packet
}

// recycle tells a response that it has been encoded, or never will be.
func (o outgoing) recycle() {
	if recycler, ok := o.body.(Recycler); ok {
		recycler.Recycle()
	}
}

// incoming is a decoded record. It shares memory with its packet.
type incoming struct {
	kind        recordKind
	id          uint64
	route, body []byte
}

// cutRecord splits the first record off a packet.
func cutRecord(packet []byte) (record incoming, rest []byte, err error) {
	if len(packet) < recordHeaderBytes {
		return record, nil, errMalformed
	}
	bodyStart := recordHeaderBytes + int64(packet[1])
	end := bodyStart + int64(binary.LittleEndian.Uint32(packet[2:]))
	if end > int64(len(packet)) {
		return record, nil, errMalformed
	}
	return incoming{
		kind:  recordKind(packet[0]),
		id:    binary.LittleEndian.Uint64(packet[6:]),
		route: packet[recordHeaderBytes:bodyStart],
		body:  packet[bodyStart:end:end],
	}, packet[end:], nil
}

// outcome reads the answer to a call.
func (r incoming) outcome(response Message) error {
	switch r.kind {
	case kindReply:
		return response.UnmarshalVTUnsafe(r.body)
	case kindFailure:
		return &RemoteError{Message: string(r.body)}
	case kindRefusal:
		if len(r.body) == 0 {
			return errMalformed
		}
		return &Refusal{Reason: Reason(r.body[0]), Message: string(r.body[1:])}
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
