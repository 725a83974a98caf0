package repack_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/maintenance/repack"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// A user overwrites the file's last byte while the repack reads it. A short file, which takes one swap, is the control.
func TestARefusedRepackOfALongFileLeavesItUntouched(t *testing.T) {
	knownbug.Open(t, "refused-repack-has-changed-the-file")
	for _, pieces := range []int{100, 10000} {
		t.Run(fmt.Sprint(pieces, " pieces"), func(t *testing.T) {
			rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
				const name = "default/log"
				ctx := context.Background()
				c.Must(c.Repacker.Pause(ctx))
				c.Scatter(name, pieces)
				before, busy := c.Stat(name), false
				c.Overhear = func(from string, request, _ rpc.Message) {
					if _, read := request.(*store.ReadRequest); read && from == "gateway-1" && !busy {
						busy = true
						c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, name, int64(pieces-1), []byte{2}))
						busy = false
					}
				}
				err := c.Repacker.File(ctx, before)
				c.Overhear = nil
				if after := c.Stat(name); errors.Is(err, repack.ErrInputsChanged) && after.Extents != before.Extents {
					t.Errorf("the repack was refused (%v), and the file went from %d extents to %d", err, before.Extents, after.Extents)
				} else {
					t.Logf("the repack: %v; %d extents, then %d", err, before.Extents, after.Extents)
				}
			})
		})
	}
}
