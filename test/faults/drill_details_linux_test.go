package faults

import (
	"bytes"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/testcluster"
)

// Keys that a careless program would take for one another.
var awkwardKeys = []string{"odd/a/b", "odd/a//b", "odd/a/./b", "odd/a/../b", "odd/a+b", "odd/a b", "odd/a%2Fb", "odd/ä", "odd/" + strings.Repeat("k", 1020)}

var keptHeaders = []string{"Content-Type: text/html", "Cache-Control: max-age=7", "Content-Disposition: attachment"}

// The workload sends plain names and no headers of its own. This drill has the others, and the conditions of reads.
func TestNamesHeadersAndConditionsOutliveFaults(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.run(func() {
		etags := map[string]string{}
		for _, key := range awkwardKeys {
			etags[key] = d.ask(d.cluster.Gateway(0), "PUT", literalPath(key), key, slices.Concat(keptHeaders, []string{"Idempotency-Key: put"})...).Want(t, http.StatusOK).Header.Get("ETag")
		}
		d.strike(&history.Fault{Kind: "kill all"}, d.killFor(0, d.cluster.Nodes...))
		// A bare plus may mean either name, so it must not move a file over the one with a space.
		d.ask(d.cluster.Gateway(1), "POST", literalPath("odd/a/b")+"?rename=default/odd/a+b", "", "Idempotency-Key: rename").Want(t, http.StatusBadRequest)
		for index := range d.cluster.Gateways {
			for _, key := range awkwardKeys {
				d.wantAsPut(d.cluster.Gateway(index), key, etags[key])
				d.ask(d.cluster.Gateway(index), "POST", literalPath(key)+"?repack", "")
			}
		}
		d.wantNoNamesInMetrics()
		d.wantDownloadsWholeOrNone()
	})
}

func literalPath(key string) string { return "/v1/files/default/" + url.PathEscape(key) }

// wantAsPut looks at a file that holds its own key.
func (d *drill) wantAsPut(gateway testcluster.Endpoint, key, etag string) {
	t := d.t
	get := func(headers ...string) testcluster.Answer {
		return d.ask(gateway, "GET", literalPath(key), "", headers...)
	}
	whole := get().Want(t, http.StatusOK).WantBody(t, []byte(key))
	for _, header := range slices.Concat(keptHeaders, []string{"ETag: " + etag, "Content-Security-Policy: sandbox", "X-Content-Type-Options: nosniff"}) {
		if name, want, _ := strings.Cut(header, ": "); whole.Header.Get(name) != want {
			t.Errorf("%s has %s %q, not %q", key, name, whole.Header.Get(name), want)
		}
	}
	get("If-None-Match: "+etag).Want(t, http.StatusNotModified)
	get(`If-Match: "another"`).Want(t, http.StatusPreconditionFailed)
	get("Quarry-If-Size: 1").Want(t, http.StatusPreconditionFailed)
	get("If-Unmodified-Since: "+time.Unix(1e9, 0).UTC().Format(http.TimeFormat)).Want(t, http.StatusPreconditionFailed)
	get("Range: bytes=-2", "If-Range: "+etag).Want(t, http.StatusPartialContent).WantBody(t, []byte(key[len(key)-2:]))
	get("Range: bytes=2-", `If-Range: "another"`).Want(t, http.StatusOK).WantBody(t, []byte(key))
}

func (d *drill) wantNoNamesInMetrics() {
	for _, node := range d.cluster.Nodes {
		metrics := d.ask(node.Endpoint(), "GET", "/metrics", "").Want(d.t, http.StatusOK).Body
		for _, secret := range []string{"odd/", d.cluster.Token, d.cluster.AdminToken, d.cluster.S3.SecretKey} {
			if bytes.Contains(metrics, []byte(secret)) {
				d.t.Errorf("the metrics of %s contain %q", node.Name, secret)
			}
		}
	}
}

// wantDownloadsWholeOrNone kills a download that waits for the stores, and then lets one finish.
func (d *drill) wantDownloadsWholeOrNone() {
	t, key, stores := d.t, awkwardKeys[0], d.cluster.Role("store")
	target := filepath.Join(t.TempDir(), "download")
	wantTarget := func(want string) {
		if got, err := os.ReadFile(target); err != nil || string(got) != want {
			t.Errorf("the target of a download has %q, not %q: %v", got, want, err)
		}
	}
	must(t, os.WriteFile(target, []byte("as it was"), 0o600))
	d.strike(&history.Fault{Kind: "kill a download while the stores are paused"}, func() {
		testcluster.PauseTogether(t, stores...)
		defer d.each(stores, (*node).Resume)
		download := d.quarry("get", "default/"+key, target)
		time.Sleep(time.Second)
		download.Kill(t)
		wantTarget("as it was")
	})
	d.quarry("get", "default/"+key, target).Must(t)
	wantTarget(key)
}
