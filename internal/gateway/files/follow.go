package files

import (
	"context"
	"errors"
	"fmt"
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

var errLeftBehind = fmt.Errorf("%w: it went before its follower had all of it", ErrNotFound)

// Follow writes a file's bytes from an offset on, and then each append as it
// commits. It calls begin once the file is found. It stays with the file through
// renames, and ends when the name is deleted or bytes already there may have changed.
// It fails if the file is gone and had more bytes than it has written.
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
		var end FollowEnd
		if r, end, err = s.followOn(ctx, name, target, last, r.Range.To); r == nil {
			return end, err
		}
		last = r.Info
	}
}

// followOn opens the rest of a file from an offset on, or says why there is none.
func (s *Service) followOn(ctx context.Context, name string, target *catalog.Target, last *catalog.Info, from int64) (*Reader, FollowEnd, error) {
	for confinedTo := confinement(ctx, name); ; {
		r, err := s.watcher.openNext(ctx, target, Range{from, entry.MaxSize}, watchID{last.File, target.Origin, last.Version, confinedTo})
		switch {
		case err == nil && r.Info.RewriteVersion != last.RewriteVersion:
			r.Close()
			return nil, Changed, nil
		case !errors.Is(err, ErrNotFound) && !errors.Is(err, errOtherBucket): // A file that has moved is deleted, as far as this key can see.
			return r, "", err
		}
		answer, err := s.meta.Ask(ctx, entry.ShardOf(last.File), (&catalog.FileQuery{Target: target, ConfinedTo: confinedTo}).Query())
		switch ending := answer.GetEnding(); {
		case err != nil:
			return nil, "", err
		case ending.GetSuccessor() != 0:
			target.Origin = ending.Successor
		case ending != nil && ending.RewriteVersion != last.RewriteVersion:
			return nil, Changed, nil
		case ending == nil || ending.Size > from:
			return nil, "", errLeftBehind
		case ending.Expired:
			return nil, Expired, nil
		default:
			return nil, Deleted, nil
		}
	}
}
