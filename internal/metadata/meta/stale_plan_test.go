package meta_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/test/rig"
)

// The planned panel is still the old one right after the recovery. In about one story of ten, a leader looks at it just then.
func TestARecoveredGroupDoesNotGoBackToReadOnlyWitnesses(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs many stories")
	}
	t.Parallel()
	for variation := range uint64(30) {
		rig.Play(t, rig.Shape{Variation: variation, Stores: 6}, func(c *rig.Cluster) {
			c.Must(c.Append("default/log", []byte{1}))
			for _, name := range c.Witnesses()[:3] {
				faulty := c.RestartOnFaultyDisk(name)
				c.Sleep(time.Second)
				faulty.Fault = func(_ task.Runtime, operation, _ string) error {
					if slices.Contains([]string{"open", "stat", "list", "read"}, operation) {
						return nil
					}
					return syscall.EROFS
				}
			}
			c.NameNewPanels()
			c.Stat("default/log")
		})
	}
}
