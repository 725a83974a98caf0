package simulation

import (
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
)

// checkLifetimes holds the third promise: every chunk is kept at least as long
// as its file, in whole units of the granularity, and for ever if the file is.
func (r *record) checkLifetimes() error {
	for _, o := range r.operations {
		for _, piece := range o.pieces {
			expires := o.info.ExpiresAt
			if piece.Until != entry.Never && (expires == 0 || piece.Until < expires || piece.Until%int64(r.granularity) != 0) {
				return fmt.Errorf("a chunk's lifetime, until %d, does not cover its file: %v", piece.Until, o)
			}
			if isPrimed(piece) {
				r.exercised[primedRecord]++
			} else if piece.Chunk.Compression != nil && piece.Length < piece.Chunk.PlainLength() {
				r.exercised["repack: compressed chunk, since cut"]++
			}
			if expires != 0 {
				r.exercised["check: lifetime of a mortal chunk"]++
			}
		}
	}
	return nil
}
