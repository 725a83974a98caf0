package files

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
)

// A staging slab has half a minute of all keys' small writes, and a live log ends in a few lines of several. A download that pinned
// those for as long as its client likes could fill the cluster. So a read that lasts lets go of them. If the staged bytes that it
// still needs lie close together, it copies them to a temporary file. Otherwise it takes its layout anew until they have been
// repacked, which it can for as long as the file has its bytes.
const (
	// unpinPause lies before each attempt, and unpinTimeout bounds how long one holds the read up.
	unpinPause, unpinTimeout = 15 * time.Second, 5 * time.Second
	mostCopiedBytes          = chunks.MaxLength
	copyBlockBytes           = ownWindowBytes
)

// unpinning is how far a Reader has come with that.
type unpinning struct {
	// dueAt is the time of the next attempt, or zero if none is needed.
	dueAt time.Duration
	// renewed, if set, has the layout in place of the reader's first version.
	renewed *version
	copied  *stagedCopy
}

func (u *unpinning) dropStandIns() {
	if u.renewed != nil {
		u.renewed.close()
	}
	if u.copied != nil {
		u.copied.file.remove()
	}
}

func (r *Reader) layout() *version {
	if r.renewed != nil {
		return r.renewed
	}
	return r.version
}

// writeUnpinning makes the attempts while the client takes a window, however long that is. Nothing else uses the reader meanwhile.
func (r *Reader) writeUnpinning(w io.Writer, data []byte) (int, error) {
	rt := r.fetcher.rt
	if r.dueAt != 0 && len(r.windows) == 0 && r.offset == r.Range.To { // Most reads have only one window.
		r.layout().cover.End()
		r.dueAt = 0
	} else if r.dueAt != 0 && rt.Elapsed() >= r.dueAt {
		r.unpin()
	}
	if r.dueAt == 0 {
		return w.Write(data)
	}
	var taken atomic.Bool
	written, ended := make(chan struct{}), make(chan struct{})
	stop := rt.AfterFunc(r.dueAt-rt.Elapsed(), func() {
		if !taken.Swap(true) {
			defer close(ended)
			for r.unpin(); r.dueAt != 0 && !rt.Wait(context.Background(), written, unpinPause); {
				r.unpin()
			}
		}
	})
	defer func() {
		if stop(); taken.Swap(true) {
			close(written)
			rt.Wait(context.Background(), ended, task.Forever)
		}
	}()
	return w.Write(data)
}

// unpin makes one attempt. If that fails, the read goes on with the pins that it has.
func (r *Reader) unpin() {
	rt := r.fetcher.rt
	ctx, cancel := rt.WithTimeout(sender.Detach(r.ctx), unpinTimeout)
	defer cancel()
	for _, w := range r.windows {
		_, _ = w.Result() // They need the old pins until then. WriteTo hears of a failure.
	}
	staged, others, err := r.surveyRest()
	if err == nil && staged.To-staged.From > mostCopiedBytes && r.renewLayout(ctx) {
		staged, others, err = r.surveyRest()
	}
	if r.dueAt = rt.Elapsed() + unpinPause; err != nil || staged.To-staged.From > mostCopiedBytes {
		return
	}
	if staged.To == 0 || r.copyStaged(ctx, staged) == nil {
		r.layout().cover.Needs(others)
		r.dueAt = 0
	}
}

// surveyRest returns the span of the staged bytes that have yet to be fetched, and the slabs of the others.
func (r *Reader) surveyRest() (staged Range, others []uint64, _ error) {
	for nextPage := r.layout().pages(); ; {
		page, err := nextPage()
		if len(page.GetExtents()) == 0 {
			return staged, others, err
		}
		for _, x := range page.Extents {
			switch {
			case x.End() <= r.offset || x.Offset >= r.Range.To:
			case !x.Chunk.Staged:
				others = append(others, x.Chunk.Slab)
			case staged.To == 0:
				staged = Range{max(x.Offset, r.offset), min(x.End(), r.Range.To)}
			default:
				staged.To = min(x.End(), r.Range.To)
			}
		}
		slices.Sort(others)
		others = slices.Compact(others)
	}
}

// renewLayout reports whether the file still has the bytes of the read, and goes on with their present layout if so.
func (r *Reader) renewLayout(ctx context.Context) bool {
	f := r.fetcher.finder
	query := &catalog.FileQuery{Target: &catalog.Target{Pointer: &catalog.Pointer{File: r.Info.File}}, Limit: catalog.MaxPage, From: r.offset, To: r.Range.To}
	v, err := f.find(ctx, query, func(ctx context.Context, shard uint32, fileQuery *catalog.FileQuery) (*catalog.Answer, error) {
		fileQuery.ConfinedTo, fileQuery.Public = "", false // The read has its rights, and shows no other bytes.
		return f.ask(ctx, shard, fileQuery)
	})
	if err != nil {
		return false
	}
	if now := v.first.Result.Info; now.File != r.Info.File || now.RewriteVersion != r.Info.RewriteVersion || now.Size < r.Range.To {
		v.close()
		return false
	}
	r.version.cover.End()
	r.dropStandIns()
	r.renewed, r.nextPage, r.extents = v, v.pages(), nil
	return true
}

// stagedCopy is a span of a file in a temporary one, with the checksum of each block.
type stagedCopy struct {
	Range
	file scratchFile
	sums []uint64
}

func (r *Reader) copyStaged(ctx context.Context, span Range) (err error) {
	c, f := &stagedCopy{Range: span}, r.fetcher
	blockBytes := min(copyBlockBytes, span.To-span.From)
	if err := r.version.memory.Grow(ctx, blockBytes); err != nil {
		return err
	}
	buffer := f.buffers.Get(int(blockBytes))
	defer f.buffers.Put(buffer)
	from := section{&Reader{Range: span, fetcher: f, ctx: ctx, offset: span.From, nextPage: r.layout().pages()}}
	c.file, err = f.finder.scratch.newFile(ctx)
	for at := int64(0); at < span.To-span.From && err == nil; at += copyBlockBytes {
		block := (*buffer)[:min(copyBlockBytes, span.To-span.From-at)]
		if _, err = io.ReadFull(from, block); err == nil {
			c.sums, err = append(c.sums, xxhash.Sum64(block)), c.file.writeAt(block, at)
		}
	}
	if err != nil {
		c.file.remove()
		r.version.memory.Shrink(blockBytes)
		return err
	}
	r.copied = c
	return nil
}

// fillFromCopy adds the copied bytes to a window that begins at an offset.
func (r *Reader) fillFromCopy(data []byte, offset int64) error {
	c := r.copied
	if c == nil || offset >= c.To || offset+int64(len(data)) <= c.From {
		return nil
	}
	buffer := r.fetcher.buffers.Get(int(min(copyBlockBytes, c.To-c.From)))
	defer r.fetcher.buffers.Put(buffer)
	for i, sum := range c.sums {
		from := c.From + int64(i)*copyBlockBytes
		block := (*buffer)[:min(copyBlockBytes, c.To-from)]
		if from >= offset+int64(len(data)) || from+int64(len(block)) <= offset {
			continue
		}
		if err := c.file.readAt(block, from-c.From, sum); err != nil {
			return err
		}
		copy(data[max(from-offset, 0):], block[max(offset-from, 0):])
	}
	return nil
}
