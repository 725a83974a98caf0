package hot

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The model counts each version that some snapshot has, once.
func TestWhatOpenSnapshotsKeepIsBounded(t *testing.T) {
	const files, limitBytes = 40, 256 << 10
	for seed := range uint64(5) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newRig(Limits{Bytes: limitBytes, Pages: 4, Idle: time.Hour})
		var open []*Snapshot
		most := 0
		for range 200 {
			ids := make([]uint64, files/2)
			for i, id := range random.Perm(files)[:len(ids)] {
				ids[i] = uint64(id + 1)
			}
			r.commit(nil, ids...)
			if open = append(open, r.Snapshot()); random.IntN(3) == 0 {
				i := random.IntN(len(open))
				open[i].Close()
				open = slices.Delete(open, i, i+1)
			}
			kept, bytes := map[*keptVersion]bool{}, r.Bytes()
			for _, s := range open {
				for _, v := range s.replaced {
					if !kept[v] {
						kept[v], bytes = true, bytes+v.record.bytes()
					}
				}
			}
			most = max(most, bytes)
		}
		for _, s := range open {
			s.Close()
		}
		if most > 2*limitBytes || r.keptBytes.Load() != 0 {
			t.Errorf("seed %d: it had up to %d bytes, and still counts %d as kept", seed, most, r.keptBytes.Load())
		}
	}
}
