package files

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// feedPageFiles is about how many files a page of a prefix's feed has, from all shards together.
const feedPageFiles = 1500

// FeedPage is what has become of some files under a prefix. Each is as it was at some moment of the call.
type FeedPage struct {
	Files []ChangedFile
	// Next is where to go on. It is zero while the cluster has no feeds, and then nothing else is set.
	Next FeedPlace
	// More says that the feed has further changes from before the call.
	More bool
	// Partial says that files may have changed which it does not have. A listing that begins now shows those that are still there.
	Partial bool
	// Gap says, beside Partial, that it also lacks files that have lost a name.
	Gap bool
}

// ChangedFile is a file under the first of its keys with the prefix. One that is Gone has none left, and is as it was when it lost the last.
type ChangedFile struct {
	Listed
	Gone bool
	// FormerKeys are those with the prefix that it has lost, in that order.
	FormerKeys []string
	// Linked says that it has had several names at once, or may have. Otherwise renames have made each of its keys of the one before.
	Linked bool
}

// Departures returns the files that have lost a name under a prefix since a place. From the zero place it returns only the present one.
func (s *Service) Departures(ctx context.Context, bucket, prefix string, after FeedPlace) (FeedPage, error) {
	after.indexes = nil
	return s.readFeed(ctx, bucket, prefix, after)
}

// PrefixChanges is Departures, and also has the files that have changed in any other way. Its first page is Partial.
func (s *Service) PrefixChanges(ctx context.Context, bucket, prefix string, after FeedPlace) (FeedPage, error) {
	if after.indexes == nil {
		after.indexes = make([]uint64, s.meta.Shards())
	}
	return s.readFeed(ctx, bucket, prefix, after)
}

func (s *Service) readFeed(ctx context.Context, bucket, prefix string, after FeedPlace) (page FeedPage, _ error) {
	shards := s.meta.Shards()
	if err := cmp.Or(s.checkListing(ctx, Listing{Bucket: bucket, Prefix: prefix, Limit: 1}), after.check(shards)); err != nil {
		return page, err
	}
	// Names from before a key may be those of a deleted bucket of the same name. So it goes on only from places that it was given.
	key := keyring.From(ctx)
	foreign := key.Scoped() && !after.IsZero() && after.seal != key.Seal(after.history())
	if foreign {
		after.departures = nil
	}
	answers, err := s.askFeeds(ctx, bucket+"/"+prefix, after)
	if err != nil || slices.ContainsFunc(answers, func(a *catalog.Answer) bool { return a.PrefixFeed == nil }) {
		return page, err
	}
	for _, answer := range answers {
		feed := answer.PrefixFeed
		page.Next.recoveries = crc32.Update(page.Next.recoveries, crc32.IEEETable, binary.AppendUvarint(nil, feed.RecoveredFloor))
		if page.Next.departures = append(page.Next.departures, feed.NextDeparture); after.indexes != nil {
			page.Next.indexes = append(page.Next.indexes, feed.Index)
		}
		page.More, page.Partial, page.Gap = page.More || answer.More, page.Partial || feed.ChangesLost, page.Gap || feed.DeparturesLost
		page.Files = append(page.Files, changedFiles(feed, key, len(bucket)+1)...)
	}
	page.Next.seal = key.Seal(page.Next.history())
	page.Gap = page.Gap || foreign || !after.IsZero() && after.recoveries != page.Next.recoveries
	page.Partial = page.Partial || page.Gap || after.IsZero()
	return page, nil
}

func (s *Service) askFeeds(ctx context.Context, prefix string, after FeedPlace) ([]*catalog.Answer, error) {
	permit, err := s.lister.listings.Acquire(ctx, flowKeyOf(ctx), listingWeight(feedPageFiles))
	if err != nil {
		return nil, err
	}
	defer permit.Release()
	answers := make([]*catalog.Answer, s.meta.Shards())
	return answers, s.lister.eachUntilError(len(answers), func(i int) (err error) {
		query := &catalog.PrefixFeed{Prefix: prefix, Limit: int32(likelyShare(feedPageFiles, len(answers)))}
		if !after.IsZero() {
			query.FromDeparture = &after.departures[i]
		}
		if after.indexes != nil {
			query.AfterIndex = &after.indexes[i]
		}
		answers[i], err = s.meta.Ask(ctx, uint32(i+1), query.Query())
		return err
	})
}

// changedFiles makes one record of all that a shard says about a file. A key for some buckets learns nothing of another's file through a link.
func changedFiles(feed *catalog.PrefixFeedPage, key *keyring.Key, rootBytes int) (changed []ChangedFile) {
	places := map[uint64]int{}
	update := func(name string, info *catalog.Info, gone bool) *ChangedFile {
		if _, known := places[info.File]; !known {
			places[info.File], changed = len(changed), append(changed, ChangedFile{})
		}
		file := &changed[places[info.File]]
		file.Listed, file.Gone = Listed{Key: name[rootBytes:], Size: info.Size, Info: info}, gone
		return file
	}
	for _, d := range feed.Departures {
		if !d.Info.Guest || !key.Scoped() {
			file := update(d.Name, d.Info, true)
			file.FormerKeys, file.Linked = append(file.FormerKeys, file.Key), file.Linked || !d.OnlyRenamed
		}
	}
	for _, l := range feed.Present {
		if !l.Info.Guest || !key.Scoped() {
			update(l.Name, l.Info, false)
		}
	}
	slices.SortFunc(changed, func(a, b ChangedFile) int { return strings.Compare(a.Key, b.Key) })
	return changed
}
