package ledger

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func TestARecordingIsCheckedInAnyRange(t *testing.T) {
	r := NewRecording(1)
	stale := r.NextHeader()
	r.AcknowledgeHeader()
	content := r.NextHeader()
	r.AcknowledgeHeader()
	for _, length := range []int{3, 100_001, 8} {
		piece := make([]byte, length)
		r.NextPiece(piece)
		if err := r.AcknowledgePiece(int64(len(content)), length); err != nil {
			t.Fatal(err)
		}
		content = append(content, piece...)
	}
	unanswered, size := r.NextHeader(), len(content)
	flipped := func(at int) []byte {
		other := slices.Clone(content)
		other[at] ^= 1
		return other
	}
	for name, c := range map[string]struct {
		from  int
		got   []byte
		wrong bool
	}{
		"whole":                    {0, content, false},
		"from an odd offset":       {5003, content[5003:], false},
		"a header still in flight": {0, slices.Concat(unanswered, content[HeaderBytes:]), false},
		"a stale header":           {0, slices.Concat(stale, content[HeaderBytes:]), true},
		"a torn header":            {0, slices.Concat(unanswered[:100], content[100:]), true},
		"a wrong last byte":        {0, flipped(size - 1), true},
		"shifted":                  {5003, content[4995 : size-8], true},
		"short":                    {0, content[:size-1], true},
		"empty":                    {0, nil, true},
	} {
		err := r.Expect(int64(c.from), int64(size))(iotest.HalfReader(bytes.NewReader(c.got)))
		if errors.Is(err, ErrWrong) != c.wrong || !c.wrong && err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	broken := io.MultiReader(bytes.NewReader(content[:100]), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := r.Expect(0, int64(size))(broken); err == nil || errors.Is(err, ErrWrong) {
		t.Errorf("a read that broke off: %v", err)
	}
	if err := r.AcknowledgePiece(int64(size)+1, 1); !errors.Is(err, ErrMisplaced) {
		t.Errorf("a piece at another offset: %v", err)
	}
}
