package meta_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

var histories = flag.Uint64("histories", 12, "how many random histories of panels to play")

// storeChurn stops, starts and drains stores at random. None of them loses anything.
type storeChurn struct {
	*rig.Cluster
	random *rand.Rand
	stores []string
	down   map[string]bool
}

func (c storeChurn) set(store string, down bool) {
	if down && !c.down[store] {
		c.CutPower(store)
	} else if !down && c.down[store] {
		c.Start(store)
	}
	c.down[store] = down
}

func (c storeChurn) step() {
	store := c.stores[c.random.IntN(len(c.stores))]
	switch c.random.IntN(6) {
	case 0:
		_ = c.Operator().Drain(context.Background(), store) // It is refused if too few are left.
	case 1:
		forEachNode(c.stores, func(store string) { c.set(store, c.down[store] && c.random.IntN(2) == 0) })
	default:
		c.set(store, !c.down[store])
	}
	c.Sleep(time.Duration(c.random.Int64N(int64([]time.Duration{2 * time.Second, time.Minute}[c.random.IntN(2)]))))
}

// The machines go back to some moment among many changes of panel. Then one random set of stores after another is up.
func TestNoHistoryOfPanelsLetsOldMachinesAnswer(t *testing.T) {
	t.Parallel()
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			shape := rig.Shape{Metas: 3, Replicas: 3, Stores: 3 + random.IntN(10), Racks: random.IntN(5)}
			rig.Play(t, shape, func(cluster *rig.Cluster) {
				c := storeChurn{cluster, random, storeNames(shape.Stores), map[string]bool{}}
				var goBack func()
				for step, backupAt := 0, random.IntN(6); step < 14 || c.Write(catalog.Verb_VERB_PUT, "default/saved", 0, nil) != nil; step++ {
					if c.step(); step == backupAt && seed%2 == 0 {
						goBack = snapshotAllMetas(cluster)
					} else if step == backupAt {
						backup := backUpMachines(cluster, allMetas)
						goBack = func() { restartMachines(cluster, allMetas, backup) }
					}
				}
				forEachNode(c.stores, func(store string) { c.set(store, !c.down[store]) })
				goBack()
				for range 4 {
					wantRefusal(cluster, "default/saved")
					forEachNode(c.stores, func(store string) { c.set(store, random.IntN(2) == 0) })
				}
				forEachNode(c.stores, func(store string) { c.set(store, false) })
				c.Until("the status to say so", time.Minute, says(cluster, "an old copy"))
				c.Sleep(10 * time.Second)
				c.Must(c.Operator().AcceptLoss(context.Background()))
				putAndStatEmpty(cluster, "default/later")
			})
		})
	}
}
