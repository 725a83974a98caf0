package catalog

import (
	"cmp"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// defaultHotLimits have room for up to 150,000 files. A file's pages hold twice the extents that make its repack urgent,
// and it stays hot until the repack that follows its last append.
func defaultHotLimits(memory budget.Memory) hot.Limits {
	return hot.Limits{Bytes: int(memory.Of(budget.HotFiles) / 2), Pages: 1024, Idle: RepackDelay * 3 / 2}
}

// hotFiles puts the hot table under the table of entries, in place of the store and the record cache.
type hotFiles struct {
	hot.Table
	shard *Shard
	// nodeLimits are zero in a shard that has no side files.
	nodeLimits hot.Limits
	names      rowNames
	// touched keeps the compiler from leaving out the reads of prefetch.
	touched uint64
}

func (h *hotFiles) openPart(folder *sidefile.Folder) (sidefile.Part, error) {
	h.nodeLimits = cmp.Or(h.shard.Hot, defaultHotLimits(h.shard.Memory))
	return h.OpenPart(folder, h.shard.summary.Now)
}

// setLimits gives the table its share of the node's memory.
func (h *hotFiles) setLimits() {
	if h.shard.summary.Allows(protocol.HotFiles) {
		h.Limits = h.nodeLimits
		h.Limits.Bytes /= int(h.shard.cached.cache.replicas.Load())
	}
}

// use has all parts of the shard read and write a batch, with the hot files over it.
func (s *Shard) use(batch kv.Writer) {
	s.w = s.hot.Over(batch)
	s.r = s.w
}

func (h *hotFiles) open(file uint64) *entry.Entry { return h.Open(file) }

func (h *hotFiles) take(w kv.Writer, file uint64, d decoded[*entry.Entry]) bool {
	wasHot := h.Has(file)
	taken := h.Put(w, file, d.record, d.stored, h.shard.summary.Now)
	if taken && !wasHot {
		h.shard.cached.cache.forget(entrySpace.key(file))
	}
	return taken
}

func (h *hotFiles) coolSome(w kv.Writer) {
	h.Cool(w, h.shard.summary.Now, func(file uint64, encoded []byte) {
		key := entrySpace.key(file)
		w.Set(key, encoded)
		h.shard.cached.write(key, encoded, true)
	})
}
