package files

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// The model's file has an extent for each byte, and knows when each was appended.
func TestAPeriodLeavesNoAppendOut(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var layout []*entry.Extent
		var appendedAt []int64
		info := &catalog.Info{}
		for now := int64(1); now <= 25; now++ {
			from := rapid.IntRange(0, len(layout)).Draw(t, "from")
			part := layout[from:rapid.IntRange(from, len(layout)).Draw(t, "to")]
			switch rapid.SampledFrom([]string{"append", "repack", "append", "repack", "append", "append", "overwrite", "truncate"}).Draw(t, "step") {
			case "append":
				layout = append(layout, &entry.Extent{Offset: int64(len(layout)), Length: 1, WrittenAt: now, Chunk: &entry.Chunk{Staged: true}})
				appendedAt, info.ModifiedAt = append(appendedAt, now), now
			case "repack":
				var newest int64
				for _, x := range part {
					newest = max(newest, x.WrittenAt)
				}
				for _, x := range part {
					x.WrittenAt, x.Chunk.Staged = newest, false
				}
			case "overwrite":
				for _, x := range part {
					x.WrittenAt, x.Chunk.Staged = now, true
				}
				info.ModifiedAt, info.RewriteVersion = now, 1
			case "truncate":
				layout, appendedAt, info.ModifiedAt, info.RewriteVersion = layout[:from], appendedAt[:from], now, 1
			}
			info.Size = int64(len(layout))
			for offset, at := range appendedAt {
				if span := (Period{at, at}).span(info, 1, slices.Values(layout)); int64(offset) < span.From || int64(offset) >= span.To {
					t.Fatalf("%v lacks byte %d", span, offset)
				}
			}
		}
	})
}
