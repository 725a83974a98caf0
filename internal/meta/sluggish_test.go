package meta_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/members"
	"fernhill.example/quarry/internal/task"
	"fernhill.example/quarry/test/rig"
)

// A leader that stutters is slow only where the others are faster.
func TestALeaderIsJudgedAgainstTheOthers(t *testing.T) {
	const metas, shards = 8, 32
	for name, c := range map[string]struct{ slow, resting []string }{
		"one is slow":  {[]string{"meta-3"}, []string{"meta-3"}},
		"all are slow": {[]string{"meta-1", "meta-2", "meta-3", "meta-4", "meta-5", "meta-6", "meta-7", "meta-8"}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: metas, Shards: shards, Replicas: 3}, func(cluster *rig.Cluster) {
				end := cluster.Runtime.Elapsed() + 7*time.Second
				task.All(cluster.Runtime, func() {
					task.Each(cluster.Runtime, len(c.slow), metas, func(i int) {
						for process := cluster.Processes[c.slow[i]]; cluster.Runtime.Elapsed() < end; cluster.Sleep(10 * time.Millisecond) {
							process.Pause()
							cluster.Sleep(time.Duration(cluster.Runtime.Random() % uint64(20*time.Millisecond)))
							process.Resume()
						}
					})
				}, func() {
					task.Each(cluster.Runtime, shards, shards, func(i int) {
						for file := cluster.NameIn(uint32(i + 1)); cluster.Runtime.Elapsed() < end; {
							cluster.Must(cluster.Append(file, []byte{1}))
						}
					})
				})
				var resting []string
				for _, n := range cluster.Meta.Roster().Nodes {
					if n.Sluggish {
						resting = append(resting, n.Name)
					}
				}
				cluster.Check(slices.Equal(resting, c.resting), "resting: %s", fmt.Sprint(resting))
				cluster.Until("the resting to lead nothing", 5*time.Second, func() bool {
					list, err := cluster.Operator().List(context.Background())
					return err == nil && !slices.ContainsFunc(list.Nodes, func(n members.Member) bool { return n.Leads > 0 && slices.Contains(resting, n.Name) })
				})
			})
		})
	}
}
