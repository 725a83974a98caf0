package restore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// Buckets is what became of each bucket. One that is Taken has kept other rules or settings.
type Buckets map[string]*bucket

type bucket struct {
	Outcome
	document json.RawMessage
	// public is what the bucket shows to anyone while the run lasts.
	public, publicInSource prefixes
	// placed has the keys of the run's files that are yet to become public.
	placed map[string]bool
	// retainedLater have yet to get their retentions, and stale is a name among them that must not be locked.
	retainedLater prefixes
	stale         string
}

// MakeBuckets gives buckets the rules and settings of their [client.Client.BucketDocument]. It needs the admin token.
// With Keep, a bucket still gets them if it has none and no files, like the bucket "default" of a new cluster.
// A longer trash stays, and a prefix that may have files stays private and gets no new retention, until [Buckets.Finish].
func MakeBuckets(ctx context.Context, c *client.Client, documents map[string]json.RawMessage, existing func(bucket string) Existing) (Buckets, error) {
	buckets, pending := Buckets{}, largestFirst(documents)
	for before := 0; len(pending) != before; { // A bucket that has shrunk may have made room for one that was refused.
		before = len(pending)
		for _, name := range pending {
			made := &bucket{Outcome: Outcome{Name: name}, document: documents[name], publicInSource: publicPrefixes(documents[name]), placed: map[string]bool{}}
			result, err := made.make(ctx, c, existing(name))
			outcome := Outcome{Result: result}
			if err != nil {
				if outcome, err = failure(ctx, err); err != nil {
					return nil, fmt.Errorf("bucket %s: %w", name, err)
				}
			}
			outcome.Name = name
			made.Outcome, buckets[name] = outcome, made
		}
		pending = slices.DeleteFunc(pending, func(name string) bool { return buckets[name].Result != Failed })
	}
	return buckets, nil
}

// largestFirst orders buckets by their rules if those need the cluster's reserve, and otherwise by their settings.
// Only small buckets may use the reserve of either, so they must come last.
func largestFirst(documents map[string]json.RawMessage) []string {
	rules, settingsBytes, allRules := map[string]int{}, map[string]int{}, 0
	for name, document := range documents {
		var fields struct{ Rules json.RawMessage }
		var list []json.RawMessage
		if json.Unmarshal(document, &fields) == nil && json.Unmarshal(fields.Rules, &list) == nil {
			rules[name], allRules = len(list), allRules+len(list)
		}
		settingsBytes[name] = len(document) - len(fields.Rules)
	}
	sizes := settingsBytes
	if allRules > entry.MaxRules {
		sizes = rules
	}
	return slices.SortedFunc(maps.Keys(documents), func(a, b string) int { return cmp.Or(cmp.Compare(sizes[b], sizes[a]), cmp.Compare(a, b)) })
}

// Sorted is in the order of the names.
func (b Buckets) Sorted() (outcomes []Outcome) {
	for _, name := range slices.Sorted(maps.Keys(b)) {
		outcomes = append(outcomes, b[name].Outcome)
	}
	return outcomes
}

// Finish comes after the files, and reports the buckets that have Failed. If a run ends before it, the next finds the settings different, and does it.
func (b Buckets) Finish(ctx context.Context, c *client.Client, report func(Outcome)) error {
	for name, made := range b {
		if made.Result != Restored {
			continue
		}
		for _, step := range []func(context.Context, *client.Client) (refusal, _ error){made.retain, made.open} {
			if refusal, err := step(ctx, c); err != nil {
				return fmt.Errorf("bucket %s: %w", name, err)
			} else if refusal != nil {
				report(Outcome{Name: name, Result: Failed, Err: refusal})
			}
		}
		if err := made.shortenTrash(ctx, c); err != nil {
			return fmt.Errorf("bucket %s: %w", name, err)
		}
	}
	return nil
}

// Refuse is the [Policy.Refuse] that keeps files out of the buckets that did not get their rules and settings.
func (b Buckets) Refuse(name string) error {
	if made := b[entry.BucketOf(name)]; made != nil && made.Result == Failed {
		return errors.New("its bucket did not get its rules and settings")
	}
	return nil
}

func (b *bucket) make(ctx context.Context, c *client.Client, existing Existing) (Result, error) {
	name, document := b.Name, b.document
	current, err := c.BucketDocument(ctx, name)
	switch b.public = publicPrefixes(current); {
	case errors.Is(err, client.ErrNoSuchBucket):
	case err != nil:
		return Failed, err
	case sameJSON(current, document), len(b.publicInSource) == 0 && sameJSON(current, withBlockOf(current, document)):
		return Present, nil
	case existing == Overwrite:
		document, b.retainedLater = withoutNewRetentions(withoutOpenings(document, current), current)
	case existing == KeepEvenIfBare || !IsBare(withSetting(withSetting(current, blockSetting, nil), documentsSetting, nil)):
		return Taken, nil
	default:
		if page, err := c.ListPage(ctx, name, "", "", 1); err != nil || len(page.Files) > 0 {
			return Taken, err
		}
	}
	document = withBlockOf(current, document)
	document, b.public = withLongerTrash(document, current), publicPrefixes(document)
	if err := c.PutBucketDocument(ctx, name, withDefaults(document, current)); err != nil {
		return Failed, err
	}
	if current, err = c.BucketDocument(ctx, name); err == nil && !sameJSON(current, document) {
		err = fmt.Errorf("it has other rules or settings than it was just given: %.1000s", []byte(current))
	}
	return Restored, err
}

// A bucket that has only these settings, which S3's tools give a new one, is as good as bare.
const blockSetting, documentsSetting = "public_access_block", "s3_documents"

// defaults are the values that take each setting back.
var defaults = map[string]string{
	"ingest_key": `""`, "public_prefixes": "[]", "cors_origins": "[]", "cors_rules": "[]",
	blockSetting: "{}", documentsSetting: "{}",
	"trash_seconds": "0", "quota_bytes": "0", ignorePipelines: "false",
}

// withDefaults spells out the settings that only the current document has, as a bucket keeps those that a request leaves out.
func withDefaults(document, current json.RawMessage) json.RawMessage {
	var wanted, present map[string]json.RawMessage
	if json.Unmarshal(document, &wanted) != nil || json.Unmarshal(current, &present) != nil || wanted == nil {
		return document
	}
	for setting, value := range defaults {
		if wanted[setting] == nil && present[setting] != nil {
			wanted[setting] = json.RawMessage(value)
		}
	}
	document, _ = json.Marshal(wanted) // They have just been decoded.
	return document
}

// withSetting removes a setting if the value is nil.
func withSetting(document json.RawMessage, setting string, value any) json.RawMessage {
	var fields map[string]json.RawMessage
	if json.Unmarshal(document, &fields) != nil || fields == nil {
		return document
	}
	if delete(fields, setting); value != nil {
		fields[setting], _ = json.Marshal(value) // It is a number, or texts.
	}
	document, _ = json.Marshal(fields) // They have just been decoded.
	return document
}

// IsBare reports whether a bucket's document has no rules, and no settings but the one that an upgrade gives to all.
func IsBare(document json.RawMessage) bool {
	return sameJSON(withSetting(document, ignorePipelines, nil), []byte(`{"rules": []}`))
}

func sameJSON(a, b []byte) bool {
	var first, second any
	return json.Unmarshal(a, &first) == nil && json.Unmarshal(b, &second) == nil && reflect.DeepEqual(first, second)
}
