package files_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

// slowToAsk stands for a gateway that is held up between two looks at its clock.
type slowToAsk struct {
	sender.Sender
	holdUp func()
}

func (s slowToAsk) Ages() sender.Ages {
	s.holdUp()
	return s.Sender.Ages()
}

// Under TLS, all the pipelined requests of a client that has left get one date.
func TestRequestsOfOneMomentDoNotSupersedeEachOther(t *testing.T) {
	for _, delay := range []time.Duration{time.Microsecond, 100 * time.Millisecond} {
		rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
			const name = "default/name"
			ctx, held := c.Abandoned(), false
			c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, name, "first", "")))
			ctx = sender.With(context.Background(), slowToAsk{sender.From(ctx), func() {
				if !held {
					held = true
					c.Sleep(delay)
				}
			}})
			c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, name, "last", "")))
		})
	}
}
