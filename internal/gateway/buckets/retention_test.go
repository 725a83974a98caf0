package buckets_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

var retaining = []*entry.Rule{{Bucket: "default", Retention: int64(time.Hour)}}

func TestAShardThatMissedARetentionAndItsRemovalKeepsItsFiles(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		name := c.NameIn(2)
		c.Must(errors.Join(c.Buckets.SetRules(t.Context(), plainly, lasting(time.Minute)), c.Append(name, []byte("x"))))
		c.CutPower("meta-3")
		c.Must(expect(c.Buckets.SetRules(t.Context(), plainly, append(lasting(time.Minute), retaining...)), files.ErrUncertain))
		c.Must(expect(c.Buckets.SetRules(t.Context(), withExisting, lasting(time.Second)), files.ErrUncertain))
		c.Sleep(2 * time.Minute)
		c.Start("meta-3")
		c.Must(lookUp(t, c, name))
		c.Must(expect(c.Write(catalog.Verb_VERB_PUT, name, 0, []byte("y")), files.ErrRetained))
	})
}

func TestARenameBringsARetentionToTheShardOfItsVictim(t *testing.T) {
	rig.Play(t, apart, func(c *rig.Cluster) {
		source, victim := c.NameIn(1), c.NameIn(2)
		c.Must(errors.Join(c.Append(source, []byte("forged")), c.Append(victim, []byte("x"))))
		rules := &entry.RuleSet{Rules: []*entry.Rule{{Bucket: "default", Prefix: victim[len("default/"):], Retention: int64(time.Hour)}}}
		_, err := c.Meta.ChangeRoster(t.Context(), &roster.Command{Kind: &roster.Command_PutBucket{PutBucket: &roster.PutBucket{Bucket: "default", Rules: rules}}, FilesFollow: true})
		c.Must(err) // No gateway announces it.
		_, err = c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: victim})
		c.Must(expect(err, files.ErrRetained))
	})
}

func TestARetentionCountsForTheVictimOfARenameUntilThatIsDecided(t *testing.T) {
	for _, covered := range []bool{true, false} {
		rig.Play(t, apart, func(c *rig.Cluster) {
			source, victim := c.NameIn(1), c.NameIn(2)
			c.Must(errors.Join(c.Append(source, []byte("new")), c.Append(victim, []byte("old"))))
			rule, want, refusal := &entry.Rule{Prefix: "elsewhere/", Retention: int64(time.Hour)}, "new", error(nil)
			if covered {
				rule.Prefix, want, refusal = victim[len("default/"):], "old", files.ErrRetained
			}
			c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
				if rig.Proposes(message, func(command *catalog.Command) bool { return command.GetDecide() != nil }) {
					c.Carry = nil
					c.Must(c.Buckets.SetRules(t.Context(), plainly, []*entry.Rule{rule}))
				}
				return nil
			}
			_, err := c.Files.Change(t.Context(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: source, Destination: victim})
			c.Check(c.Carry == nil && errors.Is(err, refusal) && string(c.Read(victim)) == want, "the rename ends with %v, and leaves %q", err, c.Read(victim))
		})
	}
}
