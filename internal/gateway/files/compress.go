package files

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/codec"
)

const (
	// leastCompressedBytes is a disk block.
	leastCompressedBytes = 4 << 10
	// From heavyBytes a second on, three copies of long records cost the disks and links more than compressing costs the gateway.
	heavyBytes = 24 << 20
)

// compressIfHeavy leaves longer appends alone, as their writers would wait milliseconds for it.
func (s *Service) compressIfHeavy(w *write) {
	length := len(w.body.small)
	isLongRecord := w.request.Verb == catalog.Verb_VERB_APPEND && leastCompressedBytes <= length && length <= appends.SmallBytes
	if isLongRecord && s.longRecords.add(s.rt.Elapsed(), length) > heavyBytes {
		w.body.compress()
	}
}

// compress has log records staged as the repacker would store them, because the disks limit a heavy ingest.
func (b *body) compress() {
	if len(b.small) < leastCompressedBytes {
		return
	}
	if stored, blocks := codec.Encode(b.small, entry.Tier_TIER_HOT); blocks != nil && codec.Verify(b.small, stored, blocks) == nil {
		b.small, b.blocks = stored, blocks
	}
}
