package files

import (
	"context"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/chunks"
	"fernhill.example/quarry/internal/config"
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
	smallLimits  = task.BatchLimits{Workers: 3, BatchWeight: 4 << 20, QueueWeight: 32 << 20}
	mediumLimits = task.BatchLimits{Workers: 4, BatchWeight: 4 << 20, QueueWeight: 512 << 20}
)

// smallPace spaces batches further apart as they grow. Whatever its size, a batch
// costs three fsyncs and a round in each of its shards: the CPU of dozens of appends.
// Where there are many meta nodes it also takes more writes to share a packet to each.
func (s *Service) smallPace(writes int) time.Duration {
	eachWrite := max(20*time.Microsecond, time.Duration(s.meta.Roster().Count(config.Meta))*7*time.Microsecond)
	return min(1500*time.Microsecond+time.Duration(writes)*eachWrite, 5*time.Millisecond)
}

type commitReply = meta.Reply[*catalog.Result]

// parcel is the writes of one request. They travel with a batch, to one slab and on
// to their shards, and those for one shard share a log entry, in order.
type parcel struct {
	writes     []*write
	unanswered atomic.Int32
	done       chan struct{}
}

// stagedWrite is a write in its parcel.
type stagedWrite struct {
	*write
	parcel *parcel
}

func (w stagedWrite) finish(reply commitReply) {
	w.reply = reply
	if w.parcel.unanswered.Add(-1) == 0 {
		close(w.parcel.done)
	}
}

// stageAndCommit writes small bodies to a staging slab, and makes one attempt to
// commit them. It leaves each write its reply.
func (s *Service) stageAndCommit(writes ...*write) {
	const bookkeepingBytes = 256
	bytes, commandBytes := 0, 0
	for _, w := range writes {
		bytes += len(w.body.small)
		commandBytes += bookkeepingBytes + len(w.request.Name) + w.request.Conditions.SizeVT() + w.label.SizeVT()
		for _, field := range w.request.Fields {
			commandBytes += field.SizeVT()
		}
	}
	// One limit stands for two queues: the small writes', and a shard's, which is an eighth
	// as long. Medium writes are bounded by their memory.
	stager, weight := s.smallWrites, 8*commandBytes+bytes
	if bytes > smallBytes {
		stager, weight = s.mediumWrites, 8*commandBytes
	}
	turn, err := s.staging.Acquire(context.Background(), writes[0].request.sender.FlowKey(), int64(min(weight, smallLimits.QueueWeight/2)))
	defer turn.Release()
	p := &parcel{writes: writes, done: make(chan struct{})}
	p.unanswered.Store(int32(len(writes)))
	if err != nil || !stager.Add(p, bytes+commandBytes) {
		for _, w := range writes {
			w.reply = commitReply{Err: ErrOverloaded}
		}
		return
	}
	// The chunks must be released even if the client has gone, so this waits for them.
	s.rt.Wait(context.Background(), p.done, task.Forever)
}

func (s *Service) newStager(limits task.BatchLimits) *task.Batcher[*parcel] {
	lanes := make([]*chunks.Lane, limits.Workers)
	for i := range lanes {
		lanes[i] = s.chunks.NewLane(catalog.SlabKind_SLAB_KIND_STAGING, 0)
	}
	return task.NewBatcher(s.rt, limits, func(worker int, parcels []*parcel) {
		batch, payloads := make([]stagedWrite, 0, len(parcels)), make([][]byte, 0, len(parcels))
		for _, p := range parcels {
			for _, w := range p.writes {
				batch, payloads = append(batch, stagedWrite{w, p}), append(payloads, w.body.small)
			}
		}
		s.rightOfWay.noteWrites(s.rt.Elapsed(), len(batch))
		written, err := lanes[worker].Write(context.Background(), payloads)
		byShard := make([][]stagedWrite, s.meta.Shards()+1)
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
			for len(writes) > 0 {
				count := nextCommit(writes)
				s.commitTogether(uint32(shard), writes[:count])
				writes = writes[count:]
			}
		}
	})
}

// nextCommit returns how many writes to commit together. It splits no parcel, and otherwise
// stops at the size of the largest, so that no entry keeps its shard for long and
// an overloaded one can take some of the writes and shed the others.
func nextCommit(writes []stagedWrite) int {
	count := min(len(writes), MaxBatchAppends)
	for count < len(writes) && writes[count].parcel == writes[count-1].parcel {
		count--
	}
	return count
}

// commitTogether keeps a batch whole. Were each request woken to commit for
// itself, the first would leave alone, and the shard would get many small entries.
func (s *Service) commitTogether(shard uint32, writes []stagedWrite) {
	commands := make([]*catalog.Command, len(writes))
	for i, w := range writes {
		commands[i] = w.command(s.session.Holder())
	}
	s.meta.Submit(context.Background(), shard, commands, func(reply commitReply) {
		for i, w := range writes {
			w.finish(shareOf(reply, i))
		}
	})
}

// shareOf returns the part of a reply that is about one of its commands.
func shareOf(reply commitReply, command int) commitReply {
	if reply.Err == nil {
		reply.Each = reply.Each[command : command+1]
	}
	return reply
}
