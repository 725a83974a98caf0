package files

import (
	"context"
	"errors"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// FindByID returns a file under the first of its keys with a prefix, or else under the first that the request's key may read in that bucket.
// A file without such a key is not found, exactly like one that does not exist.
func (s *Service) FindByID(ctx context.Context, bucket, prefix string, file uint64) (Listed, error) {
	listed, _, err := s.findByID(ctx, bucket, prefix, file)
	return listed, err
}

func (s *Service) findByID(ctx context.Context, bucket, prefix string, file uint64) (_ Listed, origin uint64, _ error) {
	if err := s.checkListing(ctx, Listing{Bucket: bucket, Prefix: prefix, Limit: 1}); err != nil {
		return Listed{}, 0, err
	}
	if shard := entry.ShardOf(file); shard == 0 || int(shard) > s.meta.Shards() {
		return Listed{}, 0, ErrNotFound
	}
	v, err := s.finder.find(ctx, &catalog.FileQuery{Target: &catalog.Target{Pointer: &catalog.Pointer{File: file}}, Detail: true}, s.finder.ask)
	if err != nil {
		return Listed{}, 0, err
	}
	v.close()
	key, info := keyring.From(ctx), v.first.Result.Info
	for _, start := range []string{bucket + "/" + prefix, bucket + "/"} {
		if link := catalog.FirstLink(v.first.Entry, func(l *entry.Link) bool {
			return strings.HasPrefix(l.Name, start) && key.Reach(l.Name) == nil && (!l.Guest || !key.Scoped())
		}); link != nil {
			return Listed{Key: link.Name[len(bucket)+1:], Size: info.Size, Info: info}, link.Origin, nil
		}
	}
	return Listed{}, 0, ErrNotFound
}

// SnapshotByID is Snapshot of what FindByID finds, however often that is renamed meanwhile.
func (s *Service) SnapshotByID(ctx context.Context, bucket, prefix string, file uint64, period Period) (_ *Snapshot, key string, _ error) {
	ask := func(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (*catalog.Answer, error) {
		fileQuery.ConfinedTo = confinement(ctx, bucket+"/")
		return s.finder.ask(ctx, shard, fileQuery)
	}
	for tried := uint64(0); ; {
		listed, origin, err := s.findByID(ctx, bucket, prefix, file)
		if err != nil {
			return nil, "", err
		}
		snapshot, err := s.snapshot(ctx, &catalog.Target{Pointer: &catalog.Pointer{File: file}, Origin: origin}, period, ask)
		if !errors.Is(err, ErrNotFound) && !errors.Is(err, errOtherBucket) || origin == tried {
			return snapshot, listed.Key, err
		}
		tried = origin // That link has ended, but the file may have another.
	}
}
