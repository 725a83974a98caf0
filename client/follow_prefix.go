package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// listPause is the least time between two listings of a followed prefix.
	listPause = 500 * time.Millisecond
	// The mostFollowed files that changed last have a stream each. Of the others, so many are read at once when a listing shows that they have grown.
	mostFollowed, mostCatchingUp = 256, 16
	// A listing can miss a file that is being renamed. So a file counts as gone only when goneAfter
	// listings in a row have missed it, and its position is kept for forgottenAfter.
	goneAfter, forgottenAfter = 4, 1200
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
// that it is out of reach for now ([ErrUnavailable]); or that it went before all of it may have
// been read ([io.ErrUnexpectedEOF]). Any other error is the end.
func (c *Client) FollowPrefix(ctx context.Context, bucket, prefix string, start func(File, Info) (int64, error)) iter.Seq2[Line, error] {
	if start == nil {
		start = func(_ File, version Info) (int64, error) { return version.Size, nil }
	}
	return func(yield func(Line, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		p := &prefixFollower{
			client: c, bucket: bucket, prefix: prefix, start: start,
			files: map[string]*followedFile{}, events: make(chan followEvent, 64), catchingUp: make(chan struct{}, mostCatchingUp),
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

// prefixFollower lists a prefix again and again, and has those files read that need it.
type prefixFollower struct {
	client         *Client
	bucket, prefix string
	start          func(File, Info) (int64, error)
	// files are by their ids.
	files      map[string]*followedFile
	events     chan followEvent
	catchingUp chan struct{}
	running    sync.WaitGroup
}

type listedFile struct {
	Key            string    `json:"key"`
	Size           int64     `json:"size"`
	Modified       time.Time `json:"modified"`
	ID             string    `json:"file_id"`
	RewriteVersion int64     `json:"rewrite_version"`
}

func (p *prefixFollower) watch(ctx context.Context) error {
	for first := true; ; first = false {
		began := time.Now()
		listed, err := p.list(ctx)
		if first && err == nil {
			listed, err = p.withMissed(ctx, listed)
		}
		if err != nil {
			return err
		}
		for id, l := range listed {
			if p.files[id] == nil {
				f := &followedFile{prefix: p, read: listedFile{ID: id, RewriteVersion: l.RewriteVersion}}
				if p.files[id] = f; first && l.Size > 0 {
					f.read.Size, f.start = l.Size, p.start
				}
			}
			p.files[id].listed.Store(&l)
			p.files[id].missed = -1
		}
		p.tend(ctx)
		select {
		case <-time.After(max(listPause, min(4*time.Since(began), 20*listPause))):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// withMissed lists again, as a file that the first listing has missed during a rename would later count as new.
func (p *prefixFollower) withMissed(ctx context.Context, first map[string]listedFile) (map[string]listedFile, error) {
	all, err := p.list(ctx)
	if err != nil {
		return nil, err
	}
	maps.Copy(all, first)
	return all, nil
}

func (p *prefixFollower) list(ctx context.Context) (map[string]listedFile, error) {
	listed := map[string]listedFile{}
	for after := ""; ; {
		page, err := decode[struct {
			Files []listedFile
			Next  string
		}](ctx, p.client, p.client.File(p.bucket, "").request(http.MethodGet, "list&prefix="+escape(p.prefix)+"&after="+escape(after)))
		for _, l := range page.Files {
			if _, known := listed[l.ID]; !known && l.ID != "" { // A link that the key may not use has no id.
				listed[l.ID] = l
			} else if l.ID == "" && l.Size > 0 {
				return nil, errors.New("the gateway is too old: its listing has no file ids")
			}
		}
		if after = page.Next; after == "" || err != nil {
			return listed, err
		}
	}
}

// tend starts and stops the files' readers.
func (p *prefixFollower) tend(ctx context.Context) {
	byRecency := slices.SortedFunc(maps.Values(p.files), func(a, b *followedFile) int {
		first, second := a.listed.Load(), b.listed.Load()
		return cmp.Or(second.Modified.Compare(first.Modified), cmp.Compare(first.ID, second.ID))
	})
	streams := 0
	for _, f := range byRecency {
		f.missed++
		if f.stop != nil && f.busy.Load() && (streams >= mostFollowed || f.missed >= forgottenAfter) {
			f.stop()
		}
		switch {
		case f.busy.Load():
		case f.missed >= forgottenAfter:
			delete(p.files, f.read.ID)
			fallthrough
		case f.missed >= goneAfter:
			f.conclude(ctx)
		case f.missed > 0 || f.isLeftOut():
		case streams < mostFollowed:
			f.begin(ctx, f.stream)
		case f.isBehind():
			f.begin(ctx, f.catchUp)
			f.stop = nil
		}
		if f.busy.Load() {
			streams++
		}
	}
}
