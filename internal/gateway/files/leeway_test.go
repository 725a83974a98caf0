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

// perhapsOlder is a sender whose request may have come earlier than it seems to.
type perhapsOlder struct {
	sender.Sender
	by time.Duration
}

func (s perhapsOlder) Ages() (first, last time.Duration) {
	first, last = s.Sender.Ages()
	return first + s.by, last
}

func (s perhapsOlder) Leeway() time.Duration { return s.by }

func TestAWriteOfUncertainAgeIsNotUndoneByAnEarlierOne(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "first")
		c.Sleep(time.Minute)
		older := c.Abandoned()
		newer := sender.With(context.Background(), perhapsOlder{sender.From(c.Abandoned()), 5 * time.Second})
		c.Must(changeIn(newer, c, textRequest(catalog.Verb_VERB_PUT, name, "newer", "")))
		err := changeIn(older, c, textRequest(catalog.Verb_VERB_PUT, name, "older", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "the older put got %v, and the file is %q", err, textOf(c, name))
	})
}

func TestARepeatOfUncertainAgeHasTheShortestTerm(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		c.Sleep(3 * time.Minute)
		ctx := sender.With(context.Background(), perhapsOlder{sender.From(c.Abandoned()), catalog.KeyedTerm})
		err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, "default/name", "again", "key"))
		c.Check(errors.Is(err, meta.ErrTooLate), "it got %v", err)
	})
}

// following is a sender whose request came some time earlier than it is dated, and has to follow another of its gateway.
type following struct {
	sender.Sender
	by time.Duration
}

func (s following) HeadLeeway() time.Duration { return s.by }

func (s following) LeastAge() time.Duration { return s.HeadAge() }

func TestARequestThatFollowsAnotherUndoesNothingOfAnotherGateway(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const here, there = "default/here", "default/there"
		c.AddGateway("gateway-2")
		c.Sleep(time.Minute)
		putText(c, here, "first")
		throughSecond(c, textRequest(catalog.Verb_VERB_PUT, there, "newer", ""))
		ctx := sender.With(context.Background(), following{sender.From(c.Abandoned()), 5 * time.Second})
		c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, here, "second", "")))
		err := changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, there, "older", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, there) == "newer", "the older put got %v, and the file is %q", err, textOf(c, there))

		ctx = sender.With(context.Background(), following{sender.From(c.Awaited()), time.Minute})
		c.Must(changeIn(ctx, c, textRequest(catalog.Verb_VERB_PUT, there, "awaited", "")))
	})
}
