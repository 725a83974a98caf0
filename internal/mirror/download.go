package mirror

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/localtree"
)

// errReplace says that a local file cannot be brought up to date in place.
var errReplace = errors.New("the file must be replaced")

// download replaces the whole file once an attempt has lost a race.
func (r *run) download(ctx context.Context, s *step, attempt int) (Outcome, error) {
	outcome := Outcome{Result: Created, Bytes: s.there.Size}
	if s.here != nil {
		if outcome.Result = Replaced; attempt == 0 {
			if outcome, err := r.updateHere(ctx, s); !errors.Is(err, errReplace) {
				return outcome, err
			}
		}
	}
	if r.preview {
		return outcome, nil
	}
	if err := r.openFiles.Acquire(ctx, 1); err != nil {
		return outcome, err
	}
	release := sync.OnceFunc(func() { r.openFiles.Release(1) })
	defer release()
	reader, err := r.job.file(s.path).Open(ctx)
	if err != nil {
		return outcome, err
	}
	defer reader.Close()
	got, content := s.timed(reader.Info()), &summedReader{source: reader, observer: r.observer}
	content.atEnd = release // The next request need not wait for this file to be durable.
	if err := r.tree.Write(s.path, content, got.Time(), s.existing()); err != nil {
		return outcome, err
	}
	r.noteDownload(s.path, got, content.sum)
	outcome.Bytes = got.Size
	return outcome, nil
}

// existing lets a step replace or delete only the local version that it has judged.
func (s *step) existing() localtree.Existing {
	if s.here == nil {
		return localtree.Keep
	}
	return localtree.Only(*s.here)
}

// timed describes a version that was read. Only the listing has the fractions of its time.
func (s *step) timed(info client.Info) *client.Entry {
	if got := entryOf(info); versionOf(got) != versionOf(s.there) {
		return got
	}
	return s.there
}

// noteDownload notes nothing if another program has written to the file already.
func (r *run) noteDownload(name string, got *client.Entry, s sum) {
	f, err := r.root.Open(name)
	if err != nil {
		return
	}
	defer f.Close()
	here, err := statFile(f)
	if err == nil && here.Size == got.Size && got.Time().Sub(here.Modified.Time()).Abs() < coarseTick {
		r.ledger.note(name, match{here, versionOf(got), s, cleansPages(f)}) // It has just been synced.
	}
}

// updateHere adds the tail and the time to a local file that is a beginning of the one in the cluster.
func (r *run) updateHere(ctx context.Context, s *step) (outcome Outcome, err error) {
	f, err := r.openLocal(s.path)
	if err != nil {
		return outcome, errReplace
	}
	defer f.close()
	if r.isAsNoted(ctx, *s, f) {
		return Outcome{Result: Unchanged}, nil
	}
	common, err := r.compare(ctx, *s, f, f.Size)
	if err != nil {
		return outcome, err
	} else if common == nil {
		return outcome, errReplace
	}
	got := s.timed(common.info)
	outcome = Outcome{Result: Unchanged, Bytes: got.Size - f.Size}
	if outcome.Bytes > 0 {
		outcome.Result = Extended
	} else if !got.Time().Equal(f.mtime()) {
		outcome.Result = Retimed
	}
	// Its other names may lie outside the folder, or be those of a snapshot.
	if now, err := statFile(f.file); err != nil || now != f.Stamp || now.Names > 1 && outcome.Result != Unchanged {
		return outcome, errReplace
	} else if r.preview {
		return outcome, nil
	}
	switch outcome.Result {
	case Extended:
		err = r.appendHere(ctx, s, f, common)
	case Retimed:
		if r.tree.SetTime(s.path, got.Time(), localtree.Only(f.Stamp)) != nil {
			return outcome, errReplace
		}
	default:
		r.ledger.note(s.path, f.matching(versionOf(got), common.sum))
		return outcome, nil
	}
	if err == nil && outcome.Result == Extended {
		err = r.tree.SetTime(s.path, got.Time(), s.existing())
	}
	if err == nil {
		r.noteDownload(s.path, got, common.sum)
	}
	return outcome, err
}

// appendHere continues the beginning and its sum to the end of its version. If it fails, the file is a longer beginning.
func (r *run) appendHere(ctx context.Context, s *step, f *localFile, common *beginning) error {
	file, err := r.tree.OpenToAppend(s.path)
	if err != nil {
		return errReplace
	}
	defer file.Close()
	if err := r.followCopyUp(ctx, s, f, common.sum); err != nil {
		return err
	}
	reader, err := r.job.file(s.path).OpenRange(ctx, f.Size, common.info.Size-f.Size)
	if err != nil {
		return err
	}
	defer reader.Close()
	if now, err := statFile(file); err != nil || now != f.Stamp || !reader.Info().Extends(common.info) {
		return client.ErrChanged
	}
	tail := &summedReader{source: reader, observer: r.observer, sum: common.sum}
	added, err := io.Copy(file, tail)
	if err = cmp.Or(err, file.Sync()); err == nil {
		err = r.tree.ReadBack(s.path, []client.ByteRange{{Offset: f.Size, Length: added}}, common.sum, tail.sum)
	}
	common.sum = tail.sum
	if now, statErr := statFile(file); statErr == nil && now.Size == f.Size+added { // Its own write does not make the file another's.
		s.here = &now
	}
	return err
}

// followCopyUp gives a step the new stamp of a file that still has the bytes and the time that were judged.
// On overlayfs, the first open for writing copies a file to the upper layer, where it has another.
func (r *run) followCopyUp(ctx context.Context, s *step, f *localFile, judged sum) error {
	now, err := r.openLocal(s.path)
	if err != nil {
		return client.ErrChanged
	}
	defer now.close()
	if now.Stamp == f.Stamp {
		return nil
	} else if now.Size != f.Size || now.Modified != f.Modified || now.Names != f.Names {
		return client.ErrChanged
	} else if found, err := now.sumOn(ctx, sum{}, 0, now.Size); err != nil || found != judged {
		return client.ErrChanged
	}
	f.Stamp, s.here = now.Stamp, &now.Stamp
	return nil
}

type summedReader struct {
	source   io.Reader
	observer Observer
	sum      sum
	atEnd    func()
}

func (s *summedReader) Read(into []byte) (int, error) {
	n, err := s.source.Read(into)
	_, _ = s.sum.Write(into[:n])
	s.observer.Moved(int64(n))
	if err != nil && s.atEnd != nil {
		s.atEnd()
	}
	return n, err
}
