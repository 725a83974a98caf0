package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

// Each refusal tells the gateway the shard's new time, which must not make the requests behind it look new.
func TestAllRequestsOfASuspendedGatewayAreLate(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name = "default/name"
		unread := c.Awaited()
		putText(c, name, "new")
		c.Processes["repacker-1"].AfterFunc(pastAllReceipts, c.Processes["gateway-1"].Suspend())
		c.Sleep(20 * time.Second)
		refused := func(key string, others int) {
			err := changeIn(unread, c, textRequest(catalog.Verb_VERB_PUT, name, "old", key))
			c.Check(errors.Is(err, meta.ErrTooLate), "after %d others it got %v, and the file has %q", others, err, textOf(c, name))
		}
		for others := range 200 {
			refused("k", others)
		}
		c.Sleep(8 * time.Minute)
		refused("", 200)
	})
}

// Refusals in one entry of the log tell the same time, though the shard's clock does not stand still.
func TestOthersRefusalsDropNoLatestRequest(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		const name, busy = "default/name", "default/busy"
		overtaken := c.Abandoned()
		putText(c, busy, "newer")
		task.Each(c.Runtime, 16, 16, func(int) {
			err := changeIn(overtaken, c, textRequest(catalog.Verb_VERB_DELETE, busy, "", ""))
			c.Check(errors.Is(err, meta.ErrSuperseded), "a late deletion got %v", err)
		})
		c.Sleep(50 * time.Millisecond)
		putText(c, name, "earlier")
		c.Sleep(50 * time.Millisecond)
		latest := c.Departed()
		c.Sleep(2 * time.Second)
		c.Must(changeIn(latest, c, textRequest(catalog.Verb_VERB_PUT, name, "latest", "")))
	})
}

// Such an upload only changes the file's class or metadata, so it yields to a later change of those.
func TestAnAbandonedCopyOntoItselfInPartsUndoesNoLaterClass(t *testing.T) {
	for _, linked := range []bool{false, true} {
		rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
			const name = "default/name"
			now := context.Background()
			putText(c, name, "content")
			if linked {
				c.Must(changeIn(now, c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: name, Destination: "default/link"}))
			}
			id, err := c.Files.BeginUpload(now, name, "", &entry.Attributes{}, entry.Tier_TIER_COLD)
			c.Must(err)
			_, err = c.Files.PutPart(now, *textRequest(0, name, "content", ""), id, 1)
			c.Must(err)
			whole := &catalog.Assembly{Parts: []*catalog.ChosenPart{{Number: 1}}, CopyOf: c.Stat(name).File, Verbatim: true}
			abandoned, awaited := c.Abandoned(), c.Awaited()
			c.Must(changeIn(now, c, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_HOT}))

			_, err = c.Files.CompleteUpload(abandoned, files.Request{Name: name}, id, whole)
			c.Check(errors.Is(err, meta.ErrSuperseded) && c.Stat(name).Tier == entry.Tier_TIER_HOT, "it got %v, and the file is %v", err, c.Stat(name).Tier)
			_, err = c.Files.CompleteUpload(awaited, files.Request{Name: name}, id, whole)
			c.Check(err == nil && c.Stat(name).Tier == entry.Tier_TIER_COLD, "an awaited one got %v", err)
		})
	}
}
