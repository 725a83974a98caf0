package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

const yieldingName = "default/name"

func inBothPlacements(t *testing.T, script func(c *rig.Cluster)) {
	for where, put := range map[string]func(*rig.Cluster, string, string){"at home": putText, "elsewhere": putTextElsewhere} {
		t.Run(where, func(t *testing.T) {
			rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
				put(c, yieldingName, "first")
				script(c)
			})
		})
	}
}

func expireInAMinute(c *rig.Cluster, conditions *catalog.Conditions) {
	c.Must(changeIn(context.Background(), c, &files.Request{
		Verb: catalog.Verb_VERB_SET_EXPIRY, Name: yieldingName, Expiry: &entry.Expiry{Ttl: int64(time.Minute)}, Conditions: conditions,
	}))
}

func putOf(text, key string) *files.Request {
	return textRequest(catalog.Verb_VERB_PUT, yieldingName, text, key)
}

func checkDropped(ctx context.Context, c *rig.Cluster, put *files.Request) {
	err := changeIn(ctx, c, put)
	c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, yieldingName) == "first", "the late put got %v", err)
}

func TestTheRepeatOfAnAbandonedPutTakesNoExpiryOfTheOldContent(t *testing.T) {
	inBothPlacements(t, func(c *rig.Cluster) {
		abandoned := c.Abandoned()
		expireInAMinute(c, nil)
		checkDropped(abandoned, c, putOf("precious", "key"))
		c.Must(changeIn(context.Background(), c, putOf("precious", "key")))
		c.Sleep(2 * time.Minute)
		c.Check(textOf(c, yieldingName) == "precious", "the file has %q", textOf(c, yieldingName))
	})
}

func TestConditionsKeepAPutFromYielding(t *testing.T) {
	exists := &catalog.Conditions{Match: []string{"*"}}
	t.Run("of the put", func(t *testing.T) {
		inBothPlacements(t, func(c *rig.Cluster) {
			abandoned, put := c.Abandoned(), putOf("late", "")
			expireInAMinute(c, nil)
			put.Conditions = exists
			checkDropped(abandoned, c, put)
		})
	})
	t.Run("of the expiry", func(t *testing.T) {
		inBothPlacements(t, func(c *rig.Cluster) {
			abandoned := c.Abandoned()
			expireInAMinute(c, exists)
			checkDropped(abandoned, c, putOf("late", ""))
		})
	})
	t.Run("of the tier", func(t *testing.T) {
		inBothPlacements(t, func(c *rig.Cluster) {
			abandoned, s3 := c.Abandoned(), putOf("late", "")
			c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: yieldingName, Tier: entry.Tier_TIER_COLD, Conditions: exists}))
			s3.Attributes = &entry.Attributes{}
			checkDropped(abandoned, c, s3)
			c.Must(changeIn(abandoned, c, putOf("native", "key"))) // It leaves the tier alone.
		})
	})
}

func TestAPutWithoutKeyOrConditionsYieldsWhereverItsFileLies(t *testing.T) {
	inBothPlacements(t, func(c *rig.Cluster) {
		abandoned, put := c.Abandoned(), putOf("late", "")
		expireInAMinute(c, &catalog.Conditions{})
		put.Conditions = &catalog.Conditions{}
		c.Must(changeIn(abandoned, c, put))
		c.Check(textOf(c, yieldingName) == "late", "the file has %q", textOf(c, yieldingName))
		c.Sleep(2 * time.Minute)
		c.Check(textOf(c, yieldingName) == "", "the later expiry was undone")
	})
}

func TestAPutYieldsToNoExpiryThatMayHaveComeFirst(t *testing.T) {
	inBothPlacements(t, func(c *rig.Cluster) {
		presumed := sender.From(c.Abandoned()) // As after a pause.
		expireInAMinute(c, nil)
		checkDropped(redate(c.Abandoned(), func(ages *sender.Ages) { ages.Most, ages.InTurn = presumed.Ages().Most, presumed.Ages().Most }), c, putOf("late", ""))
	})
}

// pipelineAcrossAnExpiry has a client leave between the turns of two puts that both came before a change of the expiry.
func pipelineAcrossAnExpiry(t *testing.T, expiry *entry.Expiry) {
	inBothPlacements(t, func(c *rig.Cluster) {
		awaited, abandoned := c.Awaited(), c.Abandoned()
		expireInAMinute(c, nil)
		head, tail := putOf("head", ""), putOf("tail", "")
		head.Expiry, tail.Expiry = expiry, expiry
		c.Must(changeIn(awaited, c, head))
		err := changeIn(abandoned, c, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: yieldingName})
		c.Check(errors.Is(err, meta.ErrSuperseded), "a late deletion got %v", err)
		c.Must(changeIn(abandoned, c, tail))
		c.Check(textOf(c, yieldingName) == "tail", "the file has %q", textOf(c, yieldingName))
	})
}

func TestAPipelineKeepsItsTailAcrossAnExpiry(t *testing.T) { pipelineAcrossAnExpiry(t, nil) }

func TestAPipelineOfExpiringPutsKeepsItsTailAcrossAnExpiry(t *testing.T) {
	pipelineAcrossAnExpiry(t, &entry.Expiry{Ttl: int64(time.Hour)})
}

func TestAnAbandonedPutThatChangesTheLifetimeIsDroppedForAReplacedExpiry(t *testing.T) {
	hour := &entry.Expiry{Ttl: int64(time.Hour), Anchor: entry.Anchor_ANCHOR_MODIFIED}
	for story, expiries := range map[string][2]*entry.Expiry{
		"shorter":           {hour, {Ttl: int64(time.Minute), Anchor: entry.Anchor_ANCHOR_MODIFIED}},
		"no longer sliding": {hour, {Ttl: int64(2 * time.Hour), Anchor: entry.Anchor_ANCHOR_CREATED}},
		"made to expire":    {nil, hour},
		"made permanent":    {hour, nil},
	} {
		t.Run(story, func(t *testing.T) {
			inBothPlacements(t, func(c *rig.Cluster) {
				awaited, abandoned := c.Awaited(), c.Abandoned()
				expireInAMinute(c, nil)
				head, tail := putOf("first", ""), putOf("tail", "")
				head.Expiry, tail.Expiry = expiries[0], expiries[1]
				c.Must(changeIn(awaited, c, head))
				checkDropped(abandoned, c, tail)
			})
		})
	}
}
