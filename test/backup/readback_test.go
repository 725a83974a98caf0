package backup_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/localtree"
	"fernhill.example/quarry/internal/restore"
)

var fragile = []byte("as it was sent")

// spoilingWire changes the fragile bytes in each request.
type spoilingWire struct{}

func (spoilingWire) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.ContentLength > 0 {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return nil, err
		}
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, fragile, bytes.ToUpper(fragile))))
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestAFileThatIsSpoiltOnItsWayIsNotCalledRestored(t *testing.T) {
	_, bucket := begin(t)
	described, err := client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json"))
	must(t, err)
	c, err := client.New(described, client.Options{Transport: spoilingWire{}})
	must(t, err)
	sparse, want := oldFile(fragile, bucket+"/sparse"), map[string]restore.Result{bucket + "/sound": restore.Restored}
	sparse.Size, sparse.Holes = sparse.Size+1<<30, []client.ByteRange{{Length: 1 << 30}}
	for _, key := range []string{"small", "link", "large", "sparse"} {
		want[bucket+"/"+key] = restore.Failed
	}
	wantRestore(t, restore.IntoCluster(c, restore.Keep), want, sparse, oldFile(fragile, bucket+"/small", bucket+"/link"),
		oldFile([]byte("other"), bucket+"/sound"), oldFile(append(make([]byte, 2*mib), fragile...), bucket+"/large"))
}

// happening is an empty reader that does something when its turn comes.
type happening func()

func (h happening) Read([]byte) (int, error) {
	h()
	return 0, io.EOF
}

func TestAFileThatItsDiskHasSpoiltDoesNotGetItsName(t *testing.T) {
	folder, file := t.TempDir(), oldFile([]byte("ab"), "bucket/key")
	tree, err := localtree.Open(folder)
	must(t, err)
	file.Open = func(context.Context) io.Reader {
		return io.MultiReader(strings.NewReader("a"), happening(func() {
			_ = os.WriteFile(filepath.Join(folder, "bucket", copying.LocalDraft("bucket/key")), []byte("x"), 0o600)
		}), strings.NewReader("b"))
	}
	wantRestore(t, restore.IntoFolder(tree, restore.Keep), map[string]restore.Result{"bucket/key": restore.Failed}, file)
	must(t, tree.Close())
	if found := readFolder(t, folder); len(found) > 0 {
		t.Errorf("it has %q", found)
	}
}
