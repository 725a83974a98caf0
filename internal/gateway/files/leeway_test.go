package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// redated is a sender whose ages are known less exactly than the rig knows them.
type redated struct {
	sender.Sender
	change func(*sender.Ages)
}

func (s redated) Ages() sender.Ages {
	ages := s.Sender.Ages()
	s.change(&ages)
	return ages
}

func redate(ctx context.Context, change func(*sender.Ages)) context.Context {
	return sender.With(ctx, redated{sender.From(ctx), change})
}

// perhapsOlder is for a request that may have come earlier than it seems to.
func perhapsOlder(ctx context.Context, by time.Duration) context.Context {
	return redate(ctx, func(ages *sender.Ages) { ages.Most, ages.InTurn = ages.Most+by, ages.InTurn+by })
}

func TestAWriteOfUncertainAgeIsNotUndoneByAnEarlierOne(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "first")
		c.Sleep(time.Minute)
		older := c.Abandoned()
		newer := perhapsOlder(c.Abandoned(), 5*time.Second)
		c.Must(changeIn(newer, c, textRequest(catalog.Verb_VERB_PUT, name, "newer", "")))
		err := changeIn(older, c, textRequest(catalog.Verb_VERB_PUT, name, "older", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "the older put got %v, and the file is %q", err, textOf(c, name))
	})
}

func TestARepeatOfUncertainAgeHasTheShortestTerm(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		c.Sleep(3 * time.Minute)
		ctx := perhapsOlder(c.Abandoned(), catalog.KeyedTerm)
		err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, "default/name", "again", "key"))
		c.Check(errors.Is(err, meta.ErrTooLate), "it got %v", err)
	})
}

// following is for a request that came some time earlier than it is dated, and has to follow another of its gateway.
func following(ctx context.Context, by time.Duration) context.Context {
	return redate(ctx, func(ages *sender.Ages) { ages.Most += by })
}

func TestARequestThatFollowsAnotherUndoesNothingOfAnotherGateway(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const here, there = "default/here", "default/there"
		c.AddGateway("gateway-2")
		c.Sleep(time.Minute)
		putText(c, here, "first")
		throughSecond(c, textRequest(catalog.Verb_VERB_PUT, there, "newer", ""))
		ctx := following(c.Abandoned(), 5*time.Second)
		c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, here, "second", "")))
		err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, there, "older", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, there) == "newer", "the older put got %v, and the file is %q", err, textOf(c, there))

		ctx = following(c.Awaited(), time.Minute)
		c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, there, "awaited", "")))
	})
}
