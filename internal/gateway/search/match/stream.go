package match

import (
	"bufio"
	"io"
	"unicode/utf8"
)

const streamBytes = 128 << 10

// MatchesStream is for one line that is too long to hold, or that has no texts. It takes an error for the line's end, and may stop reading before that.
func (p *Pattern) MatchesStream(line io.Reader) bool {
	in := bufio.NewReaderSize(line, streamBytes)
	switch {
	case p.exact:
		return p.hasLiteral(in)
	case p.dfa != nil:
		return p.dfa.matchesStream(in)
	}
	return p.expression.MatchReader(meteredRunes{in, p})
}

func (p *Pattern) hasLiteral(in *bufio.Reader) bool {
	for {
		text, err := in.Peek(streamBytes)
		if found := hasAny(appendProbes(nil, p.literals, sampleOf(text)), text, p.meter); found || err != nil || p.Err() != nil {
			return found
		}
		_, _ = in.Discard(streamBytes - maxInstructions*utf8.UTFMax) // It keeps more than any literal, and cannot fail.
	}
}

func (d *dfa) matchesStream(in *bufio.Reader) bool {
	for state := d.start; state != matched; {
		text, err := in.Peek(streamBytes)
		if err != nil {
			return d.matchesAtEnd(d.run(state, text))
		}
		whole := len(text) - utf8.UTFMax
		for utf8.FullRune(text[whole:]) { // A character that the buffer cuts waits for its rest.
			whole++
		}
		state = d.run(state, text[:whole])
		_, _ = in.Discard(whole) // It cannot fail.
	}
	return true
}
