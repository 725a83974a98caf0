package lineindex

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A word is a run of ASCII letters and digits, without their case. A short word is one key. A long one has a key for each stretch
// of longWord bytes in it: of that stretch's grams, the one with the least hash. Neighbouring stretches mostly share that minimizer,
// so a word has few, and any part of it that is long enough has only keys of the whole. That is how an id is found inside other text.
//
// Stored indexes depend on all that is in this file.
const (
	gramBytes, gramsInStretch = 6, 7
	longWord                  = gramBytes + gramsInStretch - 1

	each      = 0x0101010101010101
	lowerCase = each * 0x20 // Digits have this bit anyway.
)

// key is never zero. It is odd for a short word.
type key uint32

func isWordByte(b byte) bool { return b-'0' <= 9 || (b|0x20)-'a' < 26 }

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xd6e8feb86659fd93)
	return high ^ low
}

// keyFinder keeps its buffer between texts.
type keyFinder struct{ padded []byte }

// appendKeys appends those of all words in a text. It looks at 64 bytes at a time, with a bit for each that is in a word.
func (f *keyFinder) appendKeys(keys []key, text []byte) []key {
	const stride = 64
	f.padded = append(append(f.padded[:0], text...), make([]byte, 2*stride)...)
	count := len(keys)
	keys = slices.Grow(keys, len(text)+1)
	keys = keys[:cap(keys)]
	padded, before := f.padded, uint64(0)
	for at, mask := 0, wordMask((*[stride]byte)(padded)); at < len(text); at += stride {
		window := (*[2 * stride]byte)(padded[at:])
		next := wordMask((*[stride]byte)(window[stride:]))
		for starts := mask &^ (mask<<1 | before); starts != 0; starts &= starts - 1 {
			start := bits.TrailingZeros64(starts) % stride
			if length := bits.TrailingZeros64(^(mask>>start | next<<1<<(stride-1-start))); length < longWord {
				first, second := binary.LittleEndian.Uint64(window[start:]), binary.LittleEndian.Uint64(window[start+8:])
				keys[count] = key(mix((first|lowerCase)&firstBytes[length][0], (second|lowerCase)&firstBytes[length][1])>>32) | 1
				count++
			} else {
				count += putMinimizers(keys[count:], padded[at+start:], length)
			}
		}
		before, mask = mask>>(stride-1), next
	}
	return keys[:count]
}

// firstBytes has the masks of a word of each length.
var firstBytes = func() (masks [longWord][2]uint64) {
	for length := range masks {
		masks[length] = [2]uint64{1<<(8*length) - 1, 1<<(8*max(length-8, 0)) - 1}
	}
	return masks
}()

func wordMask(text *[64]byte) uint64 {
	of := func(eight []byte) uint64 { return wordBits(binary.LittleEndian.Uint64(eight)) }
	return of(text[0:]) | of(text[8:])<<8 | of(text[16:])<<16 | of(text[24:])<<24 | of(text[32:])<<32 | of(text[40:])<<40 | of(text[48:])<<48 | of(text[56:])<<56
}

// wordBits is isWordByte for eight bytes. An addition sets a byte's top bit from a bound on, and the multiplication gathers those bits.
func wordBits(eight uint64) uint64 {
	ascii := eight & (each * 0x7f)
	digits := (ascii + each*(0x80-'0')) &^ (ascii + each*(0x7f-'9'))
	letters := (ascii | lowerCase + each*(0x80-'a')) &^ (ascii | lowerCase + each*(0x7f-'z'))
	return (digits | letters) &^ eight & (each * 0x80) * 0x0002040810204081 >> 56
}

// putMinimizers takes a text that begins with a long word of at least some length, and returns the number of its keys.
func putMinimizers(keys []key, text []byte, length int) (count int) {
	for isWordByte(text[length]) {
		length++
	}
	// These are the least hashes of the one, two and four grams that end so many places back.
	var one1, two1, two2, four1, four2, four3 uint32
	last := key(0)
	for at := range length - gramBytes + 1 {
		one := uint32((binary.LittleEndian.Uint64(text[at:]) | lowerCase) << (64 - 8*gramBytes) >> (64 - 8*gramBytes) * 0x9e3779b97f4a7c15 >> 32)
		two := min(one, one1)
		four := min(two, two2)
		least := key(min(four, four3))<<2 | 2
		one1, two1, two2, four1, four2, four3 = one, two, two1, four, four1, four2
		if at >= gramsInStretch-1 {
			keys[count] = least
			count += oneIf(least != last)
			last = least
		}
	}
	return count
}

// oneIf compiles without a branch, which would be mispredicted.
func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// A band's keys are in a Bloom filter of cells, and all of one key's bits in one cell. A long word has several keys, so each needs fewer bits.
const (
	cellBytes                = 64
	bitsOfWord, bitsOfGram   = 7, 3
	placeBits, placesPerCell = 9, 8 * cellBytes
)

func (k key) bits() int { return bitsOfGram + int(k&1)*(bitsOfWord-bitsOfGram) }

func (k key) cell(cells int) int { return int(mix(uint64(k), 0) >> 32 * uint64(cells) >> 32) }

func (k key) setIn(cell *[cellBytes]byte) {
	for places, left := mix(0, uint64(k)), k.bits(); left > 0; places, left = places>>placeBits, left-1 {
		cell[places%placesPerCell/8] |= 1 << (places % 8)
	}
}

func (k key) isIn(cell *[cellBytes]byte) bool {
	for places, left := mix(0, uint64(k)), k.bits(); left > 0; places, left = places>>placeBits, left-1 {
		if cell[places%placesPerCell/8]>>(places%8)&1 == 0 {
			return false
		}
	}
	return true
}
