package simulation

import (
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/storage/chunks"
)

// checkReadsFinish holds that a version is not reclaimed under its reader,
// through any change of leader, unless the gateway itself was cut off. Nor is any called lost.
func (r *record) checkReadsFinish() error {
	for _, o := range r.operations {
		if errors.Is(o.err, chunks.ErrLost) {
			return fmt.Errorf("bytes were called lost: %v", o)
		}
		if o.kind != kindRead || !errors.Is(o.err, chunks.ErrGone) {
			continue
		}
		excuses := func(d *disturbance) bool {
			return slices.Contains(d.cutOff, o.gateway) && d.during.overlaps(interval{o.during.from - aftermath, o.during.to})
		}
		if !slices.ContainsFunc(r.disturbances, excuses) {
			return fmt.Errorf("a read lost its data though its gateway was in touch: %v", o)
		}
		r.exercised["check: read that lost its lease"]++
	}
	return nil
}
