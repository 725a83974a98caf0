package inspect_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/rig"
)

func TestTheStatusNamesAGatewayWhoseDiskIsFull(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		c.Until("a healthy cluster", time.Minute, c.Healthy)
		disk := c.Disks["gateway-1"]
		room := disk.CapacityBytes
		disk.CapacityBytes = disk.UsedBytes()
		problems := c.Inspector.Status(context.Background()).Problems
		c.Check(len(problems) == 1 && strings.Contains(problems[0].What, "gateway-1 has no room"), "the status says %q", problems)
		disk.CapacityBytes = room
		c.Check(c.Healthy(), "the problem has outlasted its cause")
	})
}
