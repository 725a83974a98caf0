package files_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestAnOpenConnectionDoesNotVouchForARequestThatHasStalled(t *testing.T) {
	const name, other = yieldingName, "default/other"
	for verb, request := range map[string]files.Request{
		"put":         {Verb: catalog.Verb_VERB_PUT, Name: name, Length: 4},
		"overwrite":   {Verb: catalog.Verb_VERB_OVERWRITE, Name: name, Length: 4},
		"delete":      {Verb: catalog.Verb_VERB_DELETE, Name: name},
		"truncate":    {Verb: catalog.Verb_VERB_TRUNCATE, Name: name},
		"expiry":      {Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}},
		"tier":        {Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD},
		"link":        {Verb: catalog.Verb_VERB_LINK, Name: name, Destination: "default/link"},
		"rename away": {Verb: catalog.Verb_VERB_RENAME, Name: name, Destination: other},
		"rename onto": {Verb: catalog.Verb_VERB_RENAME, Name: other, Destination: name},
	} {
		t.Run(verb, func(t *testing.T) {
			inBothPlacements(t, func(c *rig.Cluster) {
				send := func(ctx context.Context) error {
					attempt := request
					attempt.IdempotencyKey, attempt.Body = "k", textRequest(0, "", "late"[:request.Length], "").Body
					return changeIn(ctx, c, &attempt)
				}
				putText(c, other, "other")
				old := c.BehindAProxy()
				c.Sleep(2 * time.Second)
				putText(c, name, "newer")
				version, err := c.Stat(name).Version, send(old)
				c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "newer" && c.Stat(name).Version == version, "the old request got %v", err)
				c.Must(send(c.BehindAProxy()))
			})
		})
	}
}

// Each of their many steps is slow, and none stalls.
func TestASlowLinkDoesNotMakeAWaitingWriterOfABusyFileLate(t *testing.T) {
	playBusyLog(t, 300*time.Millisecond, func(c *rig.Cluster) {
		defer appendMeanwhile(c, busyLog)()
		c.Must(changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, busyLog, "new", "")))
		c.Must(changeIn(c.BehindAProxy(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: busyLog, Destination: "default/taken"}))
	})
}

// The body takes twenty seconds, of which the request stands still for the last five.
func TestAnUploadThatHasStalledPassesOnlyWhatCameWhileItWasBeingSent(t *testing.T) {
	for rivalAt, want := range map[int]string{5: "slow", 17: "newer"} {
		rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
			ctx, request := redate(c.BehindAProxy(), func(ages *sender.Ages) { ages.Last = 0 }), putOf("slow", "")
			request.Body = &trickle{from: request.Body, before: func() {
				for second := range 20 {
					if second == rivalAt {
						c.Runtime.Go(func() { putText(c, yieldingName, "newer") })
					}
					for range 2 {
						if c.Sleep(time.Second / 2); second < 15 {
							sender.From(ctx).Progress()
						}
					}
				}
			}}
			err := changeIn(ctx, c, request)
			c.Check(textOf(c, yieldingName) == want && (err == nil) == (want == "slow"), "beside a put after %d s it got %v", rivalAt, err)
		})
	}
}

// copyBesideAPut makes a copy on a connection that stays open. None of its steps takes as long as a stall does.
func copyBesideAPut(c *rig.Cluster, to string) error {
	putText(c, "default/source", "copy")
	ctx := c.BehindAProxy()
	source, err := c.Files.Open(ctx, "default/source", files.Whole)
	c.Must(err)
	defer source.Close()
	var content strings.Builder
	_, err = source.WriteTo(&content)
	c.Must(err)

	c.Sleep(sender.LongestStep / 2)
	putText(c, yieldingName, "newer")
	put := putOf(content.String(), "")
	put.Name = to
	return changeIn(ctx, c, put)
}

func TestACopyBehindAProxyUndoesNoLaterWrite(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		err := copyBesideAPut(c, yieldingName)
		c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, yieldingName) == "newer", "the copy got %v", err)
	})
}

// A client that waits looks the same as that proxy. It can copy to a new name instead, and rename that.
func TestACopyToANewNameAndARenameOutlastALaterWrite(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 1}, func(c *rig.Cluster) {
		c.Must(copyBesideAPut(c, "default/new"))
		c.Must(changeIn(c.BehindAProxy(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: "default/new", Destination: yieldingName}))
		c.Check(textOf(c, yieldingName) == "copy", "the file has %q", textOf(c, yieldingName))
	})
}

func TestTheWaitForASilentRootGroupDoesNotMakeARenameLate(t *testing.T) {
	rig.Play(t, rig.Shape{Metas: 3, Shards: 2}, func(c *rig.Cluster) {
		c.AddGateway("gateway-2")
		putText(c, busyLog, "old")
		defer appendMeanwhile(c, busyLog)()
		c.Sleep(time.Second)
		root := c.Processes["meta-1"]
		root.Pause()
		defer root.Resume()
		c.Must(changeIn(c.BehindAProxy(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: busyLog, Destination: "default/rotated"}))
	})
}

func TestLostRacesDoNotMakeADistantPutLate(t *testing.T) {
	playPublisher(t, 300*time.Millisecond, 2*catalog.LongestSteadying, func(c *rig.Cluster) {
		for _, key := range []string{"a", "b", "c"} {
			putText(c, "default/other", "so that the gateway has a slab open")
			c.Must(changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, published, "put", key)))
		}
	})
}

func TestLostRacesDoNotMakeADistantWriterLate(t *testing.T) {
	playPublisher(t, 300*time.Millisecond, 2*catalog.LongestSteadying, func(c *rig.Cluster) {
		for _, key := range []string{"a", "b", "c"} {
			putText(c, "default/other", "so that the gateway has a slab open")
			c.Must(changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, published, "put", key)))
			c.Must(changeIn(c.BehindAProxy(), c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: published, Destination: "default/" + key}))
			_, err := c.Files.RenameTo(c.BehindAProxy(), &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: published, Destination: "default/moved", IdempotencyKey: "rename " + key})
			c.Must(err)
		}
	})
}

// The one that gives way pauses for seconds, in which a proxy's client may have left. Only its repeat shows that it is still wanted.
func TestOfRenamesThatGiveWayToEachOtherOneNeedsARepeatAtMost(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 4}, func(c *rig.Cluster) {
		names := []string{c.NameIn(1), c.NameIn(2)}
		putText(c, names[0], "one")
		putText(c, names[1], "other")
		c.AddGateway("gateway-2")
		defer appendMeanwhile(c, names[0])()
		defer appendMeanwhile(c, names[1])()
		c.CommitDelay = 600 * time.Millisecond
		repeats := 0
		task.Each(c.Runtime, 2, 2, func(i int) {
			rename := func() error {
				return changeIn(c.BehindAProxy(), c, &files.Request{Verb: catalog.Verb_VERB_RENAME, Name: names[i], Destination: names[1-i]})
			}
			if err := rename(); err != nil {
				repeats++
				c.Check(errors.Is(err, meta.ErrSuperseded) && repeats == 1, "refusal %d: %v", repeats, err)
				c.Must(rename())
			}
		})
		c.CommitDelay = 0
	})
}

func TestOpeningASlabDoesNotMakeADistantWriterLate(t *testing.T) {
	playPublisher(t, 300*time.Millisecond, 2*catalog.LongestSteadying, func(c *rig.Cluster) {
		c.Must(changeIn(c.BehindAProxy(), c, textRequest(catalog.Verb_VERB_PUT, published, "put", "key")))
	})
}
