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
	timelineKind     = 3 // the number is the new timeline's id, four bytes count the recoveries, eight are the time, and eight the witnessed floor; a timeline.Panel may follow
	remarkedKind     = 4 // as commandKind, but the rest of the stamp goes before the command: eight bytes of doubt, and one for a setback
	witnessedKind    = 5 // as remarkedKind, and eight more bytes say up to which index the panel has witnessed the log
	panelKind        = 6 // the number is random, and a timeline.Panel follows
	secretKind       = 7 // the number is random, and the secret of the tails follows

	remarkBytes          = 9
	witnessedBytes       = 8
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
	if remark := remarkIn(data); remark != nil {
		return commandKind, binary.LittleEndian.Uint64(data[1:]), data[payloadHeaderBytes+len(remark):]
	}
	return data[0], binary.LittleEndian.Uint64(data[1:]), data[payloadHeaderBytes:]
}

// remarkIn returns what stands between the number and a command, if anything.
func remarkIn(data []byte) []byte {
	switch {
	case len(data) >= payloadHeaderBytes+remarkBytes && data[0] == remarkedKind:
		return data[payloadHeaderBytes:][:remarkBytes]
	case len(data) >= payloadHeaderBytes+remarkBytes+witnessedBytes && data[0] == witnessedKind:
		return data[payloadHeaderBytes:][:remarkBytes+witnessedBytes]
	default:
		return nil
	}
}

func encodeCommand(stamp Stamp, witnessed uint64, command []byte) []byte {
	data := append(make([]byte, 0, payloadHeaderBytes+remarkBytes+witnessedBytes+len(command)), witnessedKind)
	data = binary.LittleEndian.AppendUint64(data, uint64(stamp.UnixNanos))
	if data = append(binary.LittleEndian.AppendUint64(data, uint64(stamp.Doubt)), 0); stamp.SetBack {
		data[len(data)-1] = 1
	}
	return append(binary.LittleEndian.AppendUint64(data, witnessed), command...)
}

// decodeStamp takes the data of a command's entry.
func decodeStamp(data []byte) Stamp {
	stamp := Stamp{UnixNanos: int64(binary.LittleEndian.Uint64(data[1:]))}
	if remark := remarkIn(data); remark != nil {
		stamp.Doubt, stamp.SetBack = time.Duration(binary.LittleEndian.Uint64(remark)), remark[remarkBytes-1] != 0
	}
	return stamp
}

// decodeWitnessed returns zero for an entry that does not say.
func decodeWitnessed(data []byte) uint64 {
	if remark := remarkIn(data); len(remark) > remarkBytes {
		return binary.LittleEndian.Uint64(remark[remarkBytes:])
	}
	return 0
}
