package roster

import (
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

func TestNoBucketIsBothBlockedAndPublic(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := &Roster{ClusterVersion: protocol.PublicAccessBlocks, Buckets: []string{"b"}}
	type model struct{ blocked, public bool }
	shown := func(r *Roster) model {
		settings := r.RuleSet.SettingsOf("b")
		return model{settings.GetPublicAccessBlock().IsOn(), settings.IsPublic("www/a")}
	}
	var want model
	for step := range 500 {
		next, change := want, &entry.BucketSettings{}
		if random.IntN(2) == 0 {
			next.blocked = random.IntN(2) == 0
			change.PublicAccessBlock = &entry.PublicAccessBlock{BlockPublicPolicy: new(next.blocked)}
		}
		if random.IntN(2) == 0 {
			next.public, change.PublicPrefixes = random.IntN(2) == 0, &entry.Texts{}
			if next.public {
				change.PublicPrefixes.Items = []string{"www/"}
			}
		}
		if !next.blocked || !next.public {
			want = next
		}
		backup := r
		if r = r.Apply(&Command{Kind: &Command_PutBucket{PutBucket: &PutBucket{Bucket: "b", Settings: change}}}); shown(r) != want {
			t.Fatalf("step %d: the bucket is %+v, want %+v", step, shown(r), want)
		}
		if recovered := shown(keepingOut(backup, r)); r.Version > backup.Version && want.blocked && recovered != want {
			t.Fatalf("step %d: after a recovery the bucket is %+v, want %+v", step, recovered, want)
		}
	}
}
