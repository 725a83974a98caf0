package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// FollowEnd is why following a file ended.
type FollowEnd string

// The reasons.
const (
	Changed FollowEnd = "changed"
	Deleted FollowEnd = "deleted"
	Expired FollowEnd = "expired"
)

// followerTimeout bounds how long a follower waits for an overload to pass.
const followerTimeout = 10 * time.Minute

var errLeftBehind = fmt.Errorf("%w: it went before its follower had all of it", ErrNotFound)

// Follow writes a file's bytes from an offset on, and then each append as it
// commits. It calls begin once the file is found. It stays with the file through
// renames, and ends when the name is deleted or bytes already there may have changed.
// It fails if the file is gone and had more bytes than it has written.
func (s *Service) Follow(ctx context.Context, name string, from int64, begin func(*catalog.Info) error, w io.Writer) (FollowEnd, error) {
	return s.FollowFrom(ctx, name, Range{from, entry.MaxSize}, func(info *catalog.Info, _ int64) error { return begin(info) }, w)
}

// FollowFrom is Follow from the start of a part that has no end. It tells begin that offset.
func (s *Service) FollowFrom(ctx context.Context, name string, part Selection, begin func(*catalog.Info, int64) error, w io.Writer) (FollowEnd, error) {
	place, err := s.follows.Acquire(ctx, flowKeyOf(ctx), 1)
	if err != nil {
		return "", err
	}
	defer place.Release()
	r, err := s.Open(ctx, name, part)
	if err != nil {
		return "", err
	}
	if err := begin(r.Info, r.Range.From); err != nil {
		r.Close()
		return "", err
	}
	f := &follower{router: s.router, watcher: s.watcher, client: w, confinedTo: confinement(ctx, name)}
	f.target = &catalog.Target{Pointer: &catalog.Pointer{File: r.Info.File}, Origin: r.version.first.Origin}
	defer s.watcher.leave(f)
	var end FollowEnd
	for err = f.write(r); err == nil && end == ""; {
		end, err = f.goOn(ctx)
	}
	return end, err
}

// follower is one client's place in a file.
type follower struct {
	*router
	watcher    *watcher
	client     io.Writer
	target     *catalog.Target
	confinedTo string
	// from is the next byte to write, and seen the last version that it has read by itself.
	from int64
	seen *catalog.Info
	feed *feed
}

// goOn takes one step, which ends within seconds unless it is a write.
func (f *follower) goOn(ctx context.Context) (FollowEnd, error) {
	if err := cmp.Or(ctx.Err(), keyring.From(ctx).Check(ctx)); err != nil {
		return "", err
	}
	f.watcher.enter(f)
	s := f.watcher.nextStep(f)
	switch {
	case s.piece != nil:
		defer f.watcher.release(s.piece)
		return "", f.writePiece(ctx, s.piece)
	case s.after != nil:
		if r, err := f.watcher.lead(ctx, f, s); r != nil {
			return "", f.write(r)
		} else if err != nil {
			return "", err
		}
	}
	if s.round != nil && (!f.rt.Wait(ctx, s.round.done, task.Forever) || !s.round.failed) {
		return "", nil
	}
	return f.readAlone(ctx)
}

// write uses a reader up.
func (f *follower) write(r *Reader) error {
	defer r.Close()
	f.from, f.seen = r.Range.To, r.Info
	_, err := r.WriteTo(f.client)
	return err
}

func (f *follower) writePiece(ctx context.Context, p *piece) error {
	for window := range slices.Chunk(p.data[f.from-p.From:], ownWindowBytes) {
		if err := keyring.From(ctx).Check(ctx); err != nil {
			return err
		}
		sender.From(ctx).Progress()
		if _, err := f.client.Write(window); err != nil {
			return err
		}
	}
	f.from = p.To
	return nil
}

// isGone counts a file that has moved to another bucket as deleted, as far as this key can see.
func isGone(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, errOtherBucket) }

// readAlone writes the rest of the file as it is now, or says why there is none.
func (f *follower) readAlone(ctx context.Context) (FollowEnd, error) {
	switch r, err := f.openRest(ctx); {
	case err == nil && r.Info.RewriteVersion != f.seen.RewriteVersion:
		r.Close()
		return Changed, nil
	case err == nil:
		return "", f.write(r)
	case !isGone(err):
		return "", err
	}
	answer, err := f.meta.Ask(ctx, entry.ShardOf(f.seen.File), (&catalog.FileQuery{Target: f.target, ConfinedTo: f.confinedTo}).Query())
	switch ending := answer.GetEnding(); {
	case err != nil:
		return "", err
	case ending.GetSuccessor() != 0:
		f.target.Origin = ending.Successor
		return "", nil
	case ending != nil && ending.RewriteVersion != f.seen.RewriteVersion:
		return Changed, nil
	case ending == nil || ending.Size > f.from:
		return "", errLeftBehind
	case ending.Expired:
		return Expired, nil
	default:
		return Deleted, nil
	}
}

// openRest waits for an overload to pass. One large append makes all of a file's
// followers want memory at once, and it is too late to tell them to come back.
func (f *follower) openRest(ctx context.Context) (*Reader, error) {
	ask := func(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (*catalog.Answer, error) {
		fileQuery.ConfinedTo = f.confinedTo
		return f.watcher.fetcher.finder.ask(ctx, shard, fileQuery)
	}
	backoff := task.Backoff{First: 10 * time.Millisecond, Longest: time.Second}
	for deadline := f.rt.Elapsed() + followerTimeout; ; {
		r, err := f.watcher.fetcher.open(ctx, f.target, Range{f.from, entry.MaxSize}, ask)
		if !errors.Is(err, ErrOverloaded) || f.rt.Elapsed() > deadline || !backoff.Sleep(ctx, f.rt) {
			return r, err
		}
	}
}
