package ledger

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"
)

// account returns a ledger in which records 0, 2 and 1 were acknowledged in that
// order, 3 was refused, and 4 got no answer.
func account() *Ledger {
	l := New(7, Mixed)
	for range 5 {
		l.Issue()
	}
	offset := 0
	for _, sequence := range []uint32{0, 2, 1} {
		length := len(l.Record(nil, sequence))
		l.Acknowledge(sequence, int64(offset), length)
		offset += length
	}
	l.Fail(3, Refused)
	l.Fail(4, Unknown)
	return l
}

func content(l *Ledger, sequences ...uint32) (out []byte) {
	for _, sequence := range sequences {
		out = l.Record(out, sequence)
	}
	return out
}

func TestVerifyNamesWhatIsWrong(t *testing.T) {
	l := account()
	sound := content(l, 0, 2, 1)
	for name, c := range map[string]struct {
		content     []byte
		whole, tail error
	}{
		"sound":                 {sound, nil, nil},
		"unknown applied":       {content(l, 0, 2, 1, 4), nil, nil},
		"unknown applied twice": {content(l, 0, 2, 1, 4, 4), ErrDuplicated, ErrDuplicated},
		"refused applied":       {content(l, 0, 2, 1, 3), ErrPhantom, nil},
		"empty":                 {nil, ErrLost, ErrLost},
		"last lost":             {content(l, 0, 2), ErrLost, ErrLost},
		"middle lost":           {content(l, 0, 1), ErrLost, ErrMisplaced},
		"duplicated":            {content(l, 0, 2, 1, 2), ErrDuplicated, ErrDuplicated},
		"reordered":             {content(l, 2, 0, 1), ErrMisplaced, nil},
		"torn":                  {sound[:len(sound)-1], ErrCorrupt, ErrCorrupt},
		"stray bytes":           {append(content(l, 0, 2, 1), 0, 0), ErrCorrupt, ErrCorrupt},
		"another log's":         {content(New(8, Mixed), 0, 2, 1), ErrCorrupt, ErrCorrupt},
	} {
		if err := l.Verify(bytes.NewReader(c.content)); !errors.Is(err, c.whole) {
			t.Errorf("%s: whole log gave %v, want %v", name, err, c.whole)
		}
		if err := l.Tail().Verify(bytes.NewReader(c.content)); !errors.Is(err, c.tail) {
			t.Errorf("%s: tail gave %v, want %v", name, err, c.tail)
		}
	}
}

func TestEveryByteIsVerified(t *testing.T) {
	l := account()
	log := content(l, 0, 2, 1)
	for i := range log {
		log[i] ^= 1
		if err := l.Verify(bytes.NewReader(log)); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("a flipped bit in byte %d gave %v", i, err)
		}
		log[i] ^= 1
	}
}

func TestBrokenReadIsNotAWrongAnswer(t *testing.T) {
	l := account()
	broken := io.MultiReader(bytes.NewReader(content(l, 0)[:50]), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := l.Verify(broken); !errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrWrong) {
		t.Fatal(err)
	}
}

func TestMixedSizesAndTails(t *testing.T) {
	const records = 20_000
	l := New(1, Mixed)
	var log []byte
	for range records {
		sequence, offset := l.Issue(), len(log)
		log = l.Record(log, sequence)
		length := len(log) - offset
		if length < 200 || length > 8<<10 {
			t.Fatalf("a record of %d bytes", length)
		}
		l.Acknowledge(sequence, int64(offset), length)
	}
	if mean := len(log) / records; mean < 1000 || mean > 1050 {
		t.Errorf("mean size %d", mean)
	}
	for _, e := range []Expectation{l.Tail(), l.Scan()} {
		if err := e.Verify(bytes.NewReader(log[e.From:])); err != nil || e.From == 0 {
			t.Errorf("from %d: %v", e.From, err)
		}
	}
}

func BenchmarkRecord(b *testing.B) {
	l := New(1, Mixed)
	var record []byte
	for sequence := uint32(0); b.Loop(); sequence++ {
		record = l.Record(record[:0], sequence)
	}
}
