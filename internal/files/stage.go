package files

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/meta"
	"fernhill.example/quarry/internal/task"
)

const (
	// A body of up to stagedBytes shares a staging slab with other files' writes.
	// Those above smallBytes have lanes of their own, and delay no log record.
	smallBytes  = 64 << 10
	stagedBytes = 1 << 20
)

var (
	smallLimits  = task.BatchLimits{Workers: 3, BatchWeight: 1 << 20, QueueWeight: 32 << 20, Pace: smallPace}
	mediumLimits = task.BatchLimits{Workers: 4, BatchWeight: 4 << 20, QueueWeight: 256 << 20}
)

// smallPace spaces batches further apart as they grow. Whatever its size, a batch
// costs three fsyncs and a round in each of its shards: the CPU of dozens of appends.
func smallPace(writes int) time.Duration {
	return min(1500*time.Microsecond+time.Duration(writes)*20*time.Microsecond, 5*time.Millisecond)
}

type commitReply = meta.Reply[*catalog.Result]

// stagedWrite is a write that travels with its batch, to the stores and on to its shard.
type stagedWrite struct {
	*write
	reply commitReply
	done  chan struct{}
}

func (w *stagedWrite) finish(reply commitReply) {
	w.reply = reply
	close(w.done)
}

// stageAndCommit writes a small body to a staging slab, and makes one attempt to commit it.
func (s *Service) stageAndCommit(w *write) commitReply {
	stager := s.smallWrites
	if len(w.body.small) > smallBytes {
		stager = s.mediumWrites
	}
	const bookkeepingBytes = 256
	staged := &stagedWrite{write: w, done: make(chan struct{})}
	if !stager.Add(staged, len(w.body.small)+bookkeepingBytes) {
		return commitReply{Err: ErrOverloaded}
	}
	// The chunk must be released even if the client has gone, so this waits for it.
	s.rt.Wait(context.Background(), staged.done, task.Forever)
	return staged.reply
}

func (s *Service) newStager(limits task.BatchLimits) *task.Batcher[*stagedWrite] {
	lanes := make([]*chunks.Lane, limits.Workers)
	for i := range lanes {
		lanes[i] = s.chunks.NewLane(catalog.SlabKind_SLAB_KIND_STAGING, 0)
	}
	return task.NewBatcher(s.rt, limits, func(worker int, batch []*stagedWrite) {
		payloads := make([][]byte, len(batch))
		for i, w := range batch {
			payloads[i] = w.body.small
		}
		written, err := lanes[worker].Write(context.Background(), payloads)
		byShard := make([][]*stagedWrite, s.meta.Shards()+1)
		for i, w := range batch {
			if err != nil {
				w.finish(commitReply{Err: err})
				continue
			}
			w.body.written = written[i : i+1 : i+1]
			shard := s.shardOf(w.route.target)
			byShard[shard] = append(byShard[shard], w)
		}
		for shard, writes := range byShard {
			if len(writes) > 0 {
				s.commitTogether(uint32(shard), writes)
			}
		}
	})
}

// commitTogether keeps a batch whole. Were each request woken to commit for
// itself, the first would leave alone, and the shard would get many small entries.
func (s *Service) commitTogether(shard uint32, writes []*stagedWrite) {
	commands := make([]*catalog.Command, len(writes))
	for i, w := range writes {
		commands[i] = w.command(s.session.Holder())
	}
	s.meta.Submit(context.Background(), shard, commands, func(reply commitReply) {
		for i, w := range writes {
			share := reply
			if reply.Err == nil {
				share.Each = reply.Each[i : i+1]
			}
			w.finish(share)
		}
	})
}
