package meta

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// Such an answer has the extents of many files, and so names none.
func TestAnAuditWithManyExtentsIsNoScatteredRead(t *testing.T) {
	var c claims
	extents := slices.Repeat([]*entry.Extent{{Chunk: &entry.Chunk{Staged: true}}}, scatteredRead)
	c.noteRead(&catalog.Query{Kind: &catalog.Query_Audit{Audit: &catalog.Audit{}}}, &catalog.Answer{Extents: extents})
	if len(c.wanted) > 0 {
		t.Errorf("these files are wanted: %v", c.wanted)
	}
}
