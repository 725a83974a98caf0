package meta_test

import (
	"context"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// One node leads six shards and the others five, so the whole queue forms there.
func TestThreeSoundNodesKeepTheirGroupsAtTheirPeak(t *testing.T) {
	t.Parallel()
	const shards, clients = 16, 192
	for name, readsPerAppend := range map[string]int{"appends": 0, "mostly reads": 9} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Shards: shards, Replicas: 3}, func(c *rig.Cluster) {
				serveInTurn(c, 500*time.Microsecond)
				var files []string
				for shard := range uint32(shards) {
					files = append(files, c.NameIn(shard+1))
				}
				end := c.Runtime.Elapsed() + 8*time.Second
				task.Each(c.Runtime, clients, clients, func(turn int) {
					for ; c.Runtime.Elapsed() < end; turn++ {
						if i := c.Runtime.Random() % shards; turn%(readsPerAppend+1) == 0 {
							c.Must(c.Append(files[i], []byte{1}))
						} else {
							_, err := c.Meta.Ask(context.Background(), uint32(i+1), catalog.SummaryQuery())
							c.Must(err)
						}
					}
				})
				c.Check(coolingDownIn(c) == nil, "cooling down: %v", coolingDownIn(c))
			})
		})
	}
}

// serveInTurn has each command and query take so long of its shard's first replica, which does one at a time.
func serveInTurn(c *rig.Cluster, each time.Duration) {
	busyUntil := map[uint64]time.Duration{}
	c.Overhear = func(from string, request, _ rpc.Message) {
		var shard, count uint32
		switch r := request.(type) {
		case *meta.ProposeRequest:
			shard, count = r.Group, r.Commands
		case *meta.AskRequest:
			shard, count = r.Shard, uint32(len(r.Queries))
		default:
			return
		}
		leader, now := c.Meta.Roster().Groups[shard].Replicas[0], c.Runtime.Elapsed()
		busyUntil[leader] = max(busyUntil[leader], now) + time.Duration(count)*each
		task.Sleep(context.Background(), c.Processes[from], busyUntil[leader]-now)
	}
}
