package raftgroup

import (
	"encoding/binary"
	"time"
)

// An ordinary entry's data is empty, or a kind, a little-endian number and,
// for a command, the command.
const (
	commandKind      = 1 // the number is the leader's stamp, in Unix nanoseconds, or zero
	confirmationKind = 2 // the number is the incarnation that is confirmed
	timelineKind     = 3 // the number is the new timeline's id, four bytes count the recoveries, eight are the time, and eight the witnessed floor
	remarkedKind     = 4 // as commandKind, but the rest of the stamp goes before the command: eight bytes of doubt, and one for a setback

	remarkBytes          = 9
	payloadHeaderBytes   = 9
	timelineCommandBytes = 20
)

func encodePayload(kind byte, number uint64, command []byte) []byte {
	data := append(make([]byte, 0, payloadHeaderBytes+len(command)), kind)
	return append(binary.LittleEndian.AppendUint64(data, number), command...)
}

// decodePayload returns kind zero for data that has none, and commandKind for every command.
func decodePayload(data []byte) (kind byte, number uint64, command []byte) {
	if len(data) < payloadHeaderBytes {
		return 0, 0, nil
	}
	if isRemarked(data) {
		return commandKind, binary.LittleEndian.Uint64(data[1:]), data[payloadHeaderBytes+remarkBytes:]
	}
	return data[0], binary.LittleEndian.Uint64(data[1:]), data[payloadHeaderBytes:]
}

func isRemarked(data []byte) bool {
	return len(data) >= payloadHeaderBytes+remarkBytes && data[0] == remarkedKind
}

func encodeCommand(stamp Stamp, command []byte) []byte {
	if stamp == (Stamp{UnixNanos: stamp.UnixNanos}) {
		return encodePayload(commandKind, uint64(stamp.UnixNanos), command)
	}
	remark := append(binary.LittleEndian.AppendUint64(nil, uint64(stamp.Doubt)), 0)
	if stamp.SetBack {
		remark[remarkBytes-1] = 1
	}
	return encodePayload(remarkedKind, uint64(stamp.UnixNanos), append(remark, command...))
}

// decodeStamp takes the data of a command's entry.
func decodeStamp(data []byte) Stamp {
	stamp := Stamp{UnixNanos: int64(binary.LittleEndian.Uint64(data[1:]))}
	if isRemarked(data) {
		stamp.Doubt = time.Duration(binary.LittleEndian.Uint64(data[payloadHeaderBytes:]))
		stamp.SetBack = data[payloadHeaderBytes+remarkBytes-1] != 0
	}
	return stamp
}
