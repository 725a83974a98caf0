package repair

import (
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// All nine listed fragments are missing, and the first of those that are found are duplicates.
func TestDuplicatesCrowdNoFragmentOutOfARepair(t *testing.T) {
	var listed, found []*catalog.Copy
	for i, fragment := range []int{7, 7, 6, 6, 1, 8, 7, 4, 5, 2, 9, 3, 8, 6} {
		found = append(found, &catalog.Copy{Id: entry.Code_CODE_6_3.CopyID(fragment, uint32(i))})
	}
	for fragment := 1; fragment <= 9; fragment++ {
		listed = append(listed, &catalog.Copy{Id: entry.Code_CODE_6_3.CopyID(fragment, 100)})
	}
	fragments := map[int]bool{}
	for _, held := range mostUseful(slices.Concat(listed, found), found) {
		if slices.Contains(found, held) {
			fragments[entry.FragmentOf(held.Id)] = true
		}
	}
	if len(fragments) != 9 {
		t.Errorf("its sources have the fragments %v", fragments)
	}
}
