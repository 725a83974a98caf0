package restore

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// aroundHoles reads a local file for a comparison, which can skip only the holes that both sides have.
func aroundHoles(local *os.File, other *File) copying.Bytes {
	var holes []client.ByteRange
	if other.Holes != nil {
		holes = localHoles(local, other.Size)
	}
	var parts []io.Reader
	for part := range client.Between(holes, 0, other.Size) {
		parts = append(parts, io.NewSectionReader(local, part.Offset, part.Length))
	}
	return copying.Bytes{Reader: io.MultiReader(parts...), Holes: holes}
}

// localHoles returns those below a size, as far as the file system tells. The others are read as zeros.
func localHoles(local *os.File, size int64) (holes []client.ByteRange) {
	for end := int64(0); end < size; {
		start, err := local.Seek(end, unix.SEEK_HOLE)
		if err != nil || start < end {
			break
		}
		if end, err = local.Seek(start, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) { // No data follows.
			end, err = local.Seek(0, io.SeekEnd)
		}
		if end = min(end, size); err != nil || end <= start {
			break
		}
		holes = append(holes, client.ByteRange{Offset: start, Length: end - start})
	}
	return holes
}
