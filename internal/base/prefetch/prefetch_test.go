package prefetch

import (
	"bytes"
	"testing"
)

func TestFetchingChangesNothingAndTakesAnyRegion(t *testing.T) {
	data := bytes.Repeat([]byte{7}, 1000)
	var list List
	for from := range 2 * len(list.regions) {
		list.Add(OfBytes(data[from:]), OfBytes(nil), Of[int](nil), Of(&list).Prefix(from))
	}
	if list.Fetch(); bytes.Count(data, []byte{7}) != len(data) || list.count != len(list.regions) {
		t.Errorf("the list has %d regions, and the bytes are %v", list.count, data)
	}
}
