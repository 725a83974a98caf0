package catalog

import "encoding/binary"

// receiptFilters remember roughly which keys each period has receipts for.
// Nearly every key is new, and proving that from the store would be the dearest
// part of an append. They change no result, and are not rebuilt after a restart:
// periods that began before it are simply looked up.
type receiptFilters struct {
	firstPeriod uint32
	periods     [pastReceiptPeriods + 1]periodFilter
}

// periodFilter is a Bloom filter that grows by adding ever larger layers. All of
// a key's bits lie in one word of a layer.
type periodFilter struct {
	period uint32
	layers [][]uint64
	room   int
}

const (
	firstLayerWords = 256
	layerGrowth     = 4
	keysPerWord     = 3
	bitsPerKey      = 5
)

// probe takes a word and its bits straight from the key, which is a hash.
func probe(layer []uint64, key []byte) (word *uint64, bits uint64) {
	for _, b := range key[8 : 8+bitsPerKey] {
		bits |= 1 << (b % 64)
	}
	return &layer[binary.LittleEndian.Uint64(key)&uint64(len(layer)-1)], bits
}

func (f *receiptFilters) add(period uint32, key []byte) {
	p := &f.periods[int(period)%len(f.periods)]
	if p.period != period {
		*p = periodFilter{period: period}
	}
	if p.room == 0 {
		words := firstLayerWords
		if len(p.layers) > 0 {
			words = layerGrowth * len(p.layers[len(p.layers)-1])
		}
		p.layers, p.room = append(p.layers, make([]uint64, words)), words*keysPerWord
	}
	word, bits := probe(p.layers[len(p.layers)-1], key)
	*word |= bits
	p.room--
}

func (f *receiptFilters) mayHold(period uint32, key []byte) bool {
	if period < f.firstPeriod {
		return true
	}
	if p := &f.periods[int(period)%len(f.periods)]; p.period == period {
		for _, layer := range p.layers {
			if word, bits := probe(layer, key); *word&bits == bits {
				return true
			}
		}
	}
	return false
}
