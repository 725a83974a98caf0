package repack

import (
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/chunks"
)

// Background plans go around extents that were lately found lost. Otherwise their files would fail again and
// again, and each failure would narrow the next plan, until the appends behind them were hardly reached.
const (
	// lostPause is how soon a lost extent is tried again, as a copy may have been put back.
	lostPause      = 10 * time.Minute
	rememberedLost = 1 << 17
)

// noteLost remembers the extents of which a read has lost every byte. It reports whether the read has missed no others.
func (r *Repacker) noteLost(extents Range, unread *chunks.ReadError) (only bool) {
	only = true
	for _, x := range extents {
		if !unread.MayReturn(x.Chunk) && len(unread.Filled(x)) == 0 {
			r.lostAt.Add(chunks.PlaceOf(x), r.rt.Elapsed())
		} else if unread.Missed(x.Chunk) {
			only = false
		}
	}
	return only
}

func (r *Repacker) latelyLost(x *entry.Extent) bool {
	at, known := r.lostAt.Peek(chunks.PlaceOf(x))
	return known && r.rt.Elapsed()-at < lostPause
}
