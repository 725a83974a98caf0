package repair_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/test/rig"
)

// Three of six stores start on backups, twice, while old files go cold and are repacked.
func TestOldFilesOutliveStoresThatRanOnOlderBackups(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	playWithMounts(t, rig.Shape{Stores: 6}, func(m mounts) {
		stores := []string{"store-1", "store-2", "store-3"}
		for _, name := range stores {
			m.hidden[name] = m.Copy(name)
		}
		m.Sleep(70 * time.Second)
		m.unmountUpTo(3)
		m.Sleep(10 * time.Second)
		for _, name := range stores {
			m.CutPower(name)
			m.Start(name)
		}
		m.Sleep(10 * time.Second)
		m.goCold()
		m.repack("store-6")
		m.Sleep(2 * time.Minute)
		m.mountUpTo(3)
		m.Sleep(10 * time.Second)
		m.Check(placement.Emptied(m.Meta.Roster()) == nil, "the real disks of %v are distrusted", placement.Emptied(m.Meta.Roster()))
	})
}

func TestOneStoreOnABackupIsTrustedOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
	rig.Play(t, rig.Shape{Lasts: 2 * time.Hour}, func(c *rig.Cluster) {
		backup := c.Copy("store-1")
		c.Sleep(70 * time.Second)
		c.CutPower("store-1")
		c.Restore("store-1", backup)
		c.Start("store-1")
		c.Sleep(20 * time.Second)
		c.Check(slices.Equal(placement.Emptied(c.Meta.Roster()), []string{"store-1"}), "the backup was not noticed")
		c.Check(c.Healthy(), "the status says %+v", c.Inspector.Status(context.Background()).Problems)
		c.Sleep(61 * time.Minute)
		c.Check(c.Meta.Roster().Node("store-1").Emptied && c.Healthy(), "an hour has ended the mark, or the health")
		mounts{Cluster: c}.vouchFor("store-1")
		c.CutPower("store-1")
		c.Start("store-1")
		c.Sleep(20 * time.Second)
		c.Check(placement.Emptied(c.Meta.Roster()) == nil && c.Healthy(), "the folder is still distrusted")
	})
}

// The power fails ever later after a start, and so at each step of beginning a generation.
func TestNoPowerCutMakesAStoresFolderLookOld(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		for i := range 300 {
			c.CutPower("store-1")
			c.Start("store-1")
			c.Sleep(time.Duration(i) * 200 * time.Microsecond)
			c.Check(!slices.Contains(c.Disks["store-1"].Names(), "WITNESS.emptied"), "start %d has marked the folder", i)
		}
	})
}

// A backup has shorter files of the same names as the real disk, so moving all its files there would lose appends.
func TestTheStatusWarnsOfOverwritingSlabsWithOldCopies(t *testing.T) {
	rig.Play(t, rig.Shape{Stores: 4}, func(c *rig.Cluster) {
		unmountInTurn(c, 3)
		c.Must(c.Operator().Drain(context.Background(), "store-4")) // The status then asks at once.
		c.Sleep(20 * time.Second)
		problems := fmt.Sprint(c.Inspector.Status(context.Background()).Problems)
		c.Check(strings.Contains(problems, "Overwrite nothing"), "the status says %s", problems)
	})
}
