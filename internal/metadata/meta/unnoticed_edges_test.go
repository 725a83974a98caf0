package meta_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// writeIntoAForgottenSlab has a gateway open a slab, and puts back only the machine of that slab's home, unnoticed.
// It appends to a file of another shard a pause before, while that machine is starting, and after. It returns the file's name.
func writeIntoAForgottenSlab(c *rig.Cluster, pause time.Duration) (name string) {
	c.Must(c.Repacker.Pause(context.Background()))
	c.Sleep(20 * time.Second)
	backups := map[string]machines{}
	for _, node := range allMetas {
		backups[node] = backUpMachines(c, []string{node})
	}
	var home uint32
	c.Overhear = func(_ string, _, response rpc.Message) {
		if answer, ok := response.(*meta.Response); ok && home == 0 && len(answer.Results) > 0 && answer.Results[0].Slab != nil {
			home = entry.ShardOf(answer.Results[0].Slab.Id)
		}
	}
	forgetfulStores(c)
	for shard := uint32(1); shard <= 3; shard++ { // Or the slab might be opened in several.
		c.Must(c.Write(catalog.Verb_VERB_PUT, c.NameIn(shard), 0, nil))
	}
	c.Must(c.Append("default/first", []byte("opens the slab")))
	known := c.Meta.Roster()
	node := known.NodeByID(known.Groups[home].Replicas[0]).Name
	name = c.NameIn(home%3 + 1)
	c.Must(c.Append(name, []byte("before ")))
	c.Sleep(pause)
	restartMachines(c, []string{node}, backups[node])
	c.Carry = nil
	c.Must(c.Append(name, []byte("during ")))
	c.Until("the shard's start", time.Minute, func() bool { return c.Write(catalog.Verb_VERB_PUT, c.NameIn(home), 0, nil) == nil })
	c.Must(c.Append(name, []byte("after")))
	return name
}

func wantAllChunks(c *rig.Cluster, name string) {
	found, err := c.Inspector.Fsck(context.Background())
	c.Check(err == nil && found.MissingChunks == 0, "fsck finds %+v: %v", found, err)
	c.Check(string(c.Read(name)) == "before during after", "the file is damaged")
}

var oneShardEach = rig.Shape{Metas: 3, Shards: 3}

func TestAShardThatGoesBackUnnoticedCostsNoOtherShardItsBytes(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneShardEach, func(c *rig.Cluster) {
		c.CutPower("repacker-1") // Its rescue would hide a record that has not returned.
		name := writeIntoAForgottenSlab(c, 0)
		slabs := c.Copies("store-1")
		c.Sleep(time.Minute)
		wantAllChunks(c, name)
		c.Start("repacker-1")
		c.Must(c.Repacker.Resume(context.Background()))
		c.Sleep(15 * time.Minute)
		wantAllChunks(c, name)
		// The newest folder may yet be put back, and need that slab.
		c.Check(len(slabs) > 0 && slices.Contains(c.Copies("store-1"), slabs[0]), "the store had %v, and has %v", slabs, c.Copies("store-1"))
	})
}

// The writer has left the slab in the lost part. It is the same if the writer dies before it has.
func TestAForgottenSlabThatNoWriterHasOpenCostsNoOtherShardItsBytes(t *testing.T) {
	t.Parallel()
	rig.Play(t, oneShardEach, func(c *rig.Cluster) {
		name := writeIntoAForgottenSlab(c, 11*time.Second)
		c.Sleep(time.Minute)
		wantAllChunks(c, name)
	})
}

// The lost part has a start of its own, which no store has heard of.
func TestEveryNodeFollowsTheRosterAfterAnUnnoticedRollbackWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * time.Hour
	for _, skews := range [][2]time.Duration{{month, 0}, {0, -month}} {
		t.Run(fmt.Sprint(skews), func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				change := func(command *roster.Command) {
					c.Until("a change of the roster", 20*time.Second, func() bool {
						_, err := c.Meta.ChangeRoster(context.Background(), command)
						return err == nil
					})
				}
				change(&roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: &roster.Key{Id: "key"}}}})
				backup, before := quietBackup(c), c.Meta.Roster().Version
				stores := backUp(c, allStores)
				restartMachines(c, allMetas, backup)
				skewMetas(c, skews[0])
				c.Until("the start", time.Minute, func() bool { return c.Meta.Roster().Version > before+1<<20 })
				c.Sleep(5 * time.Second)
				lost := &catalog.Command{Kind: &catalog.Command_AdoptRules{AdoptRules: c.Meta.Roster().RuleSet}}

				forEachNode(allMetas, c.CutPower)
				restart(c, allStores, stores)
				restartMachines(c, allMetas, backup)
				skewMetas(c, skews[1])
				change(&roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "key"}})
				for _, n := range c.Meta.Roster().Nodes {
					c.Until(n.Name+" to follow", 10*time.Second, func() bool { return len(c.Assembled(n.Name).Meta.Roster().Keys) == 0 })
				}
				c.Until("health", time.Minute, c.Healthy)

				// A gateway hands its rules to a shard that seems to lack them, and may have done so before it followed.
				_, err := c.Meta.Do(context.Background(), 1, lost)
				c.Must(err)
				c.Until("the shard to follow", 20*time.Second, func() bool {
					answer, err := c.Meta.Ask(context.Background(), 1, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
					return err == nil && answer.PendingGc.RulesRevision == c.Meta.Roster().RuleSet.Revision
				})
			})
		})
	}
}

func TestNoKindOfChangeGetsTheVersionOfALostOne(t *testing.T) {
	t.Parallel()
	rig.Play(t, replicated, func(c *rig.Cluster) {
		link := func(verb catalog.Verb, from, to string) {
			_, err := c.Files.Change(context.Background(), &files.Request{Verb: verb, Name: from, Destination: to})
			c.Must(err)
		}
		changes := map[string]func(name string){
			"default/append": func(name string) { c.Must(c.Append(name, []byte("more"))) },
			"default/put":    func(name string) { c.Must(c.Write(catalog.Verb_VERB_PUT, name, 0, nil)) },
			"default/link":   func(name string) { link(catalog.Verb_VERB_LINK, name, name+"2") },
			"default/rename": func(name string) { link(catalog.Verb_VERB_RENAME, name+"1", name+"2") },
		}
		names, lost := slices.Sorted(maps.Keys(changes)), map[string]uint64{}
		changeAll := func() {
			for _, name := range names {
				changes[name](name)
				version := c.Stat(name).Version
				c.Check(version > lost[name], "%s has version %d, and had %d", name, version, lost[name])
				lost[name] = version
			}
		}
		for _, name := range names {
			c.Must(c.Append(name, []byte("old")))
			link(catalog.Verb_VERB_LINK, name, name+"1")
		}
		unnoticed(c, quietBackup(c), changeAll)
		c.Until("health", time.Minute, c.Healthy)
		changeAll()

		c.Must(c.Append("default/append", []byte("more")))
		c.Check(c.Stat("default/append").Version == lost["default/append"]+1, "the version has skipped again")
		c.Must(c.Append("default/new", []byte("new")))
		c.Check(c.Stat("default/new").Version == 1, "a new file does not begin with version 1")
	})
}

func TestAVersionIsNotIssuedAgainAfterAnUnnoticedRollback(t *testing.T) {
	t.Parallel()
	rig.Play(t, rig.Shape{Metas: 3, Replicas: 3}, func(c *rig.Cluster) {
		c.Must(c.Append("default/log", []byte("old")))
		var lost *catalog.Info
		unnoticed(c, quietBackup(c), func() {
			c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/log", 0, []byte("one")))
			lost = c.Stat("default/log")
		})
		c.Until("health", time.Minute, c.Healthy)
		c.Must(c.Write(catalog.Verb_VERB_OVERWRITE, "default/log", 0, []byte("two")))
		now := c.Stat("default/log")
		c.Check(now.Version != lost.Version && now.RewriteVersion != lost.RewriteVersion, "two contents have version %d", now.Version)
	})
}
