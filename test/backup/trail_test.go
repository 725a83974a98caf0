package backup_test

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

// lossy answers each read of a file as if its bytes were lost, until some are written.
type lossy struct{ mended atomic.Bool }

func (l *lossy) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPatch || r.Method == http.MethodPut {
		l.mended.Store(true)
	} else if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/v1/files/") && !l.mended.Load() {
		return &http.Response{StatusCode: http.StatusGone, Body: io.NopCloser(strings.NewReader(`{"code": "data_lost", "message": "lost"}`))}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestARestoreMendsAFileOfTheTrail(t *testing.T) {
	c, bucket := begin(t)
	cluster, err := client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json"))
	must(t, err)
	const key = "audit/2027-01-01/00-gateway-1-0123456789abcdef.log"
	for _, newer := range []string{"", "newer\n"} {
		_, err := c.File(bucket, key).Put(t.Context(), strings.NewReader("????\n"+newer))
		must(t, err)
		behind, err := client.New(cluster, client.Options{Transport: new(lossy)})
		must(t, err)
		t.Cleanup(behind.Close)
		name := bucket + "/" + key
		wantRestore(t, restore.IntoCluster(behind, restore.Overwrite), map[string]restore.Result{name: restore.Restored}, oldFile([]byte("line\n"), name))
		if _, content := export(t, c, name); string(content) != "line\n"+newer {
			t.Errorf("the file holds %q", content)
		}
	}
}
