package files

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
)

const (
	// MaxListed bounds one page of a listing.
	MaxListed = 10_000
	// queriesPerListing bounds the queries that one listing has under way, and so the answers that it holds.
	queriesPerListing = 128
	// listingTimeout bounds one page, which may have to pass any number of names whose files have expired.
	listingTimeout = time.Minute
	// mostPassed is about how many of those a page passes, if it may end early.
	mostPassed = 10_000
)

// Listing asks for the keys of a bucket that have a prefix and come after a key.
// Those that are the same up to the first delimiter after the prefix are one group.
type Listing struct {
	Bucket, Prefix, Delimiter, After string
	Limit                            int
}

// Listed is one file, upload or group of a listing.
type Listed struct {
	// Key is, of a group, what its keys begin with.
	Key  string
	Size int64
	// Info is nil for a group.
	Info *catalog.Info
	// Upload is an upload's id.
	Upload string
}

// Browse returns a page of files and groups in order, and whether there are more
// after the last one's key.
func (s *Service) Browse(ctx context.Context, l Listing) (listed []Listed, more bool, err error) {
	if err := s.checkListing(ctx, l); err != nil {
		return nil, false, err
	}
	return s.lister.list(ctx, l, l.Bucket+"/", l.Bucket+"/"+l.After)
}

// BrowsePage is Browse for a client. It returns the key after which to go on, or "" at the end. Among very many
// expired names the page ends early, and may be empty. One with a limit of 1 never does, as it asks whether there is any file.
func (s *Service) BrowsePage(ctx context.Context, l Listing) (listed []Listed, next string, err error) {
	if err := s.checkListing(ctx, l); err != nil {
		return nil, "", err
	}
	passable := mostPassed
	if l.Limit == 1 {
		passable = math.MaxInt
	}
	return s.lister.listPassing(ctx, l, l.Bucket+"/", l.Bucket+"/"+l.After, passable)
}

func (s *Service) checkListing(ctx context.Context, l Listing) error {
	if l.Limit < 1 || max(len(l.Prefix), len(l.After), len(l.Delimiter)) > MaxKeyBytes {
		return fmt.Errorf("%w: limit is at least 1, and prefix and after have at most %d bytes", ErrInvalid, MaxKeyBytes)
	}
	// A listing that was narrowed instead would look whole, and "sync --delete" would act on it.
	if err := keyring.From(ctx).Reach(l.Bucket + "/" + l.Prefix); err != nil {
		return err
	}
	return s.checkBucket(ctx, l.Bucket)
}

// lister makes listings, by scatter-gather over all shards.
type lister struct {
	*router
	finder   *finder
	listings *flow.Limit
}

// list returns a page of the names that begin with root and come after a name. Their keys leave root out.
func (ls *lister) list(ctx context.Context, l Listing, root, after string) (listed []Listed, more bool, err error) {
	listed, next, err := ls.listPassing(ctx, l, root, after, math.MaxInt)
	return listed, next != "", err
}

// listPassing ends the page with the round in which it has passed so many dead candidates.
func (ls *lister) listPassing(ctx context.Context, l Listing, root, after string, passable int) (listed []Listed, next string, err error) {
	permit, err := ls.listings.Acquire(ctx, flowKeyOf(ctx), listingWeight(l.Limit))
	if err != nil {
		return nil, "", err
	}
	defer permit.Release()
	ctx, cancel := ls.rt.WithTimeout(meta.ImpatientForRules(ctx), listingTimeout)
	defer cancel()
	limit, query := min(l.Limit, MaxListed), &catalog.List{Prefix: root + l.Prefix, Delimiter: l.Delimiter}
	confined := keyring.From(ctx).Scoped()
	ctx = keyring.Without(ctx) // A link to a file of another bucket is listed too.
	repeatedTo := ""           // No range is asked for again more than once.
	// Each round that finds dead candidates asks for more extra ones, so that a long run of them costs few rounds.
	for cursor, extra := query.Past(after), 0; len(listed) <= limit; extra = min(2*extra+8, catalog.MaxListPage) {
		wanted := limit + 1 - len(listed) + extra
		candidates, cut, err := ls.mergeShards(ctx, query, cursor, wanted, passable)
		if err != nil {
			return nil, "", err
		}
		if err := ls.confirm(ctx, candidates); err != nil {
			return nil, "", err
		}
		if endedRenames(candidates, repeatedTo) {
			if repeatedTo = candidates[len(candidates)-1].end; len(candidates) < wanted {
				repeatedTo = catalog.PastGroup(root)
			}
			continue
		}
		for _, c := range candidates {
			if confined {
				c.info = c.info.Confined()
			}
			if cursor = c.end; c.live {
				listed = append(listed, c.describe(root))
			} else {
				passable--
			}
		}
		if cut == "" && len(candidates) < wanted {
			break
		} else if cut == "" && passable <= 0 {
			cut = candidates[len(candidates)-1].name
		}
		if cut != "" && len(listed) <= limit {
			return listed, cut[len(root):], nil
		}
	}
	if len(listed) > limit {
		return listed[:limit], listed[limit-1].Key, nil
	}
	return listed, "", nil
}

// candidate is a name or a group that is listed if it proves to be live.
type candidate struct {
	name string
	// end is the place at which a listing has passed it. Candidates sort by it.
	end  string
	live bool
	info *catalog.Info
	// shards are those that have names in a group. A single name has none.
	shards []uint32
}

func (c *candidate) describe(root string) Listed {
	if c.shards != nil {
		return Listed{Key: c.name[len(root):]}
	}
	name, upload := entry.CutUploadID(c.name)
	return Listed{Key: name[len(root):], Size: c.info.Size, Info: c.info, Upload: upload}
}

// confirm checks the candidates that no shard has yet reported as live.
func (ls *lister) confirm(ctx context.Context, candidates []*candidate) error {
	open := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return c.live })
	return ls.eachUntilError(len(open), func(i int) (err error) {
		c := open[i]
		if c.shards == nil {
			c.info, err = ls.statIfLive(ctx, c.name)
			c.live = c.info != nil
		}
		for _, shard := range c.shards {
			if c.live, err = ls.hasLiveName(ctx, shard, c.name); c.live || err != nil {
				break
			}
		}
		return err
	})
}

// hasLiveName reports whether a shard has a live name that begins with a prefix.
func (ls *lister) hasLiveName(ctx context.Context, shard uint32, prefix string) (bool, error) {
	for query := (&catalog.List{Prefix: prefix, Limit: 1}); ; {
		answer, err := ls.meta.Ask(ctx, shard, query.Query())
		if err != nil {
			return false, err
		}
		for _, l := range answer.Listed {
			if l.Info != nil {
				return true, nil
			}
			if info, err := ls.statIfLive(ctx, l.Name); info != nil || err != nil {
				return info != nil, err
			}
		}
		if !answer.More {
			return false, nil
		}
		query = &catalog.List{Prefix: prefix, After: answer.LastName, Limit: min(2*query.Limit, catalog.MaxListPage)}
	}
}

// statIfLive returns nil for a name that is free.
func (ls *lister) statIfLive(ctx context.Context, name string) (*catalog.Info, error) {
	stat := ls.finder.stat
	if entry.IsTrashName(name) {
		stat = ls.finder.statTrashed
	}
	info, err := stat(ctx, name)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return info, err
}

// eachUntilError does a listing's work for 0 to count-1, and starts no more after an error.
func (ls *lister) eachUntilError(count int, work func(i int) error) error {
	var failure atomic.Pointer[error]
	task.Each(ls.rt, count, queriesPerListing, func(i int) {
		if failure.Load() != nil {
			return
		}
		if err := work(i); err != nil {
			failure.CompareAndSwap(nil, &err)
		}
	})
	switch err := failure.Load(); {
	case err == nil:
		return nil
	case errors.Is(*err, meta.ErrOverloaded):
		return ErrOverloaded
	default:
		return *err
	}
}
