package buckets_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// playEachLossOfAName has a permanent file with the names keep/a and tmp/b, and a way to take the first from it.
func playEachLossOfAName(t *testing.T, script func(c *rig.Cluster, lose func())) {
	for _, loss := range []files.Request{
		{Verb: catalog.Verb_VERB_RENAME, Name: "default/keep/a", Destination: "default/tmp/a"},
		{Verb: catalog.Verb_VERB_RENAME, Name: "default/other", Destination: "default/keep/a"},
		{Verb: catalog.Verb_VERB_DELETE, Name: "default/keep/a"},
	} {
		rig.Play(t, apart, func(c *rig.Cluster) {
			send := func(request files.Request) {
				_, err := c.Files.Change(t.Context(), &request)
				c.Must(err)
			}
			c.Must(c.Append("default/other", []byte("x")))
			c.Must(c.Append("default/keep/a", []byte("x")))
			send(files.Request{Verb: catalog.Verb_VERB_LINK, Name: "default/keep/a", Destination: "default/tmp/b"})
			c.Sleep(2 * time.Minute)
			script(c, func() { send(loss) })
		})
	}
}

func TestAFileLosesANameOnlyUnderTheNewestRules(t *testing.T) {
	playEachLossOfAName(t, func(c *rig.Cluster, lose func()) {
		c.AddGateway("far")
		rules := []*entry.Rule{{Bucket: "default", Prefix: "tmp/", Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}}
		put := &roster.PutBucket{Bucket: "default", Rules: &entry.RuleSet{Rules: rules}, Existing: []string{"tmp/"}}
		shard, stored := entry.ShardOf(c.Stat("default/tmp/b").File), make(chan struct{})
		c.Processes["far"].Go(func() { // It tells neither the shards nor the other gateway.
			_, err := c.OtherGateway("far").Meta.ChangeRoster(t.Context(), &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: put}, FilesFollow: true})
			c.Must(err)
			close(stored)
		})
		c.Runtime.Wait(t.Context(), stored, time.Minute)
		lose()
		answer, err := c.Meta.Ask(t.Context(), shard, &catalog.Query{Kind: &catalog.Query_PendingGc{PendingGc: &catalog.Page{}}})
		c.Must(err)
		c.Check(answer.PendingGc.RulesRevision > 0, "the file has lost its name before its shard took the rules")
		c.Must(lookUp(t, c, "default/tmp/b"))
	})
}

func TestAFileLosesANameWithoutTheRootGroup(t *testing.T) {
	playEachLossOfAName(t, func(c *rig.Cluster, lose func()) {
		c.CutPower("meta-1")
		lose()
	})
}

func TestAFileThatCanRememberNoMoreNamesKeepsItsOwnUntilTheRootGroupIsBack(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		name, renames := func(number int) string { return fmt.Sprintf("default/%01000d", number) }, 0
		rename := func() error {
			_, err := c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: name(renames), Destination: name(renames + 1)})
			return err
		}
		c.Must(c.Append(name(0), []byte("line")))
		c.CutPower("meta-1")
		for renames < 40 && rename() == nil {
			renames++
		}
		err := rename()
		c.Check(renames == 33 && errors.Is(err, meta.ErrUnavailable), "after %d renames: %v", renames, err)
		c.Start("meta-1")
		c.Sleep(time.Minute)
		c.Must(rename())
	})
}
