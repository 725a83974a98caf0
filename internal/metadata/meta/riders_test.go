package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

var twoShards = rig.Shape{Metas: 1, Shards: 2, Stores: 3}

// inOneRound has a node get a change of the first shard on the grid, and a read of each of some shards that leaves with it.
func inOneRound(c *rig.Cluster, node string, number uint64, shards ...uint32) (reads []*meta.Response) {
	target, gateway := c.Meta.Roster().Node(node).Target(), c.As(c.Identity("gateway-1"))
	ask := func(shard uint32) *meta.Response {
		query := &catalog.Query{Kind: &catalog.Query_FileQuery{FileQuery: &catalog.FileQuery{Target: &catalog.Target{Name: "default/none"}}}}
		return sendTo(c, node, "meta.ask", &meta.AskRequest{Shard: shard, Queries: []*catalog.Query{query}})
	}
	c.Must(gateway.Send(target, rpc.Route{Name: "meta.notice"}, &meta.NoticeRequest{Number: number, GridMicros: 5000}))
	c.Sleep(time.Millisecond)
	ask(0xffff) // It uses up the beat's lone read.
	c.Sleep(time.Millisecond)
	for _, shard := range shards {
		reads = append(reads, ask(shard))
	}
	putAt(c, node, fmt.Sprint("default/", number))
	return reads
}

func TestReadsThatLeaveWithARoundShareItsCallsToTheStores(t *testing.T) {
	t.Parallel()
	rig.Play(t, twoShards, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/empty")
		c.Sleep(3 * time.Second)
		questions := 0
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if _, asks := request.(*store.SeenRequest); asks {
				questions++
			}
		}
		const rounds = 20
		for number := range uint64(rounds) {
			reads := inOneRound(c, "meta-1", number+1, 1, 2)
			c.Sleep(50 * time.Millisecond)
			c.Check(len(reads[0].Answers) == 1 && len(reads[1].Answers) == 1, "the reads got %v", reads)
		}
		c.Check(questions < rounds, "the reads of %d rounds took %d calls of their own", rounds, questions)
	})
}

func TestAReadDoesNotWaitLongForARoundsCalls(t *testing.T) {
	t.Parallel()
	rig.Play(t, twoShards, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/empty")
		c.Sleep(3 * time.Second)
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if _, tells := message.(*timeline.Updates); tells {
				task.Sleep(ctx, c.Processes[from], 500*time.Millisecond)
			}
			return nil
		}
		reads := inOneRound(c, "meta-1", 1, 2)
		c.Sleep(50 * time.Millisecond)
		c.Check(len(reads[0].Answers) == 1, "while the stores do not save, a read of another shard got %v", reads[0])
	})
}

// The stores agree to the round's own shard, which has lost nothing. That says nothing about the other.
func TestARoundConfirmsNoReadOfAShardThatHasGoneBack(t *testing.T) {
	t.Parallel()
	rig.Play(t, twoShards, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/empty")
		c.Sleep(3 * time.Second)
		c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
			if seen, answers := message.(*timeline.Points); answers && seen.Of(2) != nil {
				seen.SetGroup(2, seen.Of(2), &timeline.Tail{Group: 2, LastIndex: seen.Of(2).Index + 5, LastStamp: 1}, nil)
			}
			return nil
		}
		reads := inOneRound(c, "meta-1", 1, 1, 2)
		c.Sleep(time.Second)
		c.Check(len(reads[0].Answers) == 1 && len(reads[1].Answers) == 0, "the stores have more of the second shard, and the reads got %v", reads)
	})
}
