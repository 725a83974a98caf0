package appends

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
)

// runBatch sends a batch's bytes to three stores, and only then its commits to the shards. It returns how long the stores took.
func (s *Stager) runBatch(to *stage, requests []*request) (writeTime time.Duration) {
	batch := make([]planned, 0, len(requests))
	for _, r := range requests {
		if r != nil {
			batch = append(batch, r.writes...)
		}
	}
	var notice meta.Notice
	if len(batch) > 0 {
		notice = s.meta.Announce(shardsOf(batch))
		began := s.rt.Elapsed()
		s.noteWrites(began, len(batch))
		err := to.store(batch)
		if writeTime = s.rt.Elapsed() - began; err != nil {
			refuse(batch, err)
			batch = nil
		} else {
			batch = holdBack(batch, requests, notice)
		}
	}
	if writeTime > noticeForNotes {
		notice = 0
	}
	if batch = append(batch, s.notes.take(notice)...); len(batch) > 0 {
		s.submit(batch, notice)
	}
	return writeTime
}

func shardsOf(batch []planned) (shards []uint32) {
	var seen [entry.MaxShards + 1]bool
	for i := range batch {
		if shard := batch[i].shard; !seen[shard] {
			seen[shard], shards = true, append(shards, shard)
		}
	}
	return shards
}

// submit commits a batch on behalf of its requests. If each request were woken to
// commit for itself, the batch would fall apart, and the shards would get many small log entries.
func (s *Stager) submit(unsorted []planned, notice meta.Notice) {
	batch := make([]*planned, len(unsorted))
	for i := range batch {
		batch[i] = &unsorted[i]
	}
	slices.SortStableFunc(batch, func(a, b *planned) int { return cmp.Compare(a.shard, b.shard) })
	commands := make([]*catalog.Command, len(batch))
	for i, w := range batch {
		commands[i] = w.Command(w.shard, w.request.takeRoom())
	}
	var entries []meta.ShardCommands
	var writes [][]*planned
	for len(batch) > 0 {
		count := nextEntry(batch)
		own := batch[:count]
		step := func() {
			for _, w := range own {
				w.Step()
			}
		}
		entries, writes = append(entries, meta.ShardCommands{Shard: own[0].shard, Commands: commands[:count], Notice: notice, Step: step}), append(writes, own)
		batch, commands = batch[count:], commands[count:]
	}
	s.meta.SubmitAll(context.Background(), entries, func(entry int, reply Reply) {
		for i, w := range writes[entry] {
			w.finish(ShareOf(reply, i))
		}
	})
}

// nextEntry returns how many of the first shard's writes go into one log entry. It never splits a request.
func nextEntry(writes []*planned) int {
	sameShard := func(i int) bool { return i < len(writes) && writes[i].shard == writes[0].shard }
	count := 1
	for count < MostWrites && sameShard(count) {
		count++
	}
	for sameShard(count) && writes[count].request == writes[count-1].request {
		count--
	}
	return count
}

// ShareOf returns the part of a reply that is about one of its commands.
func ShareOf(reply Reply, command int) Reply {
	if reply.Err == nil {
		reply.Each = reply.Each[command : command+1]
	}
	return reply
}
