package catalog

import (
	"io"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// hotFiles puts the hot table under the table of entries, in place of the store and the record cache.
type hotFiles struct {
	hot.Table
	shard *Shard
}

// Hot returns the files that the replica keeps out of the store. It keeps none until the table is given limits.
// Whoever does that must commit the table with each batch, show views its snapshots, and save its images with the store.
func (s *Shard) Hot() *hot.Table { return &s.hot.Table }

// ReadHotFiles gives a new shard the image that was saved with its store.
func (s *Shard) ReadHotFiles(image io.Reader) error { return s.hot.ReadImage(image, s.summary.Now) }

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
