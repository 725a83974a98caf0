package hot

import "encoding/binary"

// These are the first bytes of the two kinds of keys that a table stands in for. Numbers follow them big-endian.
const (
	EntrySpace = 'e' // file
	PageSpace  = 'x' // file, layout, end
)

const entryKeyBytes, pageKeyBytes = 1 + 8, 1 + 3*8

func appendEntryKey(to []byte, file uint64) []byte {
	return binary.BigEndian.AppendUint64(append(to, EntrySpace), file)
}

func appendPageKey(to []byte, file, layout, end uint64) []byte {
	to = binary.BigEndian.AppendUint64(append(to, PageSpace), file)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(to, layout), end)
}

func isEntryKey(key []byte) bool { return len(key) == entryKeyBytes && key[0] == EntrySpace }

func isPageKey(key []byte) bool { return len(key) == pageKeyBytes && key[0] == PageSpace }

func fileIn(key []byte) uint64   { return binary.BigEndian.Uint64(key[1:]) }
func layoutIn(key []byte) uint64 { return binary.BigEndian.Uint64(key[9:]) }
func endIn(key []byte) uint64    { return binary.BigEndian.Uint64(key[17:]) }

// meets reports whether [from, to) can have keys of a space.
func meets(space byte, from, to []byte) bool {
	return (len(from) == 0 || from[0] <= space) && string(to) > string(rune(space))
}
