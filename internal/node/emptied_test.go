package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
)

func TestAFolderThatIsAwayIsNotVouchedFor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "slabs")
	slabs, err := disk.OpenPinned(path)
	if err != nil {
		t.Fatal(err)
	}
	want := func(deleted bool, when string, err error) {
		t.Helper()
		if err != nil || markWasDeleted(slabs) != deleted {
			t.Fatalf("%s, the mark counts as deleted: %t (%v)", when, markWasDeleted(slabs), err)
		}
	}
	want(false, "with the folder away", errors.Join(disk.Replace(slabs, emptiedFile, nil), os.Rename(path, path+".away")))
	want(false, "with another in its place", os.Mkdir(path, 0o700))
	want(false, "with the folder back", errors.Join(os.Remove(path), os.Rename(path+".away", path)))
	want(true, "on the operator's word", slabs.Remove(emptiedFile))
}
