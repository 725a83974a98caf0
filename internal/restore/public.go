package restore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
)

// No run makes a private file public. It closes prefixes before it writes files, and opens them only
// afterwards, if it has itself placed every file that they would show.

var errPublic = errors.New("it is private in the source, and its bucket here would show it to anyone; close that prefix, or let --overwrite give the whole bucket the source's settings")

type prefixes []string

// publicPrefixes returns none for a document that cannot be read. The cluster refuses that.
func publicPrefixes(document json.RawMessage) prefixes {
	var settings client.BucketSettings
	_ = json.Unmarshal(document, &settings)
	return settings.PublicPrefixes
}

func (p prefixes) cover(key string) bool {
	return slices.ContainsFunc(p, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (p prefixes) within(others prefixes) prefixes {
	return slices.DeleteFunc(slices.Clone(p), func(prefix string) bool { return !others.cover(prefix) })
}

// Public has the public prefixes of some buckets.
type Public map[string]prefixes

// PublicIn takes the buckets' documents.
func PublicIn[Document ~[]byte](documents map[string]Document) Public {
	public := Public{}
	for bucket, document := range documents {
		public[bucket] = publicPrefixes(json.RawMessage(document))
	}
	return public
}

// Shows reports whether a name lies under a public prefix.
func (p Public) Shows(name string) bool {
	bucket, key, _ := strings.Cut(name, "/")
	return p[bucket].cover(key)
}

// Hiding returns a bucket's document without the public prefixes of a key.
func Hiding(document []byte, key string) []byte {
	left := slices.DeleteFunc(publicPrefixes(document), func(prefix string) bool { return strings.HasPrefix(key, prefix) })
	if len(left) == 0 {
		return withSetting(document, "public_prefixes", nil)
	}
	return withSetting(document, "public_prefixes", left)
}

// withoutOpenings leaves public only what is so in both documents.
func withoutOpenings(document, current json.RawMessage) json.RawMessage {
	wanted, open := publicPrefixes(document), publicPrefixes(current)
	both := wanted.within(open)
	if len(both) == len(wanted) {
		return document
	}
	if both = append(both, slices.DeleteFunc(open.within(wanted), both.cover)...); len(both) == 0 {
		return withSetting(document, "public_prefixes", nil)
	}
	return withSetting(document, "public_prefixes", both)
}

func blocksPublicAccess(document json.RawMessage) bool {
	var settings client.BucketSettings
	return json.Unmarshal(document, &settings) == nil && settings.PublicAccessBlock.IsOn()
}

// withBlockOf keeps a run from lifting a bucket's block on public access, which may be newer than the source.
func withBlockOf(current, document json.RawMessage) json.RawMessage {
	var fields map[string]json.RawMessage
	if !blocksPublicAccess(current) || blocksPublicAccess(document) || json.Unmarshal(current, &fields) != nil {
		return document
	}
	return withSetting(withSetting(document, blockSetting, fields[blockSetting]), "public_prefixes", nil)
}

// PublicThroughout returns the later of two documents, with only that public which has been so ever since the earlier.
func PublicThroughout(before, after client.BucketReading) json.RawMessage {
	if after.Document == nil { // The bucket has been deleted.
		return nil
	}
	var unbroken prefixes
	for i, prefix := range publicPrefixes(after.Document) {
		if i >= len(after.PublicSince) || after.PublicSince[i] == 0 || slices.Contains(before.PublicSince, after.PublicSince[i]) {
			unbroken = append(unbroken, prefix)
		}
	}
	return withoutOpenings(withoutOpenings(after.Document, withSetting(after.Document, "public_prefixes", unbroken)), before.Document)
}

// Exposes is the [Policy.Exposes] for these buckets.
func (b Buckets) Exposes(name string) error {
	bucket, key, _ := strings.Cut(name, "/")
	if made := b[bucket]; made != nil && made.public.cover(key) && !made.publicInSource.cover(key) {
		return errPublic
	}
	return nil
}

// Reconsider is for a source that is running. What that has closed during the run is private from then on. No files may be under way.
func (b Buckets) Reconsider(ctx context.Context, source *client.Client, before map[string]client.BucketReading) error {
	for name, made := range b {
		if len(made.publicInSource) == 0 {
			continue
		}
		now, err := source.ReadBucket(ctx, name)
		if err != nil && !errors.Is(err, client.ErrNoSuchBucket) {
			return err
		}
		made.publicInSource = made.publicInSource.within(publicPrefixes(PublicThroughout(before[name], now)))
	}
	return nil
}

// Note must hear of every file's outcome, one at a time.
func (b Buckets) Note(o Outcome) {
	if o.Result == Failed {
		b.NoteStale(o.Name)
	}
	bucket, key, _ := strings.Cut(o.Name, "/")
	if made := b[bucket]; made != nil && (o.Result == Restored || o.Result == Present) && made.wouldOpen(key) {
		made.placed[key] = true
	}
}

func (b *bucket) wouldOpen(key string) bool {
	return b.Result == Restored && b.publicInSource.cover(key) && !b.public.cover(key)
}

// open returns a refusal if the prefixes must stay closed.
func (b *bucket) open(ctx context.Context, c *client.Client) (refusal, _ error) {
	if !slices.ContainsFunc(b.publicInSource, b.wouldOpen) {
		return nil, nil
	}
	if current, err := c.BucketDocument(ctx, b.Name); err != nil {
		return nil, err
	} else if blocksPublicAccess(current) {
		return fmt.Errorf(`%q stayed private, as the bucket blocks public access here. To open it, run "quarry bucket settings %s --block-public-access=false", and then this again`,
			b.publicInSource, b.Name), nil
	}
	for _, prefix := range slices.DeleteFunc(slices.Clone(b.publicInSource), b.public.cover) {
		for file, err := range c.List(ctx, b.Name, prefix) {
			if err != nil {
				return nil, err
			} else if b.wouldOpen(file.Key) && !b.placed[file.Key] {
				return fmt.Errorf("%q was not made public, as anyone could then read %q, which is not the source's. Delete or move such files, and run this again", prefix, file.Key), nil
			}
		}
	}
	return nil, c.ChangeBucketSettings(ctx, b.Name, client.BucketSettings{PublicPrefixes: b.publicInSource})
}
