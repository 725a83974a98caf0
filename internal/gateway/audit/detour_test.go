package audit_test

import (
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/test/rig"
)

func TestTheTrailFindsTheFewShardsThatStillRun(t *testing.T) {
	const shards = 12
	for variation := range uint64(6) {
		t.Run(fmt.Sprint(variation), func(t *testing.T) {
			rig.Play(t, rig.Shape{Variation: variation, Metas: 4, Shards: shards}, func(c *rig.Cluster) {
				d := newDoor(c.Gateway)
				c.Must(d.setAudit("on", "default"))
				nodes, stopped, running := c.Meta.Roster(), entry.ShardOfName(trailFiles(c, "default")[0], shards), uint32(variation+1)
				for nodes.Groups[running].Involves(nodes.Groups[stopped].Holders()[0]) {
					running = running%shards + 1
				}
				name := c.NameIn(running)
				c.Must(c.Append(name, []byte("line")))
				for _, group := range nodes.Groups {
					for _, n := range nodes.Nodes {
						if group.Involves(n.Id) && !nodes.Groups[running].Involves(n.Id) {
							c.Isolate(n.Name)
						}
					}
				}
				c.Must(d.change("delete", files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}, ""))
				c.Heal()
				c.Until("health", time.Minute, c.Healthy)
				c.Check(len(linesOf(c, "default", "delete")) >= 2, "the delete lacks a line")
			})
		})
	}
}
