package meta_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

var oneShard = rig.Shape{Metas: 3, Replicas: 3}

// starve slows the state machines down, and returns how long each then takes to make a small file.
func starve(c *rig.Cluster) (perFile time.Duration) {
	const sample = 20
	c.Must(c.Append("default/first", []byte{1}))
	c.WriteCost = 5 * time.Millisecond
	began := c.Runtime.Elapsed()
	c.Must(makeFiles(c, c.Meta, "default/sample", sample))
	return (c.Runtime.Elapsed() - began) / sample
}

func puts(c *rig.Cluster, prefix string, count int) []*catalog.Command {
	commands := make([]*catalog.Command, count)
	for i := range commands {
		target := &catalog.Target{Name: fmt.Sprint(prefix, "/", i), Roster: c.Meta.Roster().Version}
		key := sha256.Sum256([]byte(target.Name))
		change := &catalog.Change{Verb: catalog.Verb_VERB_PUT, Target: target, Key: key[:catalog.KeyBytes]}
		commands[i] = &catalog.Command{Kind: &catalog.Command_Change{Change: change}}
	}
	return commands
}

// makeFiles makes empty files in one log entry.
func makeFiles(c *rig.Cluster, client *meta.Client, prefix string, count int) error {
	reply := client.Commit(context.Background(), 1, puts(c, prefix, count)...)
	if reply.Uncertain {
		return errors.New("the entry was proposed again")
	}
	c.Check(reply.Err != nil || reply.Each[0].Outcome == catalog.Outcome_OUTCOME_DONE, "%v", reply.Each)
	return reply.Err
}

func TestAnEntryThatTakesLongIsProposedOnceAndReadsOutwaitIt(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneShard, func(c *rig.Cluster) {
		count := int(15 * time.Second / starve(c))
		task.All(c.Runtime, func() {
			c.Must(makeFiles(c, c.Meta, "default/long", count))
		}, func() {
			c.Sleep(time.Second)
			c.Stat("default/long/0")
		}, func() {
			c.Sleep(time.Second)
			problems := c.Inspector.Status(context.Background()).Problems
			c.Check(len(problems) > 0 && strings.Contains(problems[0].What, "are overloaded") && !strings.Contains(fmt.Sprint(problems), "revive"), "%q", problems)
		})
	})
}

func TestAStarvedShardWorksAtItsOwnSpeedAndShedsTheRest(t *testing.T) {
	t.Parallel()
	const lasts, overload = time.Minute, 10
	rig.Play(t, oneShard, func(c *rig.Cluster) {
		perFile := starve(c)
		offered := int(overload * lasts / perFile)
		var made int
		var refusedAfter []time.Duration
		began, before := c.Runtime.Elapsed(), countFiles(c)
		task.Each(c.Runtime, offered, 4000, func(i int) {
			c.Sleep(began + time.Duration(i)*perFile/overload - c.Runtime.Elapsed())
			sent := c.Runtime.Elapsed()
			if err := c.Write(catalog.Verb_VERB_PUT, fmt.Sprint("default/", i), 0, nil); errors.Is(err, files.ErrOverloaded) {
				refusedAfter = append(refusedAfter, c.Runtime.Elapsed()-sent)
			} else {
				c.Must(err)
				made++
			}
		})
		took := c.Runtime.Elapsed() - began
		slices.Sort(refusedAfter)
		t.Logf("made %d of %d in %v, at %v each; refused after %v (median)", made, offered, took, perFile, refusedAfter[len(refusedAfter)/2])
		c.Check(time.Duration(made)*perFile > took*7/10, "made only %d files in %v", made, took)
		c.Check(refusedAfter[len(refusedAfter)*3/4] < 200*time.Millisecond, "a quarter of the refusals were slow")
		c.Check(took < lasts+4*time.Second, "the backlog outlasted the load by %v", took-lasts)

		began = c.Runtime.Elapsed()
		c.Check(countFiles(c)-before == int64(made), "some refused files were made")
		c.Must(c.Append("default/after", []byte{1}))
		c.Check(c.Runtime.Elapsed()-began < time.Second, "the shard is still slow")
		problems := c.Inspector.Status(context.Background()).Problems
		c.Check(len(problems) == 1 && strings.Contains(problems[0].What, "are overloaded"), "%q", problems)
		c.Until("health", 10*time.Second, c.Healthy)
	})
}

func countFiles(c *rig.Cluster) int64 {
	answer, err := c.Meta.Ask(context.Background(), 1, catalog.SummaryQuery())
	c.Must(err)
	return answer.Summary.Files
}

// No client has a queue here, so only the leader can see that there is too much.
func TestALeaderShedsTheLoadOfManyClientsButRenewsTheirLeases(t *testing.T) {
	t.Parallel()
	const clients = 100
	rig.Play(t, oneShard, func(c *rig.Cluster) {
		count := int(time.Second / starve(c))
		refused := 0
		task.Each(c.Runtime, clients, clients, func(i int) {
			client := meta.NewClient(c.Runtime, c.Inspector.Stores.Network, c.Config.Cluster)
			c.Sleep(time.Duration(i) * 400 * time.Millisecond)
			if err := makeFiles(c, client, fmt.Sprint("default/", i), count); errors.Is(err, meta.ErrOverloaded) {
				refused++
				_, err := c.Meta.Do(context.Background(), 1, &catalog.Command{Kind: &catalog.Command_Renew{Renew: &catalog.Renew{Lease: &catalog.Lease{Holder: uint64(i + 1)}}}})
				c.Must(err)
			} else {
				c.Must(err)
			}
		})
		c.Check(refused > clients/3 && refused < clients*2/3, "%d entries of a second each were refused, of %d in 40 s", refused, clients)
	})
}

func TestALightLoadOutwaitsAPauseOfAllDisks(t *testing.T) {
	t.Parallel()
	const pause, writes = 4 * time.Second, 8
	rig.Play(t, oneShard, func(c *rig.Cluster) {
		c.Must(c.Append("default/first", []byte{1}))
		end := c.Runtime.Elapsed() + pause
		forEachNode(allMetas, func(name string) { slowDown(c, name, pause) })
		c.Runtime.AfterFunc(time.Second, func() { forEachNode(allMetas, func(name string) { slowDown(c, name, time.Millisecond) }) })
		task.Each(c.Runtime, writes, writes, func(i int) {
			c.Sleep(time.Duration(i) * pause / writes)
			c.Must(c.Meta.Commit(context.Background(), 1, puts(c, fmt.Sprint("default/", i), 1)...).Err)
			c.Check(c.Runtime.Elapsed() >= end, "write %d met no pause", i)
		})
	})
}

func TestALeaderThatDiesDuringALongEntryIsGivenUpAsSoonAsAnyOther(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneShard, func(c *rig.Cluster) {
		count := int(20 * time.Second / starve(c))
		making := task.Start(c.Runtime, func() (any, error) { return nil, makeFiles(c, c.Meta, "default/long", count) })
		c.Sleep(5 * time.Second)
		c.Processes[c.Meta.Roster().NodeByID(c.Meta.Roster().Groups[1].Replicas[0]).Name].Pause()
		c.WriteCost = 0
		began := c.Runtime.Elapsed()
		_, _ = making.Result()
		c.Check(c.Runtime.Elapsed()-began < 2*time.Second, "it took %v", c.Runtime.Elapsed()-began)
		c.Stat("default/long/0")
	})
}

func TestListingsTakeTurnsAndDelayNothingElse(t *testing.T) {
	t.Parallel()
	const shards, scanTime = 64, 100 * time.Millisecond
	rig.Play(t, rig.Shape{Shards: shards}, func(c *rig.Cluster) {
		c.Scatter("default/long", 1000)
		scanning, most := 0, 0
		c.BeforeListing = func(rt task.Runtime) {
			scanning++
			most = max(most, scanning)
			task.Sleep(context.Background(), rt, scanTime)
			scanning--
		}
		task.Each(c.Runtime, 21, 21, func(i int) {
			if i > 0 {
				_, _, err := c.Files.Browse(context.Background(), files.Listing{Bucket: "default", Limit: files.MaxListed})
				c.Check(err == nil || errors.Is(err, files.ErrOverloaded), "%v", err)
				return
			}
			c.Sleep(scanTime * 3 / 2)
			began := c.Runtime.Elapsed()
			c.Must(c.Append("default/long", []byte{1}))
			c.Check(len(c.Read("default/long")) == 1001, "the long file is not whole")
			c.Check(scanning > 0 && c.Runtime.Elapsed()-began < scanTime/2, "an append and a read took %v", c.Runtime.Elapsed()-began)
		})
		c.Check(most < shards/2, "%d listings were answered at once", most)
	})
}

// The pause makes the leader miss a probe. It is the only replica, and so stays the leader.
func TestARequestThatComesAgainIsNotDoneAgain(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const takes, count = 12 * time.Second, 1000
		c.Must(c.Append("default/first", []byte{1}))
		c.WriteCost = takes / count / 2 // A file has two records.
		c.Runtime.Go(func() {
			c.Sleep(5 * time.Second)
			c.Processes["meta-1"].Pause()
			c.Sleep(2 * time.Second)
			c.Processes["meta-1"].Resume()
		})
		c.Overhear = func(_ string, request, response rpc.Message) {
			if r, ok := request.(*meta.ProposeRequest); ok && r.Commands >= count {
				status := response.(*meta.Response).Status
				c.Check(status == meta.Status_STATUS_ANSWERED, "it was taken for a new request, and got %v", status)
			}
		}
		reply := c.Meta.Commit(context.Background(), 1, puts(c, "default/long", count)...)
		c.Check(reply.Err == nil && reply.Uncertain, "uncertain: %v, error: %v", reply.Uncertain, reply.Err)
	})
}

func TestBatchesThatArriveTogetherMakeEntriesOfBoundedLength(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		var longest uint32
		c.Overhear = func(_ string, request, _ rpc.Message) {
			if r, ok := request.(*meta.ProposeRequest); ok {
				longest = max(longest, r.Commands)
			}
		}
		appends := slices.Repeat([]files.Append{{Name: "default/log", Data: []byte{1}}}, 1000)
		task.Each(c.Runtime, 20, 20, func(int) {
			results, err := c.Files.AppendBatch(context.Background(), strings.NewReader(""), 0, func([]byte) ([]files.Append, error) { return appends, nil })
			c.Must(err)
			for i, result := range results {
				c.Check(result.Err == nil && result.Info.Offset == results[0].Info.Offset+int64(i), "append %d: %v", i, result)
			}
		})
		c.Check(longest <= 4000, "an entry had %d commands", longest)
	})
}
