package meta

import (
	"testing"

	"fernhill.example/quarry/internal/metadata/roster"
)

func TestSilenceCountsOnlyWithinOneTerm(t *testing.T) {
	var d failureDetector
	nodes := []*roster.Node{{Id: 1}}
	const lastTerm = 3 * silentChecks
	for term := uint64(1); term <= lastTerm; term++ {
		if len(d.check(term, nodes)) > 0 {
			t.Fatalf("a node is silent at the first check of term %d", term)
		}
	}
	for check := 2; check <= silentChecks+1; check++ {
		if silent := len(d.check(lastTerm, nodes)) > 0; silent != (check > silentChecks) {
			t.Errorf("at check %d of one term, silent is %v", check, silent)
		}
	}
}
