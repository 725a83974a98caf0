package workload

import (
	"context"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/history"
)

const spareScenario = "spare"

// spare leaves a file for shred.
func spare(ctx context.Context, c *client) {
	c.append(ctx, history.Expiry{})
	sleep(ctx, 500*time.Millisecond)
}

// shred deletes those files, more slowly than they come, and writes no byte.
// So it goes on when a full cluster has stopped every other writer.
func (c *client) shred(ctx context.Context) {
	for sleep(ctx, 2*time.Second) {
		spares := slices.DeleteFunc(slices.Clone(c.families()), func(family string) bool { return !strings.HasPrefix(family, spareScenario) })
		if len(spares) > 0 {
			c.family = spares[c.random.IntN(len(spares))]
			c.ask(ctx, history.Delete)
		}
	}
}
