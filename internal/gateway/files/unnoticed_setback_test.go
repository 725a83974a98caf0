package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

func TestAnAbandonedRequestUndoesNothingAfterAShortSetback(t *testing.T) {
	knownbug.Open(t, "set-back-clocks-admit-late-requests")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "old")
		c.Sleep(20 * time.Second)
		c.Processes["meta-1"].SetSkew(-400 * time.Millisecond)
		abandoned := departingNow(c)
		c.Sleep(200 * time.Millisecond)
		c.Meta.NoteTime(1, c.Processes["meta-1"].Now().UnixNano(), c.Runtime.Elapsed()) // As another gateway may have.
		putText(c, name, "newer")
		err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer", "a late put got %v", err)
	})
}

// The gateway has not heard the shard through a long pause. It dates an append as it wakes, and a copy of that is held up.
func TestNoAppendOutlivesItsReceiptAfterASetback(t *testing.T) {
	knownbug.Open(t, "set-back-clocks-admit-late-requests")
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		putText(c, "default/log", "old")
		c.Processes["meta-1"].SetSkew(-20 * time.Minute)
		c.Freeze(20 * time.Minute)
		term := c.Meta.NewTerm(ctx, "key")
		times := term.Times(1)
		send := func() *catalog.Result {
			result, err := c.Meta.Do(ctx, 1, &catalog.Command{Kind: &catalog.Command_Change{Change: &catalog.Change{
				Verb: catalog.Verb_VERB_APPEND, Target: &catalog.Target{Name: "default/log"}, Key: make([]byte, catalog.KeyBytes),
				Deadline: times.Deadline, BeganAt: times.BeganAt, AwaitedAt: times.AwaitedAt, HeardAt: times.HeardAt, Age: times.Age,
			}}})
			c.Must(err)
			return result
		}
		first := send()
		c.Check(first.Outcome == catalog.Outcome_OUTCOME_DONE, "the append got %v", first)
		c.Sleep(18 * time.Minute)
		again := send()
		c.Check(meta.IsLate(again.Outcome) || again.Info.EqualVT(first.Info), "it was made twice: %v, and then %v", first, again)
	})
}
