package inspect

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"fernhill.example/quarry/internal/base/entry"
)

// adviceWhenFull says how to make room. In a bucket with a trash, a delete alone makes none.
func (o observation) adviceWhenFull() string {
	var bytes int64
	for _, answer := range o.summaries {
		bytes += answer.GetSummary().GetTrashBytes()
	}
	hasTrash := func(s *entry.BucketSettings) bool { return s.GetTrashSeconds() > 0 }
	if bytes <= 0 && !slices.ContainsFunc(o.roster.GetRuleSet().GetSettings(), hasTrash) {
		return "Delete files, or add stores."
	}
	return fmt.Sprintf(`Purging the trash would free %s on the stores: see "quarry trash purge". Or delete and purge other files, or add stores.`,
		humanize.IBytes(uint64(max(bytes, 0))))
}
