package roster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/protocol"
)

func TestARosterHasSkippedJustTheVersionsThatItsLogHasLost(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		log := []*Roster{{Version: 1, ClusterVersion: protocol.SkippedVersions}}
		var lost []*Roster
		for step := range uint64(maxGaps) {
			if random.IntN(3) == 0 {
				kept := 1 + random.IntN(len(log))
				lost, log = slices.Concat(lost, log[kept:]), log[:kept]
			}
			log = append(log, log[len(log)-1].Resume(100*(step+1)))
			for range random.IntN(4) {
				next := log[len(log)-1].CloneVT()
				next.Version++
				log = append(log, next)
			}
			now := log[len(log)-1]
			for _, r := range slices.Concat(log, lost) {
				if now.Skipped(r.Version) != slices.Contains(lost, r) || now.Recover(1<<20).Skipped(r.Version) {
					t.Fatalf("seed %d: version %d with the gaps %v", seed, r.Version, now.Gaps)
				}
			}
		}
	}
	if old := (&Roster{ClusterVersion: protocol.SkippedVersions - 1}).Resume(100); old.Gaps != nil {
		t.Errorf("an earlier version has the gaps %v", old.Gaps)
	}
}
