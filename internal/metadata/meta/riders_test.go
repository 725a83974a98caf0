package meta_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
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

func askAt(c *rig.Cluster, node string, shard uint32) *meta.Response {
	query := &catalog.Query{Kind: &catalog.Query_FileQuery{FileQuery: &catalog.FileQuery{Target: &catalog.Target{Name: "default/none"}}}}
	return sendTo(c, node, "meta.ask", &meta.AskRequest{Shard: shard, Queries: []*catalog.Query{query}})
}

// inOneRound has a node get a change of the first shard on the grid, and a read of each of some shards that leaves with it.
func inOneRound(c *rig.Cluster, node string, number uint64, shards ...uint32) (reads []*meta.Response) {
	target, gateway := c.Meta.Roster().Node(node).Target(), c.As(c.Identity("gateway-1"))
	c.Must(gateway.Send(target, rpc.Route{Name: "meta.notice"}, &meta.NoticeRequest{Number: number, GridMicros: 5000}))
	c.Sleep(time.Millisecond)
	askAt(c, node, 0xffff) // It uses up the beat's lone read.
	c.Sleep(time.Millisecond)
	for _, shard := range shards {
		reads = append(reads, askAt(c, node, shard))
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

// moveStoresOn has all stores keep more of a shard than its leader has, as if that had resumed from a snapshot.
func moveStoresOn(c *rig.Cluster, shard uint32, further func(own *timeline.Point) *timeline.Update) {
	for _, store := range storeNames(3) {
		seen, err := c.Inspector.Stores.Seen(context.Background(), store, shard)
		c.Must(err)
		update := further(seen.Of(shard))
		update.Checked, update.CheckedTail = seen.Of(shard), seen.TailOf(shard)
		seen, err = c.Inspector.Stores.Witness(context.Background(), store, &timeline.Updates{Updates: []*timeline.Update{update}, Urgent: true})
		c.Check(err == nil && seen.Keeps(update), "%s has %v: %v", store, seen, err)
	}
}

func byATail(own *timeline.Point) *timeline.Update {
	return &timeline.Update{Latest: own, Entries: slices.Repeat([]*timeline.TailEntry{{Stamp: 1, Encrypted: []byte{1}}}, 50)}
}

// byAPoint seals that with the rig's key, which is empty.
func byAPoint(own *timeline.Point) *timeline.Update {
	later, mac := own.CloneVT(), hmac.New(sha256.New, nil)
	later.Index, later.Seal = own.Index+50, nil
	mac.Write(rpc.Marshal(later))
	later.Seal = mac.Sum(nil)[:len(own.Seal)]
	return &timeline.Update{Latest: later}
}

// The stores agree to the round's own shard, which has lost nothing. That says nothing about the other.
func TestARoundConfirmsNoReadOfAShardThatHasGoneBack(t *testing.T) {
	t.Parallel()
	for _, further := range []func(*timeline.Point) *timeline.Update{byATail, byAPoint} {
		rig.Play(t, twoShards, func(c *rig.Cluster) {
			putAndStatEmpty(c, "default/empty")
			c.Sleep(3 * time.Second)
			moveStoresOn(c, 2, further)
			reads := inOneRound(c, "meta-1", 1, 2)
			c.Sleep(time.Second)
			c.Check(len(reads[0].Answers) == 0, "the stores have more of the second shard, and a read got %v", reads[0])
		})
	}
}

func TestACallThatLeftBeforeAReadDoesNotConfirmIt(t *testing.T) {
	t.Parallel()
	rig.Play(t, twoShards, func(c *rig.Cluster) {
		putAndStatEmpty(c, "default/empty")
		c.Sleep(3 * time.Second)
		c.Carry = func(ctx context.Context, from string, message rpc.Message) error {
			if _, answers := message.(*timeline.Points); answers && from == "meta-1" {
				task.Sleep(ctx, c.Processes[from], 40*time.Millisecond) // After 50 ms the call would be repeated.
			}
			return nil
		}
		put := putAt(c, "meta-1", "default/new")
		c.Sleep(15 * time.Millisecond)
		moveStoresOn(c, 1, byATail)
		read := askAt(c, "meta-1", 1)
		c.Sleep(time.Second)
		c.Check(len(put.Results) > 0 && len(read.Answers) == 0, "the put got %v, and the read %v", put, read)
	})
}
