package ledger

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestAnOverwriteMayShowOnceIssuedAndMustOnceAcknowledged(t *testing.T) {
	l := account()
	old := content(l, 0, 2, 1)
	changed := append(content(l, 0, 2), bytes.ToUpper(content(l, 1))...)
	expect := func(when string, verify func(*bytes.Reader) error, ofOld, ofChanged error) {
		t.Helper()
		if a, b := verify(bytes.NewReader(old)), verify(bytes.NewReader(changed)); !errors.Is(a, ofOld) || !errors.Is(b, ofChanged) {
			t.Errorf("%s: the old bytes gave %v, and the new ones %v", when, a, b)
		}
	}
	whole := func(r *bytes.Reader) error { return l.Verify(r) }
	expect("before it", whole, nil, ErrCorrupt)
	overwrite := l.IssueOverwrite()
	if !slices.Equal(overwrite.Data, changed[overwrite.Offset:]) || l.IssueOverwrite() != nil {
		t.Fatal("the last record was not chosen, or was chosen twice")
	}
	expect("unanswered", whole, nil, nil)
	earlier := l.Tail()
	overwrite.Acknowledge()
	expect("acknowledged", whole, ErrStale, nil)
	expect("a read begun before the answer", func(r *bytes.Reader) error { return earlier.Verify(r) }, nil, nil)
	expect("a read begun after it", func(r *bytes.Reader) error { return l.Tail().Verify(r) }, ErrStale, nil)
}
