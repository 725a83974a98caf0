package client

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// Up to mostStreams files that have changed lately have a stream each. One that has been idle for streamPatience gives way to a busy one.
	mostStreams, streamPatience = 256, 5 * time.Second
	// Of the others, mostCatchingUp are read at once when they have grown. Old lines and new files have readers of their own, so that neither waits behind the others.
	mostCatchingUp, mostReadingOldLines, mostStarting = 64, 8, 16
	// A file that has left the prefix keeps its position and its stream for lingerTime, as its writer may not have noticed.
	lingerTime = 10 * time.Minute
	// It takes firstLooks to find the files that are there already, as a listing can miss one that is being renamed.
	firstLooks = 2
)

// FollowPrefix yields each whole line that is appended to the files whose keys begin with a prefix, until ctx ends.
// start says where to begin in each file that is there already; if it is nil, that is at its end.
// An offset within a line stands for the start of that line. Later files are read
// from their first byte. A file is known by its id, so one that is renamed or has several names is read once.
// Each file's lines keep their order, and none is lost or repeated when a gateway fails.
//
// A last line without a newline is held back until its file is gone or rewritten. A line of over 16 MiB comes in parts.
//
// A [*FileError] says that a file is compressed, in UTF-16 or unreadable, and is left out; that it was rewritten ([ErrChanged]), and is read
// from its start again; that lost bytes hide where to begin ([ErrDataLost]), and it is read from its end;
// that it is out of reach for now ([ErrUnavailable]); or that it went before all of it may have been read ([io.ErrUnexpectedEOF]).
// With the prefix as its key, that last error says that whole files may have come and gone unseen. Any other error is the end.
func (c *Client) FollowPrefix(ctx context.Context, bucket, prefix string, start func(File, Info) (int64, error)) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		p := &prefixFollower{
			client: c, bucket: bucket, prefix: prefix, start: start,
			files: map[string]*followedFile{}, due: map[*followedFile]bool{},
			events: make(chan followEvent, 64), catchingUp: make(chan struct{}, mostCatchingUp), starting: make(chan struct{}, mostStarting),
		}
		defer p.running.Wait()
		defer cancel(nil)
		p.running.Go(func() { cancel(p.watch(ctx)) })
		for ctx.Err() == nil || len(p.events) > 0 {
			select {
			case event := <-p.events:
				if !yield(event.line, event.err) {
					return
				}
			case <-ctx.Done():
			}
		}
		yield(Line{}, context.Cause(ctx))
	}
}

type followEvent struct {
	line Line
	err  error
}

// prefixFollower has those files read that the prefix's feed names. It spends nothing on the others.
type prefixFollower struct {
	client               *Client
	bucket, prefix       string
	start                func(File, Info) (int64, error)
	events               chan followEvent
	catchingUp, starting chan struct{}
	running              sync.WaitGroup

	// The task that watches has the rest to itself. files are by their ids, and due has those that are being read, or may need to be.
	files map[string]*followedFile
	due   map[*followedFile]bool
	// departed has the files that have left the prefix, in that order.
	departed []departedFile
	// cursor is the place in the feed. It is empty while the cluster has none, and more says that the feed goes on. looks counts those that have ended, and listings those that have begun.
	cursor          string
	more            bool
	looks, listings int
}

type departedFile struct {
	*listedFile
	at time.Time
}

func (p *prefixFollower) watch(ctx context.Context) error {
	for p.looks < firstLooks {
		if err := p.look(ctx); err != nil {
			return err
		}
	}
	failed := p.readOldLines(ctx)
	for pause := feedPause; ; {
		for range len(failed) {
			p.due[<-failed] = true
		}
		p.tend(ctx)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return ctx.Err()
		}
		began := time.Now()
		if err := p.look(ctx); err != nil {
			return err
		}
		if pause = max(feedPause, min(2*time.Since(began), listPause)); p.more {
			pause = 0
		} else if p.cursor == "" {
			pause = max(listPause, min(4*time.Since(began), 20*listPause))
		}
	}
}

// note takes a word on a file. The first looks only say where the files end that are there already.
func (p *prefixFollower) note(l listedFile) {
	f := p.files[l.ID]
	if f == nil {
		if f = (&followedFile{prefix: p, read: listedFile{ID: l.ID, RewriteVersion: l.RewriteVersion}}); p.looks < firstLooks {
			if f.read.Size = l.Size; l.Size > 0 && !l.Gone {
				f.start = orAtEnd(p.start)
			}
		}
		p.files[l.ID], f.isNew = f, p.looks >= firstLooks
	} else if last := f.listed.Load(); !l.Gone && !last.Gone && last.Key == l.Key && last.Size == l.Size && last.RewriteVersion == l.RewriteVersion {
		f.seenIn = p.listings
		return
	}
	if l.Gone {
		p.departed = append(p.departed, departedFile{&l, time.Now()})
	}
	if f.listed.Swap(&l) != nil || p.looks >= firstLooks {
		p.due[f], f.mayStream = true, !l.Gone
	}
	f.seenIn = p.listings
}

func orAtEnd(start func(File, Info) (int64, error)) func(File, Info) (int64, error) {
	if start == nil {
		return func(_ File, version Info) (int64, error) { return version.Size, nil }
	}
	return start
}

func newestFirst(files iter.Seq[*followedFile]) []*followedFile {
	return slices.SortedFunc(files, func(a, b *followedFile) int {
		first, second := a.listed.Load(), b.listed.Load()
		return cmp.Or(second.Modified.Compare(first.Modified), cmp.Compare(first.ID, second.ID))
	})
}

// readOldLines has the newest files streamed, and takes up the others in the background. It hands back those that are left to do.
func (p *prefixFollower) readOldLines(ctx context.Context) <-chan *followedFile {
	files := newestFirst(maps.Values(p.files))
	for _, f := range files[:min(len(files), mostStreams)] {
		p.due[f], f.mayStream = true, !f.listed.Load().Gone
	}
	if p.start == nil || len(files) <= mostStreams {
		return nil
	}
	files = files[mostStreams:]
	waiting, failed := make(chan *followedFile, len(files)), make(chan *followedFile, len(files))
	for _, f := range files {
		waiting <- f
	}
	close(waiting)
	for range mostReadingOldLines {
		p.running.Go(func() {
			for f := range waiting {
				if ctx.Err() == nil && f.busy.CompareAndSwap(false, true) {
					f.run(ctx, ctx, func(ctx context.Context, out lineSender) (err error) {
						if f.needsReading() {
							err = f.catchUp(ctx, out)
						}
						if err != nil {
							failed <- f
						}
						return err
					})
				}
			}
		})
	}
	return failed
}

// tend starts and stops the readers of the files that are due.
func (p *prefixFollower) tend(ctx context.Context) {
	p.forgetDeparted()
	due, streams := newestFirst(maps.Keys(p.due)), 0
	for _, f := range due {
		if f.stop != nil && !f.busy.Load() {
			f.stop = nil
		} else if f.stop != nil {
			streams++
		}
	}
	for rank, f := range due {
		if !f.busy.CompareAndSwap(false, true) {
			if f.stop != nil && rank >= mostStreams && due[0].listed.Load().Modified.Sub(f.listed.Load().Modified) > streamPatience {
				f.stop()
			}
			continue
		}
		switch l := f.listed.Load(); {
		case streams < mostStreams && !l.Gone && !f.isLeftOut(l) && (f.mayStream || f.needsReading()):
			requests, stop := context.WithCancel(ctx)
			f.stop, f.mayStream, f.isNew, streams = stop, false, false, streams+1
			p.running.Go(func() {
				defer stop()
				f.run(ctx, requests, f.stream)
			})
		case f.needsReading():
			p.startCatchingUp(ctx, f)
		default:
			f.stop = nil
			f.busy.Store(false)
			delete(p.due, f)
		}
	}
}

// startCatchingUp lets a new file pass the queue while a reader is free for that. So a flood of new files does not hold up the next one.
func (p *prefixFollower) startCatchingUp(ctx context.Context, f *followedFile) {
	passes := f.isNew && len(p.starting) < mostStarting
	f.stop, f.isNew = nil, false
	if passes {
		p.starting <- struct{}{}
	}
	p.running.Go(func() {
		turns := p.starting
		if !passes {
			turns = p.catchingUp
			turns <- struct{}{}
		}
		defer func() { <-turns }()
		f.run(ctx, ctx, f.catchUp)
	})
}

func (p *prefixFollower) forgetDeparted() {
	for ; len(p.departed) > 0 && time.Since(p.departed[0].at) > lingerTime; p.departed = p.departed[1:] {
		if f := p.files[p.departed[0].ID]; f != nil && f.listed.Load() == p.departed[0].listedFile {
			if delete(p.files, p.departed[0].ID); f.stop != nil {
				f.stop() // It stays due until all that it had at its departure has been read.
			}
		}
	}
}

func (p *prefixFollower) send(ctx context.Context, event followEvent) {
	if ctx.Err() != nil { // No line may follow one that was dropped.
		return
	}
	select {
	case p.events <- event:
	case <-ctx.Done():
	}
}
