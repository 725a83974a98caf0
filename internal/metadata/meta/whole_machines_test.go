package meta_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/test/rig"
)

// The gateway has restarted too.
func TestWholeMachinesThatGoBackByAMomentDenyNoWrite(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		c.Must(c.Append("default/old", []byte("old")))
		c.Sleep(5 * time.Second)
		backup := backUpMachines(c, allMetas)
		c.Must(c.Append("default/saved", []byte("saved")))
		right := restartMachines(c, allMetas, backup)
		c.Sleep(time.Minute)
		_, err := c.Files.Stat(context.Background(), "default/saved")
		c.Check(!errors.Is(err, files.ErrNotFound), "a file that was acknowledged is not found")
		if err != nil {
			c.Check(status(c).OutdatedGroups == 3, "the status says %q", status(c).Problems)
			restartMachines(c, allMetas, right)
		}
		c.Check(string(c.Read("default/saved")) == "saved", "the file is damaged")
	})
}

// No node is left that has known a later state of another.
func TestMetaNodesThatAllResumeFromMemorySnapshotsDenyNoWrite(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.GatewayForgets = true
		c.ForbidStorms()
		var reverts []func()
		for _, name := range allMetas {
			reverts = append(reverts, c.SnapshotMachine(name))
		}
		c.Must(c.Append("default/saved", []byte("saved")))
		c.Sleep(10 * time.Second)
		for _, revert := range reverts {
			revert()
		}
		_, err := c.Files.Stat(context.Background(), "default/saved")
		c.Check(!errors.Is(err, files.ErrNotFound), "a file that was acknowledged is not found")
	})
}
