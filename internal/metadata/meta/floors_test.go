package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

func skewMetas(c *rig.Cluster, skew time.Duration) {
	for _, name := range allMetas {
		c.Processes[name].SetSkew(skew)
	}
}

// The meta nodes restart once after the backup, and the clocks are wrong then, or at the recovery.
func TestARecoveryPassesTheLostFloorsWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{month, 0}, {0, -month}, {80 * 12 * month, 0}} {
		t.Run(fmt.Sprint(skews), func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				ctx := context.Background()
				change := func(command *roster.Command) {
					c.Until("a change of the roster", 20*time.Second, func() bool {
						_, err := c.Meta.ChangeRoster(ctx, command)
						return err == nil
					})
				}
				change(&roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: &roster.Key{Id: "key"}}}})
				backup := backUp(c, allMetas)
				restart(c, allMetas, backup)
				skewMetas(c, skews[0])
				c.Until("a write", 20*time.Second, func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil) == nil })
				lost := c.Stat("default/file").File
				c.Sleep(5 * time.Second)

				restart(c, allMetas, backup)
				skewMetas(c, skews[1])
				c.Until("the status to say so", 20*time.Second, func() bool { return status(c).OutdatedGroups == 3 })
				c.Must(c.Operator().AcceptLoss(ctx))
				change(&roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "key"}})
				c.Sleep(5 * time.Second)
				c.Check(!c.Meta.Roster().HasKey("key"), "the gateway keeps a key that was revoked")
				c.Until("a write", 20*time.Second, func() bool { return c.Write(catalog.Verb_VERB_PUT, "default/file", 0, nil) == nil })
				c.Check(c.Stat("default/file").File > lost, "the ids go on below the lost ones")
			})
		})
	}
}

func TestAnETagIsNotIssuedAgainAfterAnUnnoticedRollback(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("old ")))
		var lost string
		unnoticed(c, quietBackup(c), func() {
			c.Must(c.Append("default/log", []byte("lost")))
			c.Check(string(c.Read("default/log")) == "old lost", "the file is damaged")
			lost = c.Stat("default/log").ETag()
		})
		c.Until("health", time.Minute, c.Healthy)
		c.Must(c.Append("default/log", []byte("anew")))
		c.Check(string(c.Read("default/log")) == "old anew", "the file is damaged")
		c.Check(c.Stat("default/log").ETag() != lost, "two contents have the ETag %s", lost)
	})
}

func TestOneBackupCanBeRecoveredFromTwice(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		ctx, lastID := context.Background(), uint64(0)
		c.Must(c.Repacker.Pause(ctx))
		c.Must(c.Append("default/old", []byte("old")))
		backup := backUp(c, allMetas)
		for round := range 3 {
			if round > 0 {
				restart(c, allMetas, backup)
				c.Until("the status to say so", 20*time.Second, func() bool { return status(c).OutdatedGroups == 3 })
				c.Must(c.Operator().AcceptLoss(ctx))
				c.Until("health", time.Minute, c.Healthy)
			}
			c.Must(c.Append("default/new", []byte(fmt.Sprint(round))))
			c.Check(c.Stat("default/new").File > lastID, "an id was used twice")
			lastID = c.Stat("default/new").File
			c.Sleep(witnessWindow)
		}
		c.Until("what was lost to be reclaimed", 10*time.Minute, func() bool {
			found, err := c.Inspector.Fsck(ctx)
			return err == nil && found == inspect.Fsck{Files: 2, DeadBytes: found.DeadBytes}
		})
		c.Check(string(c.Read("default/old"))+string(c.Read("default/new")) == "old2", "a file is damaged")
	})
}
