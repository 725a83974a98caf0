package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

func TestTheSizeOfAFileThatWasAlsoListedIsForgottenWithIt(t *testing.T) {
	sizes := kernelSizes{RawFileSystem: fuse.NewDefaultRawFileSystem(), byNode: map[uint64]*kernelSize{}}
	sizes.noteEntry(&fuse.EntryOut{NodeId: 2, Attr: fuse.Attr{Mode: fuse.S_IFREG}}, fuse.OK)
	if sizes.Forget(2, 2); len(sizes.byNode) > 0 {
		t.Error("it is kept")
	}
}
