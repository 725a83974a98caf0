package backup

import (
	"io"
	"maps"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/store"
)

// testdata/format-1 was written by the first release with backups, and must never be written anew. Its key protects nothing.
func TestFormat1Opens(t *testing.T) {
	text, err := os.ReadFile("testdata/format-1-key.txt")
	must(t, err)
	key, err := ParseKey(text)
	must(t, err)
	a, err := Open(t.Context(), store.Folder("testdata/format-1"), key)
	must(t, err)
	points, err := a.Points(t.Context())
	if must(t, err); len(points) != 2 {
		t.Fatalf("it has the points %v", points)
	}
	want := map[string]string{
		"logs/app.log": "one\ntwo\n", "logs/web.log": `{"service":"web"}` + "\n", "default/gone": "gone", "default/empty": "", "default/video": "head, body",
		"default/parts": "abcd", "default/sparse": "start" + strings.Repeat("\x00", 4_999_995) + "end",
	}
	descriptions := map[string]client.Description{}
	for _, finished := range points {
		p, err := a.Point(t.Context(), finished)
		must(t, err)
		found, selection := map[string]string{}, p.Select("")
		for f := range selection.readable() {
			content, err := io.ReadAll(f.open(newBlockCache(func(b *block) ([]byte, error) { return a.readBlock(t.Context(), b) })))
			must(t, err)
			found[f.names[0]], descriptions[f.names[0]] = string(content), *f.Description
		}
		if !maps.Equal(found, want) || p.Damage != nil || !strings.Contains(string(selection.Buckets["logs"]), `"ingest_key":"{service}.log"`) {
			t.Errorf("the point %v has %.20q, %v and %s", finished, found, p.Damage, selection.Buckets)
		}
		want["logs/app.log"], want["default/video"] = "one\ntwo\nthree\n", "HEAD, body"
		delete(want, "default/gone")
	}
	newYear := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	log, video := descriptions["logs/app.log"], descriptions["default/video"]
	if !reflect.DeepEqual(descriptions["default/parts"], client.Description{
		Names: []string{"default/parts"}, Created: newYear, Modified: newYear, Lifetime: client.Lifetime{TTL: 3e15, Slides: true, LeastLife: 4e15},
		Headers: map[string]string{"x-amz-meta-owner": "me"}, ETag: "abc-2", Checksums: map[string]string{"CRC32": "AAAAAA==-2"}, Parts: []client.Parts{{Count: 2, Length: 2}},
	}) || log.Lifetime != (client.Lifetime{TTL: 24 * time.Hour, Ruled: true, RuledAs: "logs/app.log"}) || len(log.GuestNames) != 1 || log.Named.IsZero() ||
		!video.Cold || video.TierSet.IsZero() || video.Lifetime.At.Year() != 2150 || !descriptions["logs/web.log"].Lifetime.Ingested {
		t.Errorf("its descriptions are %+v", descriptions)
	}
}
