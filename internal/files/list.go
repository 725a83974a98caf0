package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
	"fernhill.example/quarry/internal/task"
)

// MaxListed bounds one page of a listing.
const MaxListed = 10_000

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
	return s.list(ctx, l, l.Bucket+"/", l.Bucket+"/"+l.After)
}

func (s *Service) checkListing(ctx context.Context, l Listing) error {
	if l.Limit < 1 || max(len(l.Prefix), len(l.After), len(l.Delimiter)) > MaxKeyBytes {
		return fmt.Errorf("%w: limit is at least 1, and prefix and after have at most %d bytes", ErrInvalid, MaxKeyBytes)
	}
	return s.checkBucket(ctx, l.Bucket)
}

// list pages through the names that are a root and a key, from after a name on.
func (s *Service) list(ctx context.Context, l Listing, root, after string) (listed []Listed, more bool, err error) {
	limit, query := min(l.Limit, MaxListed), &catalog.List{Prefix: root + l.Prefix, Delimiter: l.Delimiter}
	for cursor := query.Past(after); cursor != "" && len(listed) <= limit; {
		wanted := limit + 1 - len(listed)
		names, reached, err := s.mergeShards(ctx, query, cursor, wanted)
		if err != nil {
			return nil, false, err
		}
		if names = thinGroups(query, names); len(names) > wanted {
			names, reached = names[:wanted], names[wanted-1].Name
		}
		if names, err = s.resolve(ctx, names); err != nil {
			return nil, false, err
		}
		for _, name := range thinGroups(query, names) {
			listed, cursor = append(listed, describeListed(query, name, root)), query.Past(name.Name)
		}
		if cursor = max(cursor, reached); reached == "" {
			break
		}
	}
	return listed[:min(len(listed), limit)], len(listed) > limit, nil
}

func describeListed(query *catalog.List, l *catalog.Listed, root string) Listed {
	if group := query.Group(l.Name); group != "" {
		return Listed{Key: group[len(root):]}
	}
	name, upload := entry.CutUploadID(l.Name)
	return Listed{Key: name[len(root):], Size: l.Info.Size, Info: l.Info, Upload: upload}
}

// mergeShards asks each shard for its likely share of the next names. It returns
// those up to the point that all shards have reached, and that point unless it is the end.
func (s *Service) mergeShards(ctx context.Context, query *catalog.List, after string, wanted int) (names []*catalog.Listed, reached string, err error) {
	list := query.CloneVT()
	list.After, list.Limit = []byte(after), int32(min(2*wanted/s.meta.Shards()+8, wanted))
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

// thinGroups keeps one name of each group that is known to have a live one.
func thinGroups(query *catalog.List, names []*catalog.Listed) []*catalog.Listed {
	witnesses := map[string]*catalog.Listed{}
	for _, l := range names {
		if group := query.Group(l.Name); group != "" && l.Info != nil {
			witnesses[group] = l
		}
	}
	return slices.DeleteFunc(names, func(l *catalog.Listed) bool {
		witness := witnesses[query.Group(l.Name)]
		return witness != nil && witness != l
	})
}

// resolve looks up the names that their own shard could not vouch for.
func (s *Service) resolve(ctx context.Context, names []*catalog.Listed) ([]*catalog.Listed, error) {
	open := slices.DeleteFunc(slices.Clone(names), func(l *catalog.Listed) bool { return l.Info != nil })
	errs := make([]error, len(open))
	ctx = keyring.Without(ctx) // A link to a file of another bucket is listed like any name.
	task.Each(s.rt, len(open), 64, func(i int) {
		var err error
		if open[i].Info, err = s.stat(ctx, open[i].Name); !errors.Is(err, ErrNotFound) {
			errs[i] = err
		}
	})
	return slices.DeleteFunc(names, func(l *catalog.Listed) bool { return l.Info == nil }), cmp.Or(errs...)
}
