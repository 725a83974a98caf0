package repack

import (
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
)

// class groups output that is likely to die at about the same time, so that
// slabs empty by themselves.
type class struct {
	shard uint32
	code  entry.Code
	// small extents are merged again if their file grows.
	small bool
	// lifetime is the order of magnitude of what the file has left.
	lifetime int
}

func classOf(shard uint32, s *swap) class {
	return class{shard, s.code, len(s.data) < catalog.LargeExtent, magnitude(s.remaining)}
}

// magnitude is the same for lifetimes that are within a factor of about four.
func magnitude(remaining int64) int {
	return bits.Len64(uint64(max(remaining, 0)/int64(time.Minute))) / 2
}

// packWriter takes one round's output at a time. The others wait before they take a turn from other classes' writes.
type packWriter struct {
	*chunks.SlabWriter
	line *flow.Limit
}

func (r *Repacker) newPackWriter(slabWriter *chunks.SlabWriter) packWriter {
	return packWriter{slabWriter, flow.NewSemaphore(r.rt, 1)}
}

// slabWriters holds one slab writer for each class.
type slabWriters struct {
	mu      sync.Mutex
	byClass map[class]packWriter
}

func (r *Repacker) sharedSlabWriter(c class) packWriter {
	r.slabWriters.mu.Lock()
	defer r.slabWriters.mu.Unlock()
	if r.slabWriters.byClass == nil {
		r.slabWriters.byClass = map[class]packWriter{}
	}
	if _, made := r.slabWriters.byClass[c]; !made {
		r.slabWriters.byClass[c] = r.newPackWriter(r.chunks.NewPackWriter(c.code, c.shard))
	}
	return r.slabWriters.byClass[c]
}

// write makes the swaps' new chunks. On SSDs large output gets a slab of its own, which goes as soon as its file does.
func (r *Repacker) write(ctx context.Context, shard uint32, swaps []*swap) error {
	var used []packWriter
	bySlabWriter, onHardDisks := map[*chunks.SlabWriter][]*swap{}, placement.OnHardDisks(r.meta.Roster())
	for _, s := range swaps {
		var writer packWriter
		switch {
		case s.slabWriter != nil:
			writer = r.newPackWriter(s.slabWriter)
		case len(s.data) < chunks.MaxLength || onHardDisks:
			writer = r.sharedSlabWriter(classOf(shard, s))
		default:
			writer = r.newPackWriter(r.chunks.NewPackWriter(s.code, shard))
			defer writer.Close()
		}
		if bySlabWriter[writer.SlabWriter] == nil {
			used = append(used, writer)
		}
		bySlabWriter[writer.SlabWriter] = append(bySlabWriter[writer.SlabWriter], s)
	}
	errs := make([]error, len(used))
	task.Each(r.rt, len(used), len(used), func(i int) { errs[i] = r.writeBatches(ctx, shard, used[i], bySlabWriter[used[i].SlabWriter]) })
	return errors.Join(errs...)
}

// freeingBatchBytes is small because a batch is written whole or not at all. One that is larger
// than what is left of the emergency space would be refused for ever.
const freeingBatchBytes = 128 << 10

// writeBatches writes in batches of about one full chunk.
func (r *Repacker) writeBatches(ctx context.Context, shard uint32, slabWriter packWriter, swaps []*swap) error {
	if swaps[0].effort == Tiered { // Where somebody waits, each write's timeout must run meanwhile.
		place, err := slabWriter.line.Acquire(ctx, flow.NoKey, 1)
		if err != nil {
			return err
		}
		defer place.Release()
	}
	var payloads [][]byte
	var outputs []*output
	for _, s := range swaps {
		for _, o := range s.outputs {
			payloads, outputs = append(payloads, o.stored), append(outputs, o)
		}
	}
	batchBytes := int(min(chunks.MaxLength, placement.ShortestSlabLimit(r.meta.Roster())))
	if swaps[0].effort.frees() {
		batchBytes = min(batchBytes, freeingBatchBytes)
	}
	for len(payloads) > 0 {
		count, bytes := 1, len(payloads[0])
		for ; count < len(payloads) && bytes+len(payloads[count]) <= batchBytes; count++ {
			bytes += len(payloads[count])
		}
		writes, pace := r.throttle.allowance(shard)
		if swaps[0].effort.frees() {
			pace = chunks.Freeing
		}
		if swaps[0].bulk { // It must neither use up the pace of the files that are due, nor take their one turn.
			writes = r.throttle.writes[unthrottled]
		} else if delay := r.throttle.delay(r.rt.Elapsed(), shard, bytes); delay > 0 {
			task.Sleep(ctx, r.rt, delay)
		}
		endTurn, err := writes.take(ctx)
		if err != nil {
			return err
		}
		written, err := slabWriter.WriteAtPace(ctx, payloads[:count], pace)
		endTurn()
		if err != nil {
			for _, o := range outputs {
				o.swap.starved = pace == chunks.Freeing && errors.Is(err, chunks.ErrNoSpace)
			}
			return err
		}
		for i, w := range written {
			outputs[i].landed(w)
		}
		payloads, outputs = payloads[count:], outputs[count:]
	}
	return nil
}
