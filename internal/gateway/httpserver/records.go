package httpserver

import (
	"encoding/binary"
	"time"
)

// records follows the frames of a TLS stream. TLS shows no byte of a record until it is whole,
// so a request's head may have arrived long before it can be read.
type records struct {
	header       [5]byte
	filled, left int
	// count is how many have begun.
	count int
	// beganAt is when the last record's first byte arrived.
	beganAt time.Time
	// resumedFrom is the beginning of the record that the last read continued, or zero.
	resumedFrom time.Time
	// endedHandshake is set if the last read has completed a record of a handshake's dear part, which TLS 1.3 does not hide.
	endedHandshake bool
}

// limit keeps a read that continues a record from going beyond it. The records behind it may have been sent much later.
func (r *records) limit(buffer []byte) []byte {
	switch r.filled {
	case 0:
		return buffer
	case len(r.header):
		return buffer[:min(len(buffer), r.left)]
	default:
		return buffer[:min(len(buffer), len(r.header)-r.filled)]
	}
}

// mayEndInAlert needs no decryption. TLS 1.2 shows a record's type. In TLS 1.3 an alert is known by its size:
// it holds two bytes, as a piece of a body may, but no request.
func (r *records) mayEndInAlert() bool {
	const alertType, hiddenAlertBytes = 21, 19
	return r.filled == 0 && (r.header[0] == alertType || binary.BigEndian.Uint16(r.header[3:]) == hiddenAlertBytes)
}

func (r *records) note(data []byte, at time.Time) {
	const handshakeType = 22
	if r.resumedFrom, r.endedHandshake = (time.Time{}), false; r.filled > 0 {
		r.resumedFrom = r.beganAt
	}
	for len(data) > 0 {
		if r.filled == 0 {
			r.beganAt, r.count = at, r.count+1
		}
		if r.filled < len(r.header) {
			count := copy(r.header[r.filled:], data)
			data, r.filled, r.left = data[count:], r.filled+count, int(binary.BigEndian.Uint16(r.header[3:]))
		}
		count := min(r.left, len(data))
		if data, r.left = data[count:], r.left-count; r.left == 0 && r.filled == len(r.header) {
			r.filled, r.endedHandshake = 0, r.endedHandshake || r.header[0] == handshakeType
		}
	}
}
