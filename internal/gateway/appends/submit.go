package appends

import (
	"context"
	"slices"
	"sync"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// Reply is what became of one write's command. It stays valid, so it may be handed to another goroutine.
type Reply struct {
	Result catalog.PackedResult
	// Uncertain is set if an attempt got no answer and may yet be applied.
	Uncertain bool
	Err       error
}

// Unpack returns the result. For a plain success, Result.ReadRow allocates less.
func (r Reply) Unpack() (*catalog.Result, error) { return r.Result.Unpack(), r.Err }

// ShareOf returns the part of a shard's reply that is about one of its commands.
func ShareOf(reply meta.Reply[*catalog.Result], command int) Reply {
	share := Reply{Uncertain: reply.Uncertain, Err: reply.Err}
	if reply.Err == nil {
		share.Result = reply.Each[command].Pack()
	}
	return share
}

// Room is the memory for a usual command. It is used again once that has been encoded.
type Room struct {
	// Now is a reading of Runtime.Elapsed that the commands of a batch share.
	Now     time.Duration
	Command catalog.Command
	Kind    catalog.Command_Change
	Change  catalog.Change
	Timing  catalog.Timing
	Chunks  [1]*catalog.NewChunk
}

// packer encodes a batch's commands one by one, so that they never leave the CPU's cache.
// It has two rooms, because the encoder compares each command with the one before.
type packer struct {
	encoder catalog.Encoder
	rooms   [2]Room
}

var packers = sync.Pool{New: func() any { return new(packer) }}

func (p *packer) pack(writes []*planned) catalog.Encoded {
	for i, w := range writes {
		p.encoder.Add(w.Command(w.shard, &p.rooms[i%len(p.rooms)]))
	}
	return p.encoder.Take()
}

// submit commits a batch on behalf of its requests. If each request were woken to
// commit for itself, the batch would fall apart, and the shards would get many small log entries.
func (s *Stager) submit(batch []planned, notice meta.Notice) {
	p, now := packers.Get().(*packer), s.rt.Elapsed()
	p.encoder.Version, p.rooms[0].Now, p.rooms[1].Now = s.meta.Roster().GetClusterVersion(), now, now
	entries := intoEntries(byShard(batch))
	parcels := make([]meta.Parcel, len(entries))
	for i, writes := range entries {
		parcels[i] = meta.Parcel{Shard: writes[0].shard, Encoded: p.pack(writes), Notice: notice, Step: func() {
			for _, w := range writes {
				w.Step()
			}
		}}
	}
	packers.Put(p)
	s.meta.SubmitParcels(context.Background(), parcels, func(entry int, reply meta.Reply[catalog.Results]) { deal(entries[entry], reply) })
}

// deal gives each write of a log entry its part of the reply.
func deal(writes []*planned, reply meta.Reply[catalog.Results]) {
	for _, w := range writes {
		w.region.Fetch()
	}
	results, err := reply.One()
	if err != nil {
		for _, w := range writes {
			w.finish(Reply{Uncertain: reply.Uncertain, Err: err})
		}
	}
	for i, result := range results.All() {
		writes[i].finish(Reply{Result: result, Uncertain: reply.Uncertain})
	}
}

// byShard keeps the writes to a name in order, and those of a request together. Single writes
// are sorted as in their slab, so that each row can leave out its offset, and often its name.
func byShard(batch []planned) []*planned {
	order, sorted := make([]place, len(batch)), make([]*planned, len(batch))
	for i, w := range batch {
		if len(w.request.writes) > 1 {
			w.file = 0
		}
		order[i] = w.placeAt(i)
	}
	slices.Sort(order)
	for i, p := range order {
		sorted[i] = &batch[p.index()]
	}
	return sorted
}

// intoEntries parts sorted writes into log entries. It never splits a request.
func intoEntries(writes []*planned) (entries [][]*planned) {
	for len(writes) > 0 {
		sameShard := func(i int) bool { return i < len(writes) && writes[i].shard == writes[0].shard }
		count := 1
		for count < MostWrites && sameShard(count) {
			count++
		}
		for sameShard(count) && writes[count].request == writes[count-1].request {
			count--
		}
		entries, writes = append(entries, writes[:count]), writes[count:]
	}
	return entries
}
