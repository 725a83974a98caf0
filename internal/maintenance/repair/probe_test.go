package repair_test

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/test/rig"
)

func disksShownAs(c *rig.Cluster, state string) int {
	nodes := c.Inspector.Status(context.Background()).Nodes
	return len(slices.DeleteFunc(nodes, func(n inspect.NodeStatus) bool { return n.Disk != state }))
}

func TestDisksThatAllStallComeBackByThemselves(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Must(c.Append("default/file", []byte("before")))
		over := make(chan struct{})
		for _, name := range []string{"store-1", "store-2", "store-3"} {
			faulty := c.RestartOnFaultyDisk(name)
			c.Until("health", time.Minute, c.Healthy)
			faulty.Fault = func(rt task.Runtime, _, _ string) error {
				if rt.Elapsed() > time.Minute {
					rt.Wait(context.Background(), over, task.Forever)
				}
				return nil
			}
		}
		c.Sleep(5 * time.Minute)
		c.Check(disksShownAs(c, "stalled") == 3 && !c.Healthy(), "the status does not show the stall")
		err := c.Append("default/other", []byte("refused"))
		c.Check(err != nil && !errors.Is(err, chunks.ErrNoSpace), "a write got %v", err)

		close(over)
		c.Until("health", time.Minute, c.Healthy)
		c.Must(c.Append("default/file", []byte(" and after")))
		c.Check(string(c.Read("default/file")) == "before and after", "the file is wrong")
	})
}

func TestALackOfSpaceOrDescriptorsDoesNotCountAgainstADisk(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		faulty := c.RestartOnFaultyDisk("store-1")
		c.Until("health", time.Minute, c.Healthy)
		for _, lack := range []error{syscall.EROFS, syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE} {
			faulty.Fault = func(_ task.Runtime, operation, _ string) error {
				if operation == "create" {
					return lack
				}
				return nil
			}
			c.Sleep(15 * time.Second)
			unusable := disksShownAs(c, "unusable") > 0
			c.Check(unusable == errors.Is(lack, syscall.EROFS), "after %q the disk is shown as unusable: %v", lack, unusable)
		}
	})
}

func TestADiskThatHangsInOnePlaceIsRepairedAround(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		bad := fileOf(c.PlantSlabs(1, "store-1", "store-2", "store-3")[0], 0)
		faulty := c.RestartOnFaultyDisk("store-1")
		c.Until("health", time.Minute, c.Healthy)
		faulty.Fault = func(rt task.Runtime, operation, name string) error {
			if operation == "read" && name == bad {
				rt.Wait(context.Background(), nil, task.Forever)
			}
			return nil
		}
		c.Until("the repair", 5*time.Minute, func() bool { return countOn(c, "store-1") == 0 })
		c.Check(disksShownAs(c, "stalled") == 1, "the status does not show the stall")
	})
}
