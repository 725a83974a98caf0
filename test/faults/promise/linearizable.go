package promise

import (
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/test/faults/model"
)

// linearizable: whatever fails, all answers fit one order of the operations.
// It counts the families that a fault struck between two of their operations.
func linearizable(r *record, v *Verdict) {
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	for family, ops := range r.families {
		group.Go(func() error {
			err := model.Check(ops)
			mutex.Lock()
			defer mutex.Unlock()
			v.count(r.faultBetween(ops[0].Call, ops[len(ops)-1].Call))
			v.require(err == nil, "family "+family, err)
			return nil
		})
	}
	_ = group.Wait() // violations go to the verdict
}
