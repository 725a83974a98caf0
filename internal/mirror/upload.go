package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// pieceBytes is how much of a tail one append takes.
const pieceBytes = 16 << 20

// fitsBatch is true of the new files that are created by an append, many to a request.
func fitsBatch(size int64) bool { return size > 0 && size <= smallBytes }

// upload looks at both sides again once an attempt has lost a race.
func (r *run) upload(ctx context.Context, s step, attempt int) (Outcome, error) {
	if s.there == nil && attempt == 0 && fitsBatch(s.here.Size) && !r.preview {
		if outcome, err := r.createInBatch(ctx, s.path); !errors.Is(err, errNotSmall) {
			return outcome, err
		}
	}
	if attempt > 0 && r.job.Existing != Keep {
		info, err := r.job.file(s.path).Stat(ctx)
		if s.there = entryOf(info); errors.Is(err, client.ErrNotFound) {
			s.there = nil
		} else if err != nil {
			return Outcome{}, err
		}
	}
	if err := r.openFiles.Acquire(ctx, 1); err != nil {
		return Outcome{}, err
	}
	defer r.openFiles.Release(1)
	f, err := r.openLocal(s.path)
	if err != nil {
		return Outcome{}, err
	}
	defer f.close()
	mayHavePart := s.there != nil && r.job.Existing == Update
	if mayHavePart && r.isAsNoted(ctx, s, f) {
		return Outcome{Result: Unchanged}, nil
	} else if err := f.pin(ctx, attempt); err != nil {
		return Outcome{}, err
	}
	if mayHavePart {
		if common, err := r.compare(ctx, s, f, s.there.Size); err != nil && !errors.Is(err, client.ErrDataLost) {
			return Outcome{}, err
		} else if common.canBecome(f) {
			return r.extendThere(ctx, s.path, f, common)
		}
	}
	return r.putWhole(ctx, s, f, attempt)
}

// canBecome reports whether a beginning, which may be nil, is all of the file in the cluster, and either needs no change or has no other name.
func (b *beginning) canBecome(f *localFile) bool {
	return b != nil && b.info.Size == b.size && (b.info.OtherNames == 0 || b.size == f.Size && b.info.Mtime.Equal(f.mtime()))
}

func (r *run) putWhole(ctx context.Context, s step, f *localFile, attempt int) (Outcome, error) {
	outcome := Outcome{Result: Created, Bytes: f.Size}
	if s.there != nil {
		outcome.Result = Replaced
	}
	if r.preview {
		return outcome, nil
	}
	if s.there == nil {
		err := r.put(ctx, s.path, f, client.IfAbsent())
		if r.job.Existing == Keep && errors.Is(err, client.ErrPreconditionFailed) {
			return Outcome{Result: Unchanged}, nil
		}
		return outcome, err
	}
	pin := copying.Pin
	if attempt > 0 {
		pin = copying.PinGrowing
	}
	old, err := pin(ctx, r.job.file(s.path), copying.ContentOf(s.there))
	if err != nil {
		return outcome, err
	} else if old.OtherNames > 0 {
		return outcome, r.putApart(ctx, s.path, f, old)
	}
	return outcome, copying.InPlace(ctx, r.job.file(s.path), old, func(conditions ...client.WriteOption) error { return r.put(ctx, s.path, f, conditions...) })
}

func (r *run) optionsFor(name string, f *localFile) []client.WriteOption {
	options := append(slices.Clip(r.job.Options), client.WithMtime(f.mtime()))
	if mediaType := r.job.TypeOf(name); mediaType != "" {
		options = append(options, client.WithContentType(mediaType))
	}
	return options
}

var errNotSmall = errors.New("the file no longer fits a batch")

func (r *run) createInBatch(ctx context.Context, name string) (Outcome, error) {
	f, data, s, err := r.readSmall(ctx, name)
	if err != nil {
		return Outcome{}, err
	}
	appended, err := r.batcher.Append(ctx, r.job.file(name), data, append(r.optionsFor(name, f), client.IfAbsent())...)
	if err == nil {
		r.observer.Moved(f.Size)
		err = r.openFiles.Acquire(ctx, 1)
	}
	if err != nil {
		return Outcome{}, err
	}
	defer r.openFiles.Release(1)
	return Outcome{Result: Created, Bytes: f.Size}, r.confirmUpload(ctx, name, f, beginning{}, appended.Info, s)
}

// readSmall keeps few files open, although thousands wait for their batches.
func (r *run) readSmall(ctx context.Context, name string) (f *localFile, data []byte, s sum, err error) {
	if err := r.openFiles.Acquire(ctx, 1); err != nil {
		return nil, nil, s, err
	}
	defer r.openFiles.Release(1)
	if f, err = r.openLocal(name); err != nil {
		return nil, nil, s, err
	}
	defer f.close()
	if err := f.pin(ctx, 0); err != nil {
		return nil, nil, s, err
	} else if !fitsBatch(f.Size) {
		return nil, nil, s, errNotSmall
	}
	data = make([]byte, f.Size)
	if err := f.readAt(data, 0); err != nil {
		return nil, nil, s, err
	}
	_, _ = s.Write(data)
	return f, data, s, f.confirm(s)
}

func (r *run) put(ctx context.Context, name string, f *localFile, conditions ...client.WriteOption) error {
	info, s, err := r.send(ctx, r.job.file(name), f, append(r.optionsFor(name, f), conditions...))
	if err == nil {
		err = r.confirmUpload(ctx, name, f, beginning{}, info, s)
	}
	return err
}

// putApart gives a name a new file, so that the old one's other names keep their content.
func (r *run) putApart(ctx context.Context, name string, f *localFile, old client.Info) error {
	return copying.ThroughDraft(ctx, r.job.Client, r.job.file(name).String(), func(draft client.File) error {
		info, s, err := r.send(ctx, draft, f, append(r.optionsFor(name, f), client.IfAbsent()))
		if err != nil {
			return err
		}
		if info, err = copying.RenameOver(ctx, draft, info, r.job.file(name), old); errors.Is(err, client.ErrNotFound) {
			return client.ErrChanged
		} else if err == nil {
			err = r.confirmUpload(ctx, name, f, beginning{}, info, s)
		}
		return err
	})
}

func (r *run) send(ctx context.Context, file client.File, f *localFile, options []client.WriteOption) (client.Info, sum, error) {
	var ended atomic.Pointer[confirmedReader] // A repeat may be answered before its body has been read.
	ended.Store(new(confirmedReader))
	info, err := file.PutFrom(ctx, f.Size, func() io.Reader { return &confirmedReader{f: f, observer: r.observer, atEnd: ended.Store} }, options...)
	reader := ended.Load()
	return info, reader.sum, cmp.Or(reader.err, err)
}

// confirmedReader holds a file's last bytes back until it has confirmed all, so that no mix of two versions is stored.
type confirmedReader struct {
	f        *localFile
	observer Observer
	offset   int64
	sum      sum
	err      error
	// atEnd is called once it has read all, or has failed.
	atEnd func(*confirmedReader)
}

func (c *confirmedReader) Read(into []byte) (int, error) {
	if c.offset == c.f.Size {
		return 0, io.EOF
	} else if c.err != nil {
		return 0, c.err
	}
	into = into[:min(int64(len(into)), c.f.Size-c.offset)]
	c.err = c.f.readAt(into, c.offset)
	if _, _ = c.sum.Write(into); c.err == nil && c.offset+int64(len(into)) == c.f.Size {
		c.err = c.f.confirm(c.sum)
	}
	if c.err != nil {
		c.atEnd(c)
		return 0, c.err
	}
	if c.offset += int64(len(into)); c.offset == c.f.Size {
		c.atEnd(c)
	}
	c.observer.Moved(int64(len(into)))
	return len(into), nil
}

// extendThere appends what follows a beginning that is all of the file in the cluster. It first takes the sums
// of one version, and then holds each piece to those. So that file is a beginning of this version at any moment.
func (r *run) extendThere(ctx context.Context, name string, f *localFile, common *beginning) (outcome Outcome, err error) {
	file, info, sums := r.job.file(name), common.info, []sum{common.sum}
	switch outcome.Bytes = f.Size - common.size; {
	case outcome.Bytes > 0:
		outcome.Result = Extended
	case info.Mtime.Equal(f.mtime()):
		outcome.Result = Unchanged
	default:
		outcome.Result = Retimed
	}
	if r.preview {
		return outcome, nil
	}
	for from := common.size; from < f.Size; from += pieceBytes {
		next, err := f.sumOn(ctx, sums[len(sums)-1], from, min(from+pieceBytes, f.Size))
		if sums = append(sums, next); err != nil {
			return outcome, err
		}
	}
	if err := f.confirm(sums[len(sums)-1]); err != nil {
		return outcome, err
	}
	if outcome.Result == Unchanged {
		r.ledger.note(name, f.matching(versionOf(entryOf(info)), common.sum))
		return outcome, nil
	}
	if outcome.Result == Retimed {
		err = copying.InPlace(ctx, file, info, func(conditions ...client.WriteOption) (err error) {
			info, err = file.SetMtime(ctx, f.mtime(), conditions...)
			return err
		})
	}
	for from := common.size; from < f.Size && err == nil; from, sums = from+pieceBytes, sums[1:] {
		info, err = r.appendPiece(ctx, file, info, f, sums[0], sums[1])
	}
	if errors.Is(err, client.ErrNotFound) {
		return outcome, client.ErrChanged
	} else if err == nil {
		err = r.confirmUpload(ctx, name, f, *common, info, sums[0])
	}
	return outcome, err
}

// appendPiece adds the next piece to a version, if it leads from one sum to the other.
func (r *run) appendPiece(ctx context.Context, file client.File, to client.Info, f *localFile, before, after sum) (client.Info, error) {
	piece, options := make([]byte, min(f.Size-to.Size, pieceBytes)), []client.WriteOption(nil)
	if err := f.readAt(piece, to.Size); err != nil {
		return to, err
	}
	if _, _ = before.Write(piece); before != after {
		return to, errRewritten
	}
	if to.Size+int64(len(piece)) == f.Size {
		options = append(options, client.WithMtime(f.mtime()))
	}
	err := copying.InPlace(ctx, file, to, func(conditions ...client.WriteOption) error {
		appended, err := file.Append(ctx, piece, append(conditions, options...)...)
		to = appended.Info
		return err
	})
	r.observer.Moved(int64(len(piece)))
	return to, err
}
