package files

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
)

// FeedPlace is a place in the feed of a prefix, at which any gateway can go on.
type FeedPlace struct {
	// recoveries is a hash of each shard's last recovery.
	recoveries uint32
	// These have a number for each shard. There are no indexes in a place that Departures has given.
	departures, indexes []uint64
	// seal is that of history, by the key that the place was given to.
	seal uint64
}

// history is the part of a place that says which lost names lie behind it.
func (p FeedPlace) history() []byte {
	return AppendNumbers(binary.BigEndian.AppendUint32(nil, p.recoveries), p.departures)
}

// IsZero is true of the place before the first question.
func (p FeedPlace) IsZero() bool { return p.departures == nil }

func (p FeedPlace) check(shards int) error {
	if !p.IsZero() && len(p.departures) != shards || p.indexes != nil && len(p.indexes) != shards {
		return errOtherCursor
	}
	return nil
}

// String is safe in a URL, and has no dot. It is empty for the zero place.
func (p FeedPlace) String() string {
	if p.IsZero() {
		return ""
	}
	data := binary.AppendUvarint(AppendNumbers(p.history(), p.indexes), p.seal)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseFeedPlace is the reverse of String.
func ParseFeedPlace(text string) (p FeedPlace, _ error) {
	if data, _ := base64.RawURLEncoding.DecodeString(text); len(data) > crc32.Size { // The comparison below finds any fault.
		p.recoveries = binary.BigEndian.Uint32(data)
		p.departures, data = CutNumbers(data[crc32.Size:])
		p.indexes, data = CutNumbers(data)
		p.seal, _ = binary.Uvarint(data)
	}
	if p.String() != text {
		return FeedPlace{}, errOtherCursor
	}
	return p, nil
}

// AppendNumbers writes a list for a cursor. Shards have come about equally far, so it writes the differences.
func AppendNumbers(data []byte, numbers []uint64) []byte {
	data = binary.AppendUvarint(data, uint64(len(numbers)))
	var last uint64
	for _, number := range numbers {
		data, last = binary.AppendVarint(data, int64(number-last)), number
	}
	return data
}

// CutNumbers is the reverse of AppendNumbers. Of a damaged list it returns some other.
func CutNumbers(data []byte) (numbers []uint64, rest []byte) {
	count, length := binary.Uvarint(data)
	for last := uint64(0); length > 0; count-- {
		if data = data[length:]; count == 0 {
			return numbers, data
		}
		var difference int64
		difference, length = binary.Varint(data)
		last += uint64(difference)
		numbers = append(numbers, last)
	}
	return nil, nil
}
