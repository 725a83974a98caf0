package files_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/rig"
)

func TestAnAbandonedRequestUndoesNoLaterAdjustment(t *testing.T) {
	const name, other = "default/name", "default/other"
	for later, adjustment := range map[string]files.Request{
		"expiry":     {Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}},
		"tier":       {Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD},
		"attributes": {Verb: catalog.Verb_VERB_SET_ATTRIBUTES, Name: name, Attributes: &entry.Attributes{}},
		"tags":       {Verb: catalog.Verb_VERB_SET_TAGS, Name: name, Attributes: &entry.Attributes{ObjectTags: &entry.ObjectTags{}}},
	} {
		for where, put := range map[string]func(*rig.Cluster, string, string){"at home": putText, "elsewhere": putTextElsewhere} {
			t.Run(later+" "+where, func(t *testing.T) {
				rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
					put(c, name, "first")
					putText(c, other, "other")
					abandoned, awaited := c.Abandoned(), c.Awaited()
					c.Must(changeIn(context.Background(), c, new(adjustment)))
					dropped := []*files.Request{
						{Verb: catalog.Verb_VERB_DELETE, Name: name},
						{Verb: catalog.Verb_VERB_RENAME, Name: name, Destination: other},
						{Verb: catalog.Verb_VERB_RENAME, Name: other, Destination: name},
					}
					if later == "attributes" || later == "tags" { // A put yields to the others.
						dropped = append(dropped, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
					}
					for _, late := range dropped {
						err := changeIn(abandoned, c, late)
						c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "first", "a late %v of %s got %v", late.Verb, late.Name, err)
					}

					// These leave the adjustment as it is.
					c.Must(changeIn(abandoned, c, textRequest(catalog.Verb_VERB_OVERWRITE, name, "F", "")))
					c.Must(changeIn(abandoned, c, &files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Name: name, Offset: 3}))
					c.Must(changeIn(abandoned, c, &files.Request{Verb: catalog.Verb_VERB_LINK, Name: name, Destination: "default/link"}))
					c.Check(textOf(c, "default/link") == "Fir", "the file has %q", textOf(c, "default/link"))
					c.Must(changeIn(awaited, c, textRequest(catalog.Verb_VERB_PUT, name, "awaited", "")))
				})
			})
		}
	}
}

func TestAnAbandonedPutBringsBackNoFileThatWasLaterMadeToExpire(t *testing.T) {
	for _, put := range []func(*rig.Cluster, string, string){putText, putTextElsewhere} {
		for _, gone := range []time.Duration{time.Millisecond, time.Minute} {
			rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
				const name, life = "default/name", 5 * time.Second
				put(c, name, "first")
				abandoned := c.Abandoned()
				c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(life)}}))
				c.Sleep(life - 2*time.Second + gone)
				err := changeIn(abandoned, c, textRequest(catalog.Verb_VERB_PUT, name, "late", ""))
				c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, name) == "", "after %v a late put got %v", gone, err)
			})
		}
	}
}

func TestAnAbandonedPutIsStoredUnderALaterExpiryOrTier(t *testing.T) {
	const name = "default/name"
	for later, adjustment := range map[string]files.Request{
		"permanent": {Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{At: entry.Never}},
		"expiry":    {Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Hour)}},
		"tier":      {Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD},
	} {
		for kind, attributes := range map[string]*entry.Attributes{"native": nil, "S3": {}} {
			t.Run(later+" "+kind, func(t *testing.T) {
				rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
					put := func(ctx context.Context, text string) error {
						r := textRequest(catalog.Verb_VERB_PUT, name, text, "")
						r.Expiry, r.Attributes = &entry.Expiry{Ttl: int64(time.Minute)}, attributes
						return changeIn(ctx, c, r)
					}
					putTextElsewhere(c, name, "first")
					older, newer, awaited, last := c.Abandoned(), c.Abandoned(), c.Awaited(), c.Abandoned()
					c.Must(changeIn(context.Background(), c, new(adjustment)))
					c.Must(put(older, "older"))
					c.Must(put(newer, "newer"))
					info, err := c.Files.Stat(context.Background(), name)
					c.Must(err)
					c.Check(textOf(c, name) == "newer" && info.Tier == adjustment.Tier, "the file has %q, and is %v", textOf(c, name), info.Tier)
					c.Sleep(2 * time.Minute)
					c.Check((textOf(c, name) == "") == (later == "tier"), "after the put's own expiry the file has %q", textOf(c, name))

					// One whose sender waits yields to nothing, and no other takes over its expiry.
					c.Must(put(awaited, "awaited"))
					err = put(last, "last")
					if later == "tier" { // The file has expired meanwhile, and its tombstone does not tell its changes apart.
						c.Check(errors.Is(err, meta.ErrSuperseded), "the last put got %v", err)
					} else {
						c.Check(err == nil && textOf(c, name) == "last", "the last put got %v", err)
					}
					c.Sleep(2 * time.Minute)
					c.Check(textOf(c, name) == "", "the awaited put did not expire")
				})
			})
		}
	}
}

func TestAnAbandonedPutTakesOverNoEarlierExpiry(t *testing.T) {
	rig.Play(t, rig.Shape{Shards: 3}, func(c *rig.Cluster) {
		const name = "default/name"
		putText(c, name, "first")
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Name: name, Expiry: &entry.Expiry{Ttl: int64(time.Minute)}}))
		abandoned := c.Abandoned()
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: name, Tier: entry.Tier_TIER_COLD}))
		r := textRequest(catalog.Verb_VERB_PUT, name, "late", "")
		r.Attributes = &entry.Attributes{}
		c.Must(changeIn(abandoned, c, r))
		c.Sleep(2 * time.Minute)
		c.Check(textOf(c, name) == "late", "the file has %q", textOf(c, name))
	})
}

func TestAnAbandonedEditErasesNoLaterTimeOfModification(t *testing.T) {
	inBothPlacements(t, func(c *rig.Cluster) {
		abandoned, awaited := c.Abandoned(), c.Awaited()
		mtime := &entry.Attributes{Fields: []*entry.Field{{Name: "x-amz-meta-mtime", Value: "1577836800"}}}
		c.Must(changeIn(context.Background(), c, &files.Request{Verb: catalog.Verb_VERB_SET_ATTRIBUTES, Name: yieldingName, Attributes: mtime}))
		for _, late := range []*files.Request{
			textRequest(catalog.Verb_VERB_OVERWRITE, yieldingName, "F", ""), {Verb: catalog.Verb_VERB_TRUNCATE, Name: yieldingName, Offset: 3},
		} {
			err := changeIn(abandoned, c, late)
			c.Check(errors.Is(err, meta.ErrSuperseded) && textOf(c, yieldingName) == "first", "a late %v got %v", late.Verb, err)
		}
		c.Must(changeIn(awaited, c, textRequest(catalog.Verb_VERB_OVERWRITE, yieldingName, "F", "")))
	})
}
