package codec

import (
	"bytes"
	"encoding/binary"

	"fernhill.example/quarry/internal/storage/codec/primed"
)

const (
	// LeastPrimedBytes and MostPrimedBytes bound the records that a Press is any use for.
	LeastPrimedBytes, MostPrimedBytes = 128, primed.MostRecordBytes

	// mostFetchedPerByte bounds a record and its primer together, as they are stored, by the record's plain length.
	// So a read keeps to its bound on what it fetches even if each of its records has another primer.
	mostFetchedPerByte = 4
)

// sampleSizes are tried in turn. A longer sample saves more of a record, but makes a primer that short records may not use.
var sampleSizes = [...]int{256, 1 << 10, 2 << 10, 4 << 10, primed.MostSampleBytes}

// Press makes primed records. It never changes.
type Press struct {
	// Primer has been loaded from its stored form, as a reader's will be.
	*Primer
	encoder *primed.Encoder
}

// NewPress returns the Press that suits some records best, or nil if none pays. Its primer has text of theirs. It takes about 3 ms for 80 KiB.
func NewPress(records [][]byte) (best *Press) {
	scratch := scratches.Get().(*primed.Scratch)
	defer scratches.Put(scratch)
	sample, tried := primed.Distill(records[:len(records)/3]), records[len(records)/3:]
	plainBytes := 0
	for _, record := range tried {
		plainBytes += len(record)
	}
	bestBytes := plainBytes
	for _, size := range sampleSizes {
		encoder := primed.Train(sample[:min(size, len(sample))], tried, scratch)
		primer, err := LoadPrimer(hot.frame(encoder.Bytes()))
		if err != nil {
			return nil
		}
		p, storedBytes := &Press{primer, encoder}, plainBytes
		for _, record := range tried {
			if bits := p.encode(record, scratch); bits != nil {
				storedBytes -= len(record) - primedHeaderBytes - len(bits)
			}
		}
		if storedBytes < bestBytes-bestBytes/32 && pays(storedBytes, plainBytes) {
			best, bestBytes = p, storedBytes
		} else if storedBytes == plainBytes || best != nil && storedBytes > bestBytes {
			break
		}
		if size >= len(sample) {
			break
		}
	}
	return best
}

// encode returns nil unless the record gains an eighth, and may use this primer.
func (p *Press) encode(record []byte, scratch *primed.Scratch) []byte {
	most := min(len(record)-len(record)/8-1, mostFetchedPerByte*len(record)-len(p.Stored)) - primedHeaderBytes
	if most <= 0 {
		return nil
	}
	return p.encoder.Encode(record, most, scratch)
}

// Append appends a primed record to out, if that pays. It has decoded the record as readers will, and compared it with its source.
func (p *Press) Append(out, record []byte) []byte {
	scratch := scratches.Get().(*primed.Scratch)
	defer scratches.Put(scratch)
	bits, start := p.encode(record, scratch), len(out)
	if bits == nil {
		return out
	}
	out = binary.LittleEndian.AppendUint16(append(out, primedMark, 0, 0, 0, 0), uint16(len(p.Stored)))
	out = append(append(out, p.Hash[:]...), bits...)
	if !bytes.Equal(p.decoder.Decode(out[start+primedHeaderBytes:], len(record), scratch), record) {
		return out[:start]
	}
	return out
}
