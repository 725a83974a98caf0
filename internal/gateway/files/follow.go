package files

import (
	"context"
	"errors"
	"io"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// FollowEnd is why following a file ended.
type FollowEnd string

// The reasons.
const (
	Changed FollowEnd = "changed"
	Deleted FollowEnd = "deleted"
	Expired FollowEnd = "expired"
)

// Follow writes a file's bytes from an offset on, and then each append as it
// commits. It calls begin once the file is found. It stays with the file through
// renames, and ends when the name is deleted or bytes already there may have changed.
func (s *Service) Follow(ctx context.Context, name string, from int64, begin func(*catalog.Info) error, w io.Writer) (FollowEnd, error) {
	place, err := s.follows.Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return "", err
	}
	defer place.Release()
	r, err := s.Open(ctx, name, Range{from, entry.MaxSize})
	if err != nil {
		return "", err
	}
	last := r.Info
	target := &catalog.Target{Pointer: &catalog.Pointer{File: last.File}, Origin: r.version.first.Origin}
	if err := begin(last); err != nil {
		r.Close()
		return "", err
	}
	for {
		_, err := r.WriteTo(w)
		r.Close()
		if err != nil {
			return "", err
		}
		r, err = s.watcher.openNext(ctx, target, Range{r.Range.To, entry.MaxSize}, watchID{last.File, target.Origin, last.Version, confinement(ctx, name)})
		switch {
		case errors.Is(err, ErrNotFound):
			return s.whyGone(ctx, last), nil
		case errors.Is(err, errOtherBucket):
			return Deleted, nil // As far as this key can see.
		case err != nil:
			return "", err
		case r.Info.RewriteVersion != last.RewriteVersion:
			r.Close()
			return Changed, nil
		}
		last = r.Info
	}
}

// whyGone goes by the shard's clock, as the gateway's own may be wrong.
func (s *Service) whyGone(ctx context.Context, last *catalog.Info) FollowEnd {
	answer, _ := s.meta.Ask(ctx, entry.ShardOf(last.File), catalog.SummaryQuery())
	if last.ExpiresAt != 0 && last.ExpiresAt <= answer.GetSummary().GetNow() {
		return Expired
	}
	return Deleted
}
