package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/restore"
)

var errLostIndex = fmt.Errorf("an index that says where some of its bytes lie is %w", ErrDamaged)

// Point is all files as one round of a backup left them. It must be closed.
type Point struct {
	// Finished names the point. Each file is of some moment between Began and then.
	Finished, Began time.Time
	// Damage has the indexes that are lost. Files that changed in those may be older here, or missing, or back from deletion.
	Damage []error
	// Unread are the files of which the cluster had lost bytes. The point has their last good versions, if any.
	Unread []string

	id      id
	archive *Archive
	state   *state
	// shared has the [nameKey] of each name that several files have.
	shared *scratch.Set
}

// Close frees what the point has in the temporary folder.
func (p *Point) Close() { p.state.close() }

// Err reports a failure of the temporary folder, after which a selection may lack files. No such one is restored.
func (p *Point) Err() error { return p.state.space.Err() }

// Points returns when each kept point was finished, oldest first.
func (a *Archive) Points(ctx context.Context) (finished []time.Time, _ error) {
	_, points, err := a.readPoints(ctx)
	for _, point := range points {
		finished = append(finished, point.finished)
	}
	return finished, err
}

// Point reads the last point that was finished by a time, so it has no later change. The zero time means the newest.
func (a *Archive) Point(ctx context.Context, at time.Time) (*Point, error) {
	for {
		h, points, err := a.readPoints(ctx)
		if err != nil {
			return nil, err
		}
		if len(points) == 0 {
			return nil, a.errNoPoints()
		}
		oldest := points[0].finished
		if points = slices.DeleteFunc(points, func(p datedPoint) bool { return !at.IsZero() && p.finished.After(at) }); len(points) == 0 {
			return nil, fmt.Errorf("%s has %w from before %s", a, ErrNoPoint, oldest.Format(time.RFC3339Nano))
		}
		last := points[len(points)-1]
		s, err := a.readState(ctx, h, last.id)
		if err != nil {
			return nil, err
		}
		if len(s.damage) > 0 {
			mark, err := a.readMark(ctx)
			if err == nil && mark != h.prunedBefore { // That was no damage, but a prune.
				s.close()
				continue
			} else if err == nil && s.Cluster == "" {
				err = fmt.Errorf("no index can be read, so the key may be wrong or missing: %w", s.damage[0])
			}
			if err != nil {
				s.close()
				return nil, err
			}
		}
		p := &Point{Finished: last.finished, id: last.id, Began: s.Began, Damage: s.damage, Unread: s.Unread, archive: a, state: s, shared: s.newSet()}
		for name, files := range s.claimants("") {
			if len(files) > 1 {
				p.shared.Add(name)
			}
		}
		return p, nil
	}
}

// Selection is the part of a point that has names with some prefix.
type Selection struct {
	// Cluster is the id of the one that was backed up.
	Cluster string
	// Buckets has the rules and settings of those that are selected, or have a file that is.
	Buckets map[string]json.RawMessage
	Bytes   int64
	// SlidRules is what [restore.SlideRules] has changed in Buckets.
	SlidRules []string

	point  *Point
	wanted func(name string) bool
	// mendBy has the point's rules if its files are to be mended.
	mendBy *entry.RuleSet
	// intoOwn says that the target is the cluster that was backed up.
	intoOwn bool
}

type selected struct {
	id uint64
	*file
	names, guestNames []string
	// holes are left out of its bytes, which are those of toRead.
	holes  []client.ByteRange
	toRead []extent
}

// Select takes BUCKET/ or BUCKET/PREFIX, or "" for everything.
func (p *Point) Select(prefix string) *Selection {
	return p.SelectNames(func(name string) bool { return strings.HasPrefix(name, prefix) })
}

// SelectNames takes the names that are wanted. A bucket without such a name is taken if "BUCKET/" is wanted.
func (p *Point) SelectNames(wanted func(name string) bool) *Selection {
	s := &Selection{Cluster: p.state.Cluster, Buckets: map[string]json.RawMessage{}, point: p, wanted: wanted}
	for bucket, document := range p.state.Buckets {
		if wanted(bucket + "/") {
			s.Buckets[bucket] = json.RawMessage(document)
		}
	}
	for f := range s.files() {
		for _, name := range slices.Concat(f.names, f.guestNames) {
			if bucket := entry.BucketOf(name); s.Buckets[bucket] == nil {
				if s.Buckets[bucket] = json.RawMessage(p.state.Buckets[bucket]); s.Buckets[bucket] == nil {
					s.Buckets[bucket] = json.RawMessage(`{"rules": []}`) // It was deleted before the round ended.
				}
			}
		}
		s.Bytes += f.Size
		for _, hole := range p.state.whole(f.file).longHoles() {
			s.Bytes -= hole.Length
		}
	}
	return s
}

// files yields them with their names, in the order in which they were packed.
func (s *Selection) files() iter.Seq[selected] {
	return func(yield func(selected) bool) {
		p := s.point
		for key, file := range p.state.files.All() {
			f := selected{id: fileIn(key), file: file}
			if f.Description == nil {
				continue
			}
			lost := func(name string) bool { return p.shared.Has(nameKey(name)) && p.state.owner(name) != f.id }
			f.names, f.guestNames = slices.DeleteFunc(slices.Clone(f.Description.Names), lost), slices.DeleteFunc(slices.Clone(f.Description.GuestNames), lost)
			if len(f.names)+len(f.guestNames) == 0 && len(f.file.names()) > 0 { // It may have been renamed, and not replaced.
				f.names = []string{fmt.Sprintf("%s.~%d~", f.file.names()[0], f.id)}
			}
			outside := func(name string) bool { return !s.wanted(name) }
			if f.names, f.guestNames = slices.DeleteFunc(f.names, outside), slices.DeleteFunc(f.guestNames, outside); len(f.names)+len(f.guestNames) > 0 && !yield(f) {
				return
			}
		}
	}
}

// readable is files with where their bytes lie. It holds each back until no window of it can grow.
func (s *Selection) readable() iter.Seq[selected] {
	return func(yield func(selected) bool) {
		const piecesOfAFile = 32 // That is about its memory.
		g := gathering{windowBytes: windowBytes}
		var held []selected
		var heldPieces int
		release := func() bool {
			all := held
			held, heldPieces = nil, 0
			return s.point.Err() == nil && !slices.ContainsFunc(all, func(f selected) bool { return !yield(f) })
		}
		for f := range s.files() {
			f.file = s.point.state.whole(f.file)
			if f.holes, f.toRead = f.longHoles(), f.needed(); f.holes != nil {
				f.toRead = slices.DeleteFunc(slices.Clone(f.toRead), func(x extent) bool { return x.block == nil })
			}
			growing := g.last
			if f.toRead = g.gather(f.toRead); g.last != growing && !release() {
				return
			}
			if held, heldPieces = append(held, f), heldPieces+piecesOfAFile+len(f.extents); heldPieces > 2*windowParts {
				g.last = nil
			}
			if g.last == nil && !release() {
				return
			}
		}
		release()
	}
}

// hasTwinAt is for [restore.File.HasTwinAt]. It also counts the names that are not selected.
func (s *Selection) hasTwinAt(f selected, names []string) (bool, error) {
	return slices.ContainsFunc(names, func(name string) bool {
		id := s.point.state.owner(name)
		other := s.point.state.file(id)
		return other != nil && id != f.id && other.Size == f.Size && other.Modified.Equal(f.Modified)
	}), s.point.Err()
}

// Restore writes the files to a target. Damage costs the files that it hits, while a store that cannot be reached ends the run.
// Many goroutines tell progress of the bytes that they are done with.
func (s *Selection) Restore(ctx context.Context, target restore.Target, progress func(bytes int64), report func(restore.Outcome)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	blocks := newBlockCache(func(b *block) ([]byte, error) {
		plain, err := s.point.archive.readBlock(ctx, b)
		if errors.Is(err, ErrDamaged) {
			err = s.point.unlessPruned(ctx, err)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			cancel(err)
		}
		return plain, err
	})
	err := restore.Run(ctx, target, func(yield func(restore.File, error) bool) {
		for f := range s.readable() {
			file := restore.File{Description: s.describe(f.file), Size: f.Size, Holes: f.holes, Open: func(context.Context) io.Reader {
				return counting{f.open(blocks), progress}
			}}
			file.RuleSlides = s.point.state.Protocol < protocol.SlidingRules
			file.CopyOf = restore.NoteOn(s.Cluster, f.id, "backup", f.rewrite, f.Size, f.Modified.UnixNano())
			file.HasTwinAt = func(_ context.Context, names []string) (bool, error) { return s.hasTwinAt(f, names) }
			file.AsKnownTo = func(found *client.Exported) client.Description { return s.describeBeside(f, found) }
			file.Times = f.timesOf(f.Size, timeindex.Run{First: f.Description.Created.Unix(), Last: f.Modified.Unix()})
			if file.Names, file.GuestNames, file.Modified = f.names, f.guestNames, f.Modified; !yield(file, nil) {
				return
			}
		}
	}, func(outcome restore.Outcome) {
		if report(outcome); outcome.Result == restore.Taken {
			progress(outcome.Size)
		}
	})
	return cmp.Or(context.Cause(ctx), err, s.point.Err())
}

// unlessPruned returns some damage, unless a prune may have caused it.
func (p *Point) unlessPruned(ctx context.Context, damage error) error {
	if mark, err := p.archive.readMark(ctx); err == nil && mark > p.id {
		return fmt.Errorf("%s has %w of %s any more: a prune has dropped that point while it was read", p.archive, ErrNoPoint, p.Finished.Format(time.RFC3339Nano))
	}
	return damage
}

func (f *selected) open(blocks *blockCache) io.Reader {
	if f.size < f.Size {
		return failingReader{errLostIndex}
	}
	return blocks.open(f.toRead)
}

// longHoles returns none unless they are too long to be written as zeros.
func (f *file) longHoles() (holes []client.ByteRange) {
	const sparseFrom = 64 << 20
	var zeros int64
	for _, x := range f.needed() {
		if x.block == nil {
			holes = append(holes, client.ByteRange{Offset: x.offset, Length: min(x.length, f.Size-x.offset)})
			zeros += x.length
		}
	}
	if zeros < sparseFrom || f.size < f.Size {
		return nil
	}
	return holes
}

type failingReader struct{ err error }

func (r failingReader) Read([]byte) (int, error) { return 0, r.err }
