package restore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/localtree"
)

type folder struct {
	tree     *localtree.Tree
	existing localtree.Existing
}

// IntoFolder writes each name as the path BUCKET/KEY. Of the attributes it keeps the links and the time of modification.
func IntoFolder(tree *localtree.Tree, existing Existing) Target {
	if existing == Overwrite {
		return folder{tree, localtree.Replace}
	}
	return folder{tree, localtree.Keep}
}

func (f folder) put(ctx context.Context, files []File, report func(Outcome)) error {
	return eachFile(ctx, len(files), func(ctx context.Context, i int) error {
		file := &files[i]
		return file.placeNames(report,
			func(_ int, name string) (Outcome, error) { return f.write(ctx, file, name) },
			func(placed, name string) (Outcome, error) { return outcomeOf(f.tree.Link(placed, name, f.existing)) })
	})
}

func (f folder) write(ctx context.Context, file *File, name string) (Outcome, error) {
	if marked, isMarker := strings.CutSuffix(name, "/"); isMarker && file.Size == 0 { // That is how S3's tools show an empty folder.
		return outcomeOf(f.tree.MakeFolder(marked))
	}
	modified := cmp.Or(entry.ParseMtime(file.Headers[entry.MtimeField]), file.Modified)
	switch found, err := f.tree.Stat(name); {
	case err != nil || found.IsDir():
	case found.Mode().IsRegular() && found.Size() == file.Size && sameTime(found.ModTime(), modified):
		return Outcome{Result: Present}, nil
	case f.existing == localtree.Keep:
		return Outcome{Result: Taken}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	content := file.content(ctx)
	if file.Holes == nil {
		return outcomeOf(f.tree.Write(name, content, modified, f.existing))
	}
	return outcomeOf(f.tree.Fill(name, modified, f.existing, func(sparse *os.File) error {
		for part := range client.Between(file.Holes, 0, file.Size) {
			if _, err := io.CopyN(io.NewOffsetWriter(sparse, part.Offset), content, part.Length); err != nil {
				return err
			}
		}
		return sparse.Truncate(file.Size)
	}))
}

// sameTime allows for the file systems that keep only tenths of microseconds. With a coarser one,
// two versions could not be told apart, so a file there counts as another.
func sameTime(stored, wanted time.Time) bool {
	return stored.Equal(wanted) || stored.Equal(wanted.Truncate(100*time.Nanosecond))
}

func outcomeOf(err error) (Outcome, error) {
	hitsAll := func(errno syscall.Errno) bool { return errors.Is(err, errno) }
	switch {
	case err == nil:
		return Outcome{Result: Restored}, nil
	case errors.As(err, new(unreadable)):
	case errors.Is(err, fs.ErrExist):
		return Outcome{Result: Taken}, nil
	case slices.ContainsFunc([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EIO}, hitsAll):
		return Outcome{}, err
	}
	return Outcome{Result: Failed, Err: err}, nil
}
