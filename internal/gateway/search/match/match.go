// Package match finds the lines of a text that a regular expression matches. It answers as package regexp
// would for each line and for its logline texts, but looks only at lines which have a literal that every match needs, and at those with a DFA if it can.
package match

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode/utf16"

	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/logline"
)

// These bound the work for each byte of text.
const maxPatternBytes, maxInstructions = 4 << 10, 5000

// Looking for passesPerDFA literals takes about as long as running a DFA.
const passesPerDFA = 16

// Pattern may be used by many goroutines at once.
type Pattern struct {
	required
	// Need is what an index can tell of it.
	Need lineindex.Need
	// Unless the literals are exact, dfa decides. If it is nil, expression does.
	dfa          *dfa
	expression   *regexp.Regexp
	instructions int64
	spellings    *spellings
	asserts      bool
	meter        *meter
}

// Where case is ignored, the parser looks at each character of a range. That takes 4 ms for a wide one, and nothing can stop it.
const mostWideRanges = 32

var ignoresCase, wideRangeEnd = regexp.MustCompile(`\(\?[msU]*i`), regexp.MustCompile(`-(?:\\x\{0*[[:xdigit:]]{4}|[^\x00-\x{fff}])`)

// Compile takes the syntax of RE2.
func Compile(pattern string) (*Pattern, error) {
	if len(pattern) > maxPatternBytes {
		return nil, fmt.Errorf("a pattern has at most %d bytes", maxPatternBytes)
	}
	if ignoresCase.MatchString(pattern) && len(wideRangeEnd.FindAllStringIndex(pattern, -1)) > mostWideRanges {
		return nil, fmt.Errorf(`a pattern that ignores case has at most %d ranges that end beyond \x{fff}; write a class such as \p{Han}`, mostWideRanges)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return nil, err
	}
	if instructions(parsed) > maxInstructions {
		return nil, fmt.Errorf("a pattern has at most %d parts once its repetitions are written out", maxInstructions)
	}
	if needsSurrogate(parsed) {
		return nil, errors.New(`\x{d800} to \x{dfff} are halves of a character, which no UTF-8 text has: write the whole one, such as \x{1f600}`)
	}
	p, simplified := &Pattern{instructions: int64(instructions(parsed))}, parsed.Simplify()
	if r := requiredBy(simplified); r.filters() {
		p.required = r
	}
	if !p.exact || len(p.literals) > passesPerDFA {
		p.dfa = newDFA(simplified)
	}
	if p.dfa != nil && len(p.literals) > passesPerDFA {
		p.required = required{}
	}
	p.spellings, p.asserts, p.Need = spellingsOf(p.literals), asserts(simplified), lineindex.NeedOf(simplified)
	if parsed.MaxCap() > 0 {
		pattern = withoutCaptures(pattern)
	}
	p.expression, err = regexp.Compile(pattern)
	return p, err
}

// MemoryBytes bounds what one goroutine needs for matching in a buffer of so many bytes, or in a longer line that comes through it.
func (p *Pattern) MemoryBytes(textBytes int64) int64 {
	needed := min(textBytes, streamBytes)
	if p.exact || p.dfa != nil {
		return needed
	}
	// Package regexp has threads and a stack for each instruction. In a short text it backtracks, and keeps a list of choices.
	const instructionBytes, choiceBytes, mostChoices = 1 << 10, 16, 256 << 10
	return needed + p.instructions*instructionBytes + min(p.instructions*textBytes, mostChoices)*choiceBytes
}

// instructions estimates the size of a program without making it.
func instructions(re *syntax.Regexp) (count int) {
	if re.Op == syntax.OpLiteral {
		return len(re.Rune)
	}
	for _, sub := range re.Sub {
		count += instructions(sub)
	}
	return 1 + count*max(1, re.Min, re.Max)
}

// needsSurrogate reports whether a literal has one. Package regexp takes it for U+FFFD in some places, and for nothing in others.
func needsSurrogate(re *syntax.Regexp) bool {
	return re.Op == syntax.OpLiteral && slices.ContainsFunc(re.Rune, utf16.IsSurrogate) || slices.ContainsFunc(re.Sub, needsSurrogate)
}

// Line is a line of a text.
type Line struct {
	// Text lacks the LF or CRLF that ends the line.
	Text []byte
	// From is where the line begins, and To where the next one does.
	From, To int
}

// Lines returns the matching ones of some whole lines. The last needs no newline. It stops early if the context ends.
func (p *Pattern) Lines(ctx context.Context, text []byte) iter.Seq[Line] {
	return p.lines(ctx, text, p.matchesLine)
}

// lines takes a test that is true of a line that matches by itself, and false of one of which nothing does.
func (p *Pattern) lines(ctx context.Context, text []byte, test func([]byte, []probe, *logline.Decoder) bool) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		sample, decoder := sampleOf(text), decoders.Get().(*logline.Decoder)
		defer decoders.Put(decoder)
		probes := appendProbes(make([]probe, 0, 8), p.literals, sample)
		filter, hitsMatch := probes, p.exact
		if len(probes) > 0 && bytes.IndexByte(text, '\\') >= 0 {
			filter, hitsMatch = p.spellings.appendProbes(make([]probe, 0, 8), sample), false
		}
		for from := 0; from < len(text) && ctx.Err() == nil; {
			hit := firstHit(filter, text, from, p.meter)
			if hit == len(text) {
				return
			}
			line := Line{From: from + bytes.LastIndexByte(text[from:hit], '\n') + 1, To: len(text)}
			line.Text = text[line.From:]
			if rest := bytes.IndexByte(text[hit:], '\n'); rest >= 0 {
				line.Text, line.To = bytes.TrimSuffix(text[line.From:hit+rest], []byte("\r")), hit+rest+1
			}
			if selected := hitsMatch || test(line.Text, probes, decoder); !p.meter.spend(int64(len(line.Text))+1) || selected && !yield(line) {
				return
			}
			from = line.To
		}
	}
}

// OtherLines returns the lines that IsOtherLine is true of.
func (p *Pattern) OtherLines(ctx context.Context, text []byte) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		from := 0
		yieldUpTo := func(end int) bool {
			for whole := range bytes.Lines(text[from:end]) {
				line := Line{whole, from, from + len(whole)}
				if ended, ok := bytes.CutSuffix(whole, []byte("\n")); ok {
					line.Text = bytes.TrimSuffix(ended, []byte("\r"))
				}
				if from = line.To; !yield(line) {
					return false
				}
			}
			return true
		}
		for matching := range p.lines(ctx, text, p.matchesWholly) {
			if !yieldUpTo(matching.From) {
				return
			}
			from = matching.To
		}
		if ctx.Err() == nil && p.Err() == nil {
			yieldUpTo(len(text))
		}
	}
}

// MatchesLine takes one line without its end.
func (p *Pattern) MatchesLine(line []byte) bool {
	decoder := decoders.Get().(*logline.Decoder)
	defer decoders.Put(decoder)
	return p.matchesLine(line, appendProbes(nil, p.literals, sampleOf(line)), decoder)
}

// IsOtherLine is true if the line does not match, and neither does some line of what its application wrote. So a stack
// trace is not left out for one of its lines, and a line can be selected both by a pattern and by its inversion.
func (p *Pattern) IsOtherLine(line []byte) bool {
	decoder := decoders.Get().(*logline.Decoder)
	defer decoders.Put(decoder)
	return !p.matchesWholly(line, appendProbes(nil, p.literals, sampleOf(line)), decoder)
}

func (p *Pattern) matchesWholly(line []byte, probes []probe, decoder *logline.Decoder) bool {
	return p.matches(line, probes) || p.needsTexts(line) && decoder.SaysOnly(line, func(text []byte) bool { return p.matches(text, probes) })
}

// Without an escape each text is a part of the line, and so only an assertion can tell them apart.
func (p *Pattern) needsTexts(line []byte) bool {
	return logline.MayHaveTexts(line) && (p.asserts || bytes.IndexByte(line, '\\') >= 0)
}

func (p *Pattern) matchesLine(line []byte, probes []probe, decoder *logline.Decoder) (matches bool) {
	if matches = p.matches(line, probes); !matches && p.needsTexts(line) {
		decoder.Texts(line, func(text []byte) bool {
			matches = p.matches(text, probes)
			return !matches
		})
	}
	return matches
}

func (p *Pattern) matches(text []byte, probes []probe) bool {
	switch steps := int64(len(text)+1) * p.instructions; {
	case p.exact:
		return hasAny(probes, text, p.meter)
	case p.dfa != nil:
		return p.dfa.matchesAtEnd(p.dfa.run(p.dfa.start, text))
	case steps <= 2*stepsPerPace:
		return p.meter.spend(steps) && p.expression.Match(text)
	}
	return p.expression.MatchReader(meteredRunes{bytes.NewReader(text), p})
}

// firstHit returns a place in the first line that may match, or the text's length.
func firstHit(probes []probe, text []byte, from int, m *meter) int {
	if len(probes) == 0 {
		return from
	}
	hit := len(text)
	for i := range probes {
		hit = min(hit, probes[i].next(text, from, m))
	}
	return hit
}
