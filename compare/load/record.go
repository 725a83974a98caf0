package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

const (
	recordBytes  = 1024
	serialDigits = 12
	// longestLine is the most by which a record's last line can pass its end, before it is cut.
	longestLine = 128
)

var messages = []string{"INFO api request done", "INFO cache miss", "WARN db slow query", "ERROR upstream timed out"}

// appendRecord adds a record: its serial number, and log text that compresses to about half.
// The text follows from the number, so a record can be checked without having been kept.
func appendRecord(data []byte, serial int) []byte {
	end := len(data) + recordBytes
	data = fmt.Appendf(slices.Grow(data, recordBytes+longestLine), "%0*d", serialDigits, serial)
	random := rand.NewPCG(uint64(serial), 1)
	for len(data) < end {
		data = append(append(data, '\n'), messages[random.Uint64()%uint64(len(messages))]...)
		for _, field := range []string{" service=checkout trace=", " span=", " user=", " request="} {
			data = strconv.AppendUint(append(data, field...), random.Uint64(), 32)
		}
	}
	return append(data[:end-1], '\n')
}

func serialOf(record []byte) (serial int, ok bool) {
	serial, err := strconv.Atoi(string(record[:serialDigits]))
	return serial, err == nil && serial >= 0
}
