package meta_test

import (
	"testing"

	"fernhill.example/quarry/test/rig"
)

// A read asks this about the home of each slab, whose id a writer has supplied.
func TestAShardThatDoesNotExistIsNotDown(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) { c.Check(!c.Meta.IsDown(10), "shard 10 of one is down") })
}
