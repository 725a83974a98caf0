package mount

import (
	"math"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// atEnd is the offset of an append. The kernel's own is stale as soon as another host appends.
const atEnd = math.MaxInt64

// appendMarker goes by each write's flags, as fcntl can set O_APPEND at any time.
type appendMarker struct{ fuse.RawFileSystem }

func markAppend(in *fuse.WriteIn) *fuse.WriteIn {
	if in.Flags&syscall.O_APPEND != 0 {
		in.Offset = atEnd
	}
	return in
}

func (a appendMarker) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	return a.RawFileSystem.Write(cancel, markAppend(in), data)
}

func (a appendMarker) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	return a.RawFileSystem.Writev(cancel, markAppend(in), data)
}
