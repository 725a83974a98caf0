package roster

import (
	"testing"

	"fernhill.example/quarry/internal/base/entry"
)

// A restart of the whole cluster begins a new timeline too.
func TestANewTimelineKeepsTheChangesThatAShardMayHaveMissed(t *testing.T) {
	put := &PutBucket{Bucket: "b", Rules: &entry.RuleSet{Rules: []*entry.Rule{{Bucket: "b", Expiry: &entry.Expiry{Ttl: 1}}}}}
	before := (&Roster{}).Apply(&Command{Kind: &Command_PutBucket{put}, FilesFollow: true})
	if after := before.Recover(100).RuleSet; !after.Followed || len(after.Unannounced) != 1 || after.Revision <= 100 {
		t.Errorf("the rules %v have become %v", before.RuleSet, after)
	}
}
