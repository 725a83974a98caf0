package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/kv"
)

type countingReader struct {
	kv.Reader
	scanned *int
}

func (r countingReader) Scan(from, to []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(from, to, func(key, value []byte) bool {
		*r.scanned++
		return visit(key, value)
	})
}

func (r countingReader) SkipScan(from, to []byte, visit func(key, value []byte) ([]byte, bool)) {
	r.Reader.SkipScan(from, to, func(key, value []byte) ([]byte, bool) {
		*r.scanned++
		return visit(key, value)
	})
}

func TestListingSeeksPastAGroup(t *testing.T) {
	const groups = 3
	h, scanned := newHarness(time.Minute), 0
	for i := range 1000 * groups {
		h.change(&Change{Verb: Verb_VERB_PUT, Target: &Target{Name: fmt.Sprintf("b/%d/%d", i%groups, i)}})
	}
	a := NewView(h.settings, countingReader{h.store, &scanned}, h.now, h.now).list(&List{Prefix: "b/", Delimiter: "/", Limit: 100})
	if len(a.Groups) != groups || a.More || scanned != groups {
		t.Errorf("scanned %d names for %v", scanned, a)
	}
}
