package files

import (
	"iter"
	"math"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Period is the commit times from Since to Until, both included, in nanoseconds since 1970.
type Period struct{ Since, Until int64 }

// Always leaves nothing out.
var Always = Period{0, math.MaxInt64}

// span returns a range of a file that has every byte which was appended in the period. It may have many more.
//
// An extent's time is only an upper bound for its bytes, as an overwrite raises it, and a repack gives all of its
// range the newest time in it. That is enough to find a start. An end needs a lower bound, and there are just two:
// the file's creation, and the time of a staged extent in a file that has only ever been appended to. A repacked
// extent says nothing even of the bytes behind it, since its time may have come from those.
func (p Period) span(info *catalog.Info, createdAt int64, layout iter.Seq[*entry.Extent]) Range {
	if createdAt > p.Until || info.ModifiedAt < p.Since {
		return Range{}
	}
	span := Range{0, info.Size}
	begun := createdAt >= p.Since // The parts of an upload are older than the file that they become.
	for x := range layout {
		if info.RewriteVersion == 0 && x.Chunk.Staged && x.WrittenAt > p.Until {
			span.To = x.Offset
			break
		}
		if begun = begun || x.WrittenAt >= p.Since; !begun {
			span.From = x.End()
		}
	}
	return span
}
