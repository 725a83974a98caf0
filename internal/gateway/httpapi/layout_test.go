package httpapi_test

import (
	"strings"
	"testing"

	"fernhill.example/quarry/client"
)

// How well a staged record is compressed depends on its writer's other files.
func TestALayoutTellsALimitedKeyNothingOfHowRecordsAreStaged(t *testing.T) {
	s := newSite(t)
	limited := s.newKey("read", "{A}")
	for primed := false; !primed; {
		s.admin().must("POST /v1/files/{A}/log?append", strings.Repeat("GET /index.html 200\n", 256))
		var whole, shown client.Layout
		s.admin().must("GET /v1/files/{A}/log?layout", "").Decode(t, &whole)
		limited.must("GET /v1/files/{A}/log?layout", "").Decode(t, &shown)
		last, lastShown := whole.Extents[len(whole.Extents)-1], shown.Extents[len(shown.Extents)-1]
		if !lastShown.Staged {
			continue // A repack has come between.
		}
		if lastShown.Encoding != "staged" || last.Encoding != "staged" || lastShown.StoredLength != lastShown.Length || lastShown.Chunk == last.Chunk {
			t.Fatalf("%+v is shown as %+v", last, lastShown)
		}
		primed = last.StoredLength < last.Length
	}
}
