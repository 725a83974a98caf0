package match

import (
	"bufio"
	"io"
	"unicode/utf8"
)

// StreamBytes is the memory that MatchesStream needs.
const StreamBytes = 128 << 10

// MatchesStream is for one line that is too long to hold. It takes an error for the line's end, and may stop reading before that.
func (p *Pattern) MatchesStream(line io.Reader) bool {
	in := bufio.NewReaderSize(line, StreamBytes)
	if !p.exact {
		return p.expression.MatchReader(in)
	}
	for {
		text, err := in.Peek(StreamBytes)
		if found := firstHit(appendProbes(nil, p.literals, text), text, 0) < len(text); found || err != nil {
			return found
		}
		_, _ = in.Discard(StreamBytes - maxInstructions*utf8.UTFMax) // It keeps more than any literal, and cannot fail.
	}
}
