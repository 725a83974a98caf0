package copying

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// exportsAtOnce keeps a walk over all files from crowding out the cluster's users.
const exportsAtOnce = 4

// KeptInDoubt returns a name of each file that the mending may keep for longer than its rules would have (see [entry.Entry.Mend]).
// It takes a census, unless no rule has a TTL.
func KeptInDoubt(ctx context.Context, c *client.Client) (names []string, _ error) {
	rules, err := currentRules(ctx, c)
	if err != nil || !slices.ContainsFunc(rules.Rules, func(r *entry.Rule) bool { return r.Expiry.GetTtl() > 0 }) {
		return nil, err
	}
	var mu sync.Mutex
	note := func(file *client.Exported, _ io.Reader) error {
		if file.Refusal != nil && !errors.Is(file.Refusal, client.ErrNotFound) {
			return file.Refusal
		} else if mayBeKeptInDoubt(&file.Description, rules) {
			mu.Lock()
			defer mu.Unlock()
			names = append(names, file.AllNames()[0])
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exportsAtOnce + 1)
	group.Go(func() error {
		for after, more := "", true; more; more = after != "" {
			page, err := c.Census(ctx, after)
			if err != nil {
				return err
			}
			suspects := slices.DeleteFunc(page.Files, func(file client.Counted) bool { return !file.MayBeMended })
			for files := range slices.Chunk(suspects, client.MaxExported) {
				wanted := make([]client.Wanted, len(files))
				for i, file := range files {
					wanted[i].FileID, wanted[i].SkipBytes = file.FileID, true
				}
				group.Go(func() error { return c.ExportAll(ctx, wanted, note) })
			}
			after = page.Next
		}
		return nil
	})
	err = group.Wait()
	slices.Sort(names)
	return names, err
}

// mayBeKeptInDoubt cannot tell a file that the mending has made permanent from a renamed one that is older than its rule.
func mayBeKeptInDoubt(d *client.Description, rules *entry.RuleSet) bool {
	expires := func(name string) bool { return rules.DefaultExpiry(name).GetTtl() > 0 }
	madePermanent := d.Lifetime.TTL == 0 && !d.Named.IsZero()
	lostRule := d.Lifetime.LeastLife != 0 && d.Lifetime.RuledAs != "" && d.Lifetime.SlidesAs == "" // See [entry.Entry.HasLostRule].
	return d.Lifetime.Ruled && (d.RulingPresumed || madePermanent || lostRule) && slices.ContainsFunc(slices.Concat(d.Names, d.RulingNames), expires)
}

func currentRules(ctx context.Context, c *client.Client) (*entry.RuleSet, error) {
	buckets, err := c.Buckets(ctx)
	if err != nil {
		return nil, err
	}
	documents := map[string][]byte{}
	for _, bucket := range buckets {
		if document, err := c.BucketDocument(ctx, bucket); err == nil {
			documents[bucket] = document
		} else if !errors.Is(err, client.ErrNoSuchBucket) {
			return nil, err
		}
	}
	return RulesOf(documents)
}
