package backup_test

import (
	"errors"
	"maps"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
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

// replacedFile loses its name to a new file after the round has found its changes, and before it reads them.
func replacedFile(t *testing.T, cluster *testcluster.Cluster, file client.File, place string) {
	backUp(t, cluster, place)
	wrote(t)(file.Put(t.Context(), strings.NewReader("old")))
	gateway, err := url.Parse(cluster.Gateways[0])
	must(t, err)
	successor := connect(t, cluster).File("default", "successor")
	replace := sync.OnceValue(func() error {
		_, putErr := successor.Put(t.Context(), strings.NewReader("new"))
		_, renameErr := successor.Rename(t.Context(), file)
		return errors.Join(putErr, renameErr)
	})
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		if r.SetURL(gateway); r.In.URL.Path == "/v1/exports" {
			_ = replace() // Its error is checked below.
		}
	}})
	defer proxy.Close()
	c, err := client.New(client.Cluster{Gateways: []string{proxy.URL}, AdminToken: cluster.AdminToken, Token: cluster.Token}, client.Options{})
	must(t, err)
	defer c.Close()
	archive, err := backup.OpenOrCreate(t.Context(), store.Folder(place), nil)
	must(t, err)
	summary, err := (&backup.Job{Archive: archive, Client: c, RetryFor: time.Minute}).Round(t.Context())
	must(t, errors.Join(err, replace()))
	folder := t.TempDir()
	wantExit(t, cluster, 0, "restore", place, "--to", folder)
	if got := readFolder(t, folder); summary.Scanned || got["default/replaced"] != "new" {
		t.Errorf("a round of %+v has %v", summary, got)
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
