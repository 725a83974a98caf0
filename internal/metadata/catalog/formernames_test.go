package catalog

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

func TestAMissedChangeCountsForAllTheNamesThatAFileHasLost(t *testing.T) {
	for life, change := range map[time.Duration]*entry.RuleChange{
		9 * time.Minute: {Rules: []*entry.Rule{lastingRule("b", "", 9*time.Minute)}, Existing: []string{""}},
		9 * time.Hour:   {Rules: []*entry.Rule{lastingRule("b", "", time.Hour), lastingRule("b", "link-3", 9*time.Hour)}},
	} {
		s := &script{harness: withRuledLog()}
		for i := range 20 {
			s.rebind(Verb_VERB_LINK, "b/f", fmt.Sprint("b/link-", i))
		}
		change.Bucket, change.StoredAt = "b", s.now.UnixNano()
		missed := adoption(s.view().rules.current(), change)
		s.now = s.now.Add(time.Minute)
		for i := range 20 {
			s.play("delete", fmt.Sprint("b/link-", i), nil)
		}
		s.do(missed)
		s.wantLife(t, "b/f", life-time.Minute)
	}
}
