package backup_test

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestOnlyTheFirstRoundLooksAtEveryFile(t *testing.T) {
	t.Parallel()
	cluster, place := testcluster.Start(t, small), t.TempDir()
	c, ctx, done := connect(t, cluster), t.Context(), wrote(t)
	file := func(key string) client.File { return c.File("default", key) }
	for _, key := range strings.Fields("same grown patched cut deleted renamed replaced replacing linked cold") {
		done(file(key).Put(ctx, strings.NewReader(key)))
	}
	cluster.File(t, "expired").Put([]byte("expired"), "Quarry-TTL: 5000")
	if summary := backUp(t, cluster, place); !summary.Scanned {
		t.Errorf("the first round: %+v", summary)
	}

	done(file("grown").Append(ctx, []byte("!")))
	done(file("new").Append(ctx, []byte("new")))
	done(file("patched").Overwrite(ctx, 0, []byte("m")))
	done(file("cut").Truncate(ctx, 1))
	must(t, file("deleted").Delete(ctx))
	done(file("renamed").Rename(ctx, file("elsewhere")))
	done(file("replacing").Rename(ctx, file("replaced")))
	done(file("linked").Link(ctx, file("linked-too")))
	done(file("cold").SetTier(ctx, client.Cold))
	cluster.File(t, "expired").Put([]byte("soon"), "Quarry-TTL: 0.05")
	for _, err := file("expired").Stat(ctx); !errors.Is(err, client.ErrNotFound); _, err = file("expired").Stat(ctx) {
		must(t, err)
		time.Sleep(10 * time.Millisecond)
	}
	if summary := backUp(t, cluster, place); summary.Scanned || summary.ChangedFiles != 11 {
		t.Errorf("after one change of each kind: %+v", summary)
	}
	if summary := backUp(t, cluster, place); summary.Scanned || summary.ChangedFiles != 0 {
		t.Errorf("after no change: %+v", summary)
	}

	folder, want := t.TempDir(), map[string]string{
		"same": "same", "grown": "grown!", "new": "new", "patched": "matched", "cut": "c", "elsewhere": "renamed",
		"replaced": "replacing", "linked": "linked", "linked-too": "linked", "cold": "cold",
	}
	wantExit(t, cluster, 0, "restore", place, "--to", folder)
	if got := readFolder(t, folder+"/default"); !maps.Equal(got, want) {
		t.Errorf("restored %v", got)
	}
}

func TestTheFeedRefusesWhatIsNoCursor(t *testing.T) {
	c, _ := begin(t)
	cursor, err := c.ChangesCursor(t.Context())
	must(t, err)
	for _, bad := range []string{"", "?", cursor + ".1", "1", "-1.1.1.1"} {
		if _, err := c.Changes(t.Context(), bad, cursor); !errors.Is(err, client.ErrBadRequest) {
			t.Errorf("from %q: %v", bad, err)
		}
	}
	if page, err := c.Changes(t.Context(), "zzzzzzzzzzz.1.1.1", cursor); err != nil || !page.Stale {
		t.Errorf("from a cursor that was never given: %+v, %v", page, err)
	}
}
