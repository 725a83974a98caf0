package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/codec"
)

const (
	// streamWriters is how many chunks of a long body are on their way at once.
	streamWriters = 3
	// maxBodyBytes, 2 TiB, keeps the chunks of one commit within one message.
	maxBodyBytes int64 = chunks.MaxLength << 18
	// detailedChunks, 64 GiB, are those of a body for which that message has room for a MAC of every frame.
	detailedChunks = 1 << 13
)

var errLongBody = fmt.Errorf("%w: one request has at most %d bytes; append the rest", ErrTooLarge, maxBodyBytes)

// streamWriter is a slab writer, with the chunk that it is writing.
type streamWriter struct {
	*chunks.SlabWriter
	writing *task.Future[[]chunks.Written]
}

// write stores a chunk as it is, so that the client waits for no compression, and
// notes whether a repack should come back for that.
func (w *streamWriter) write(ctx context.Context, data []byte) ([]chunks.Written, error) {
	written, err := w.Write(ctx, [][]byte{data})
	if err == nil {
		written[0].Chunk.Compressible = codec.Promising(data)
	}
	return written, err
}

// collect waits for the writer's chunk, and adds it to a body.
func (w *streamWriter) collect(b *body) error {
	if w.writing == nil {
		return nil
	}
	written, err := w.writing.Result()
	if err == nil && len(b.written) >= detailedChunks {
		chunks.Condense(written[0].Chunk)
	}
	w.writing, b.written = nil, append(b.written, written...)
	return err
}

// stream writes a long body into slabs of its own, in bounded memory.
func (r *receiver) stream(ctx context.Context, request *Request, from io.Reader, b *body) (err error) {
	if request.Length > maxBodyBytes {
		return errLongBody
	}
	chunkLength, slabWriters := r.chunks.LongestChunk(), make([]streamWriter, streamWriters)
	if request.Length >= 0 && request.Length <= 2*chunkLength {
		chunkLength, slabWriters = min(chunkLength, request.Length), slabWriters[:1]
	}
	source := &tendedReader{Reader: from, rt: r.rt}
	in, err := r.newChunker(ctx, source, chunkLength)
	if err != nil {
		return err
	}
	defer in.onDisk.remove()
	destination := r.likelyShard(ctx, request.Name)
	sender.From(ctx).Progress()
	for i := range slabWriters {
		slabWriters[i].SlabWriter = r.chunks.NewUploadWriter(destination)
		defer slabWriters[i].Close()
	}
	turn, hash := 0, xxhash.New()
	var failed error
	collectAll := func() error {
		for i := range slabWriters {
			failed = cmp.Or(failed, slabWriters[(turn+i)%len(slabWriters)].collect(b))
		}
		return failed
	}
	checked := r.rt.Elapsed()
	source.tend = func() {
		if r.rt.Elapsed()-checked >= drainCheckPause && collectAll() == nil {
			in.leaveDrainedStores(ctx, &slabWriters[0], b)
			checked = r.rt.Elapsed()
		}
	}
	b.restore = func(ctx context.Context) error {
		defer slabWriters[0].Close()
		return in.restoreCopies(ctx, &slabWriters[0], b)
	}
	defer func() {
		err = cmp.Or(err, collectAll())
		if b.hash = hash.Sum64(); err == nil {
			sender.From(ctx).Progress()
			err = b.restore(ctx)
		}
	}()

	for total := int64(0); ; turn++ {
		slabWriter := &slabWriters[turn%len(slabWriters)]
		if r.chunks.WritesWait() { // Further chunks would only queue, and each body would stand still for longer between its turns.
			failed = collectAll()
		}
		if err := cmp.Or(failed, slabWriter.collect(b), request.sender.Check(ctx)); err != nil {
			return err
		}
		chunk, err := in.next(ctx)
		switch {
		case errors.Is(err, errBodyEnded) && total < request.Length:
			return brokenBody(io.ErrUnexpectedEOF)
		case errors.Is(err, errBodyEnded):
			return nil
		case err != nil:
			return err
		}
		if total == 0 {
			b.beginning = entry.BeginningOf(chunk.data)
		}
		total += int64(len(chunk.data))
		if err := checkLength(request, total); err != nil {
			chunk.release()
			return err
		}
		_, _ = hash.Write(chunk.data) // It cannot fail.
		slabWriter.writing = task.Start(r.rt, func() ([]chunks.Written, error) {
			defer chunk.release()
			return slabWriter.write(ctx, chunk.data)
		})
	}
}

// likelyShard returns the shard in which a write to a name will probably be committed.
func (ro *router) likelyShard(ctx context.Context, name string) uint32 {
	ctx, cancel := ro.rt.WithTimeout(ctx, time.Second)
	defer cancel()
	target := &catalog.Target{Name: name}
	answer, _ := ro.meta.Ask(ctx, ro.shardOf(target), (&catalog.FileQuery{Target: target}).Query()) // Most files are in their name's shard.
	if result := answer.GetResult(); result.GetOutcome() == catalog.Outcome_OUTCOME_ELSEWHERE {
		return entry.ShardOf(result.Pointer.GetFile())
	}
	return ro.shardOf(target)
}

func checkLength(request *Request, total int64) error {
	switch {
	case request.Verb == catalog.Verb_VERB_APPEND && total > MaxAppendBytes:
		return errLongAppend
	case total > maxBodyBytes:
		return errLongBody
	}
	return nil
}

// fill reads until the buffer is full or the reader ends. Unlike io.ReadFull it
// does not mistake a reader that broke off for one that ended.
func fill(buffer []byte, from io.Reader) ([]byte, error) {
	for filled := 0; filled < len(buffer); {
		count, err := from.Read(buffer[filled:])
		if filled += count; err == io.EOF {
			return buffer[:filled], nil
		} else if err != nil {
			return nil, err
		}
	}
	return buffer, nil
}
