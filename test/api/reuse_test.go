package api_test

import (
	"testing"
)

func TestKeyWithOtherHeadersConflicts(t *testing.T) {
	base, _ := begin(t)
	for name, c := range map[string]struct {
		method, query, body string
		first, second       []string
	}{
		"another TTL":      {"POST", "?expiry", "", []string{"Quarry-TTL: 3600"}, []string{"Quarry-TTL: 7200"}},
		"no TTL":           {"POST", "?expiry", "", []string{"Quarry-TTL: 3600"}, []string{"Quarry-TTL: none"}},
		"another anchor":   {"POST", "?expiry", "", []string{"Quarry-TTL: 3600"}, []string{"Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified"}},
		"another moment":   {"POST", "?expiry", "", []string{"Quarry-Expires-At: 2100-01-01T00:00:00Z"}, []string{"Quarry-Expires-At: 2101-01-01T00:00:00Z"}},
		"a put's TTL":      {"PUT", "", "new", []string{"Quarry-TTL: 3600"}, nil},
		"a put's type":     {"PUT", "", "new", []string{"Content-Type: text/plain"}, []string{"Content-Type: text/csv"}},
		"an append's size": {"POST", "?append", "more", []string{"Quarry-If-Size: 10"}, []string{"Quarry-If-Size: 14"}},
		"an append's TTL":  {"POST", "?append", "more", nil, []string{"Quarry-TTL: 3600"}},
		"a condition":      {"POST", "?tier=cold", "", nil, []string{`If-Match: "another"`}},
		"a destination's":  {"POST", "?link=OTHER", "", nil, []string{"If-None-Match: *"}},
	} {
		t.Run(name, func(t *testing.T) {
			file, w := shared.Get(t).File(t, base.Key+name), write{method: c.method, query: c.query, body: c.body}
			file.Put(tenBytes)
			first := w.send(file, append(c.first, keyHeader)...).Want(t, 200)
			w.send(file, append(c.second, keyHeader)...).WantError(t, 409, "idempotency_conflict")
			file.Head().WantSameVersion(t, first)
			wantReplay(t, w.send(file, append(c.first, keyHeader)...), first)
		})
	}
}

func TestKeyWithOtherHeadersConflictsInABatch(t *testing.T) {
	file, _ := begin(t)
	results := sendBatch(t, file.Gateway,
		batched(file, "line", keyHeader, "Quarry-If-Size: 0", "Quarry-TTL: 3600"),
		batched(file, "line", keyHeader, "Quarry-If-Size: 4", "Quarry-TTL: 3600"),
		batched(file, "line", keyHeader, "Quarry-If-Size: 0", "Quarry-TTL: none"))
	for _, reused := range results[1:] {
		if reused.Code != "idempotency_conflict" {
			t.Errorf("a reused key got %+v", reused)
		}
	}
	// A repeat may be spelt differently, and HTTP libraries add a type unbidden.
	results[0].wantAs(t, file.Append([]byte("line"), keyHeader, "Quarry-If-Size: 0", "Quarry-TTL: 3600.0", "Quarry-TTL-Anchor: created", "Content-Type: text/plain"))
	for _, fewer := range [][]string{{keyHeader}, {keyHeader, "Quarry-If-Size: 0"}, {keyHeader, "Quarry-TTL: 3600"}} {
		results[0].wantAs(t, file.Append([]byte("line"), fewer...))
	}
	file.WantContent([]byte("line"))
}
