package match

import (
	"encoding/binary"
	"encoding/hex"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode/utf16"

	"fernhill.example/quarry/internal/base/logline"
)

// A line also matches by its logline texts. Decoding every line would take several times as long as
// the search for a literal does, so that is looked for in the stored text, however JSON may spell it there.

// spellings finds each line that has one of some literals, itself or in a text, and few others.
type spellings struct {
	// loose are parts of the literals, to be found with any backslashes between their bytes. They cover \", \\ and \/.
	loose []literal
	// strict stand in for the literals that have no such part.
	strict []literal
	// coded has the characters whose \uXXXX makes a line worth decoding.
	coded codeUnits
}

// codeUnits is a set of UTF-16's.
type codeUnits [1 << 16 / 64]uint64

func (c *codeUnits) add(text string) {
	for _, unit := range utf16.Encode([]rune(text)) {
		c[unit/64] |= 1 << (unit % 64)
	}
}

// next returns where the next \uXXXX of a member is, or the text's length. In envelopes both the backslash and
// the u are too common for a probe, so it looks for the pair in whole words: a zero byte borrows, and so gains its top bit.
func (c *codeUnits) next(text []byte, from int) int {
	const each, stride = 0x0101010101010101, 32
	pairs := func(first, second []byte) uint64 {
		differs := (binary.LittleEndian.Uint64(first) ^ each*'\\') | (binary.LittleEndian.Uint64(second) ^ each*'u')
		return (differs - each) &^ differs
	}
	for ; from < len(text); from += stride {
		rest := text[from:]
		for len(rest) > stride && (pairs(rest[0:8], rest[1:9])|pairs(rest[8:16], rest[9:17])|pairs(rest[16:24], rest[17:25])|pairs(rest[24:32], rest[25:33]))&(each*0x80) == 0 {
			rest = rest[stride:]
		}
		from = len(text) - len(rest)
		for at := from; at < min(from+stride, len(text)-1); at++ {
			if text[at] == '\\' && text[at+1] == 'u' && c.begins(text[at+2:]) {
				return at
			}
		}
	}
	return len(text)
}

// begins reports whether a text begins with the four digits of a member.
func (c *codeUnits) begins(text []byte) bool {
	var unit [2]byte
	if len(text) < 4 {
		return false
	} else if _, err := hex.Decode(unit[:], text[:4]); err != nil {
		return false
	}
	number := uint16(unit[0])<<8 | uint16(unit[1])
	return c[number/64]>>(number%64)&1 != 0
}

func spellingsOf(literals []literal) *spellings {
	s := new(spellings)
	s.coded.add(`\u0123456789abcdefABCDEF`) // These can spell an escape of the text within a text.
	for _, l := range literals {
		part := l.loosePart()
		if part.text == "" {
			s.strict = append(s.strict, l, literal{`\`, "\x00"})
			continue
		}
		s.loose = append(s.loose, part)
		s.coded.add(part.text + strings.ToUpper(strings.Map(onlyASCII, part.text)))
	}
	return s
}

func onlyASCII(r rune) rune {
	if r > '~' {
		return -1
	}
	return r
}

// loosePart returns the longest part without a control character, which JSON may spell with a letter. It leaves the backslashes out.
func (l literal) loosePart() (longest literal) {
	var text, mask []byte
	for i := range len(l.text) + 1 {
		if i == len(l.text) || l.text[i] < ' ' {
			if len(text) > len(longest.text) {
				longest = literal{string(text), string(mask)}
			}
			text, mask = text[:0], mask[:0]
		} else if l.text[i] != '\\' {
			text, mask = append(text, l.text[i]), append(mask, l.mask[i])
		}
	}
	return longest
}

func (s *spellings) appendProbes(probes []probe, sample *byteCounts) []probe {
	probes = appendProbes(probes, s.loose, sample)
	for i := range probes {
		probes[i].loose = true
	}
	return append(appendProbes(probes, s.strict, sample), probe{coded: &s.coded, found: -1})
}

// surrounds reports whether the probe's literal stands around its rare byte, if backslashes do not count.
func (p *probe) surrounds(text []byte, rare int) bool {
	for _, step := range [...]int{1, -1} {
		for i, at := p.index+step, rare+step; 0 <= i && i < len(p.text); at += step {
			if at < 0 || at == len(text) {
				return false
			} else if text[at]|p.mask[i] == p.text[i] {
				i += step
			} else if text[at] != '\\' {
				return false
			}
		}
	}
	return true
}

// asserts reports whether an expression looks at what surrounds a match.
func asserts(re *syntax.Regexp) bool {
	return syntax.OpBeginLine <= re.Op && re.Op <= syntax.OpNoWordBoundary || slices.ContainsFunc(re.Sub, asserts)
}

// A decoder grows to about the length of a line.
var decoders = sync.Pool{New: func() any { return new(logline.Decoder) }}
