package restore

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/localtree"
)

// To read these zeros would take far longer than a test may.
func TestALocalFileIsComparedWithoutReadingItsHoles(t *testing.T) {
	const size = 8 << 40
	folder, then := t.TempDir(), time.Unix(1e9, 0)
	tree, err := localtree.Open(folder)
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()
	file := File{
		Description: client.Description{Names: []string{"b/disk"}, Modified: then}, Size: size,
		Holes: []client.ByteRange{{Offset: 1, Length: size/2 - 1}, {Offset: size/2 + 1, Length: size/2 - 1}},
		Open:  func(context.Context) io.Reader { return strings.NewReader("az") },
	}
	want := func(result Result) {
		t.Helper()
		var got Outcome
		err := Run(t.Context(), IntoFolder(tree, Keep), func(yield func(File, error) bool) { yield(file, nil) }, func(o Outcome) { got = o })
		if err != nil || got.Result != result {
			t.Fatalf("got %+v and %v, want %s", got, err, result)
		}
	}
	want(Restored)
	want(Present)
	path := filepath.Join(folder, "b", "disk")
	local, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer local.Close()
	change := func(errs ...error) {
		t.Helper()
		if err := errors.Join(append(errs, os.Chtimes(path, then, then))...); err != nil {
			t.Fatal(err)
		}
	}
	for i, result := range []Result{Taken, Present} { // A byte in a hole differs, and a stored zero does not.
		_, err = local.WriteAt([]byte{"x\x00"[i]}, size/4)
		change(err)
		want(result)
	}
	change(local.Truncate(1), local.Truncate(size)) // A hole takes the place of the second byte.
	want(Taken)
}
