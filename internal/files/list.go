package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/task"
)

// MaxListed bounds one page of a listing.
const MaxListed = 10_000

// Listed is one file of a listing.
type Listed struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
}

// List returns up to limit files whose keys have a prefix and come after a key,
// in order, and the key to go on after if there are more.
func (s *Service) List(ctx context.Context, bucket, prefix, after string, limit int) (listed []Listed, next string, err error) {
	if limit < 1 || len(prefix) > MaxKeyBytes || len(after) > MaxKeyBytes {
		return nil, "", fmt.Errorf("%w: limit is at least 1, and prefix and after have at most %d bytes", ErrInvalid, MaxKeyBytes)
	}
	if err := s.checkBucket(ctx, bucket); err != nil {
		return nil, "", err
	}
	limit, bucket = min(limit, MaxListed), bucket+"/"
	listed = []Listed{}
	for cursor := bucket + after; cursor != "" && len(listed) <= limit; {
		var names []*catalog.Listed
		wanted := limit + 1 - len(listed)
		if names, cursor, err = s.mergeShards(ctx, bucket+prefix, cursor, wanted); err != nil {
			return nil, "", err
		}
		if len(names) > wanted {
			names, cursor = names[:wanted], names[wanted-1].Name
		}
		if names, err = s.resolve(ctx, names); err != nil {
			return nil, "", err
		}
		for _, name := range names {
			listed = append(listed, Listed{name.Name[len(bucket):], name.Size})
		}
	}
	if len(listed) > limit {
		return listed[:limit], listed[limit-1].Key, nil
	}
	return listed, "", nil
}

// mergeShards asks each shard for its likely share of the next names. It returns
// those up to the point that all shards have reached, and that point unless it is the end.
func (s *Service) mergeShards(ctx context.Context, prefix, after string, wanted int) (names []*catalog.Listed, reached string, err error) {
	list := &catalog.List{Prefix: prefix, After: after, Limit: int32(min(2*wanted/s.meta.Shards()+8, wanted))}
	answers := make([]*catalog.Answer, s.meta.Shards())
	if err := s.meta.EachShard(func(shard uint32) (err error) {
		answers[shard-1], err = s.meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_List{List: list}})
		return err
	}); err != nil {
		return nil, "", err
	}
	for _, answer := range answers {
		names = append(names, answer.Listed...)
		if answer.More && (reached == "" || answer.LastName < reached) {
			reached = answer.LastName
		}
	}
	names = slices.DeleteFunc(names, func(l *catalog.Listed) bool { return reached != "" && l.Name > reached })
	slices.SortFunc(names, func(a, b *catalog.Listed) int { return cmp.Compare(a.Name, b.Name) })
	return names, reached, nil
}

// resolve looks up the names that their own shard could not vouch for.
func (s *Service) resolve(ctx context.Context, names []*catalog.Listed) ([]*catalog.Listed, error) {
	resolved := func(l *catalog.Listed) bool { return !l.Unresolved }
	open := slices.DeleteFunc(slices.Clone(names), resolved)
	errs := make([]error, len(open))
	ctx = keyring.Without(ctx) // A link to a file of another bucket is listed like any name.
	task.Each(s.rt, len(open), 64, func(i int) {
		if info, err := s.Stat(ctx, open[i].Name); err == nil {
			open[i].Size, open[i].Unresolved = info.Size, false
		} else if !errors.Is(err, ErrNotFound) {
			errs[i] = err
		}
	})
	return slices.DeleteFunc(names, func(l *catalog.Listed) bool { return l.Unresolved }), cmp.Or(errs...)
}
