package files

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/appends"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/storage/codec"
)

const (
	// longRecordBytes is a disk block.
	longRecordBytes = 4 << 10
	// From heavyBytes a second on, three copies of long records cost the disks and links more than compressing costs the gateway.
	heavyBytes = 24 << 20

	// The shorter a record, the more CPU each saved byte costs. So the least length that is compressed falls from
	// longRecordBytes to shortestRecordBytes between these two loads, in bytes a second of records that have at least the latter.
	heavierBytes, heaviestBytes = 32 << 20, 58 << 20
	shortestRecordBytes         = 1 << 10
)

// compressIfHeavy leaves longer appends alone, as their writers would wait milliseconds for it.
func (s *Service) compressIfHeavy(w *write) {
	length := len(w.body.small)
	if w.request.Verb != catalog.Verb_VERB_APPEND || length < shortestRecordBytes || length > appends.SmallBytes {
		return
	}
	now := s.rt.Elapsed()
	pays := paysUnder(s.allRecords.add(now, length), length)
	paysAsLong := length >= longRecordBytes && s.longRecords.add(now, length) > heavyBytes
	if pays || paysAsLong {
		w.body.compress()
	}
}

// paysUnder reports whether a record is long enough to be compressed under a load.
func paysUnder(load, length int) bool {
	share := min(float64(load-heavierBytes)/(heaviestBytes-heavierBytes), 1)
	return share > 0 && length >= longRecordBytes-int(share*(longRecordBytes-shortestRecordBytes))
}

// compressIfLong is for log records, because the disks limit a heavy ingest.
func (b *body) compressIfLong() {
	if len(b.small) >= longRecordBytes {
		b.compress()
	}
}

// compress has a body staged as the repacker would store it.
func (b *body) compress() {
	if stored, blocks := codec.Encode(b.small, entry.Tier_TIER_HOT); blocks != nil && codec.Verify(b.small, stored, blocks) == nil {
		b.small, b.blocks = stored, blocks
	}
}
