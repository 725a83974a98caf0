package meta_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// One meta node is down, with a clock that is right. The leader stands still for ten minutes, and
// then its clock is ten minutes behind. In the control, its monotonic clock has gone on meanwhile.
func TestALeaderWhoseMachineWasSuspendedDoesNotExpireFilesEarly(t *testing.T) {
	knownbug.Open(t, "suspended-leader-expires-files-early")
	const pause, ttl = 10 * time.Minute, 5 * time.Minute
	for name, suspended := range map[string]bool{"control": false, "suspended": true} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Shards: 3}, func(c *rig.Cluster) {
				ctx, file := context.Background(), c.NameIn(1)
				c.Sleep(10 * time.Second)
				var leader, down string
				for i := range 3 {
					node := c.Meta.Roster().Node(fmt.Sprint("meta-", i+1))
					if inspect.Leaders(c.Inspector.Reports(ctx, c.Meta.Roster().Nodes[1+i:2+i]))[1] != nil {
						leader = node.Name
					} else {
						down = node.Name
					}
				}
				c.CutPower(down)
				c.Sleep(10 * time.Second)
				process := c.Processes[leader]
				resume := func() { process.SetSkew(-pause); process.Resume() }
				if process.Pause(); suspended {
					resume = process.Suspend()
				}
				c.Sleep(pause)
				resume()
				c.Sleep(30 * time.Second)

				written := c.Runtime.Now()
				info, err := c.Files.Change(ctx, &files.Request{
					Verb: catalog.Verb_VERB_PUT, Name: file, Body: strings.NewReader("x"), Length: 1, Expiry: &entry.Expiry{Ttl: int64(ttl)},
				})
				c.Must(err)
				t.Logf("%s leads; the file is to live for %v", leader, time.Unix(0, info.ExpiresAt).Sub(written).Round(time.Second))
				process.SetSkew(0) // The clock is set.
				c.Sleep(5 * time.Second)
				if _, err := c.Files.Stat(ctx, file); err != nil {
					t.Errorf("five seconds after a file was written for %v: %v", ttl, err)
				}
			})
		})
	}
}
