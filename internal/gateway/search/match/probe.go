package match

import "bytes"

// samples runs of sampleBytes each tell which bytes are rare in a text.
const samples, sampleBytes = 16, 256

// A search for one byte passes bytesPerStep in a step of the meter, which hears of it after each stretchBytes.
const bytesPerStep, stretchBytes = 32, 4 << 10

// probe finds a literal by its rarest byte, which the processor looks for in 32 bytes at a time.
// A letter of either case takes two probes.
type probe struct {
	literal
	rare  byte
	index int
	// found is where the literal was last found, or the text's length if it comes no more.
	found int
	// These are as in spellings. A probe for what is coded has no literal.
	loose bool
	coded *codeUnits
}

type byteCounts [256]int

// sampleOf asks the text itself, since no table knows that a log is full of some "q" or "7".
func sampleOf(text []byte) *byteCounts {
	counts := new(byteCounts)
	for from, step := 0, max(len(text)/samples, 4*sampleBytes); from < len(text); from += step {
		for _, b := range text[from:min(from+sampleBytes, len(text))] {
			counts[b]++
		}
	}
	return counts
}

func appendProbes(probes []probe, literals []literal, counts *byteCounts) []probe {
	for _, l := range literals {
		count := func(i int) int {
			if l.mask[i] != 0 {
				return counts[l.text[i]] + counts[l.text[i]^caseBit] + 1
			}
			return counts[l.text[i]]
		}
		rarest := 0
		for i := range len(l.text) {
			if count(i) < count(rarest) {
				rarest = i
			}
		}
		probes = append(probes, probe{literal: l, rare: l.text[rarest], index: rarest, found: -1})
		if l.mask[rarest] != 0 {
			probes = append(probes, probe{literal: l, rare: l.text[rarest] ^ caseBit, index: rarest, found: -1})
		}
	}
	return probes
}

// next returns the first place of the literal at or after from, which must never fall.
func (p *probe) next(text []byte, from int, m *meter) int {
	if p.found >= from {
		return p.found
	} else if p.coded != nil {
		p.found = p.coded.next(text, from)
		return p.found
	}
	p.found = len(text)
	for last := len(text) - len(p.text); from <= last; from += stretchBytes {
		to := min(last, from+stretchBytes-1)
		at, misses := p.find(text, from, to)
		if !m.spend(int64(misses*len(p.text) + (at-from)/bytesPerStep)) {
			break
		} else if at <= to {
			p.found = at
			break
		}
	}
	return p.found
}

// find returns the first place of the literal in [from, to], or else the next, and how often the rare byte has stood without it.
func (p *probe) find(text []byte, from, to int) (at, misses int) {
	for ; from <= to; from, misses = from+1, misses+1 {
		skipped := bytes.IndexByte(text[from+p.index:to+p.index+1], p.rare)
		if skipped < 0 {
			break
		}
		if from += skipped; !p.loose && p.begins(text[from:]) || p.loose && p.surrounds(text, from+p.index) {
			return from, misses
		}
	}
	return to + 1, misses
}

// hasAny looks at another text than the probes' own.
func hasAny(probes []probe, text []byte, m *meter) bool {
	for _, p := range probes {
		if p.found = -1; p.next(text, 0, m) < len(text) {
			return true
		}
	}
	return false
}

func (l *literal) begins(text []byte) bool {
	for i := range len(l.text) {
		if text[i]|l.mask[i] != l.text[i] {
			return false
		}
	}
	return true
}
