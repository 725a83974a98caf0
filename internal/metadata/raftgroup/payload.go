package raftgroup

import "encoding/binary"

// An ordinary entry's data is empty, or a kind, a little-endian number and,
// for a command, the command.
const (
	commandKind      = 1 // the number is the leader's stamp, in Unix nanoseconds, or zero
	confirmationKind = 2 // the number is the incarnation that is confirmed
	timelineKind     = 3 // the number is the new timeline's id, four bytes count the recoveries, eight are the time, and eight the witnessed floor

	payloadHeaderBytes   = 9
	timelineCommandBytes = 20
)

func encodePayload(kind byte, number uint64, command []byte) []byte {
	data := append(make([]byte, 0, payloadHeaderBytes+len(command)), kind)
	return append(binary.LittleEndian.AppendUint64(data, number), command...)
}

// decodePayload returns kind zero for data that has none.
func decodePayload(data []byte) (kind byte, number uint64, command []byte) {
	if len(data) < payloadHeaderBytes {
		return 0, 0, nil
	}
	return data[0], binary.LittleEndian.Uint64(data[1:]), data[payloadHeaderBytes:]
}
