package restore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/localtree"
)

type folder struct {
	tree     *localtree.Tree
	existing Existing
	// claims has, for each local file with several names that was found equal, the first name of the file that it stands for.
	claims *sync.Map
}

// IntoFolder writes each name as the path BUCKET/KEY. Of the attributes it keeps the links and the time of modification.
func IntoFolder(tree *localtree.Tree, existing Existing) Target {
	return folder{tree, existing, new(sync.Map)}
}

func (f folder) put(ctx context.Context, files []File, report func(Outcome)) error {
	return eachFile(ctx, len(files), func(ctx context.Context, i int) error {
		file := &files[i]
		return file.placeNames(report,
			func(_ int, name string) (Outcome, error) { return f.write(ctx, file, name) },
			func(placed, name string) (Outcome, error) { return f.link(ctx, file, placed, name) })
	})
}

func (f folder) write(ctx context.Context, file *File, name string) (Outcome, error) {
	if marked, isMarker := strings.CutSuffix(name, "/"); isMarker && file.Size == 0 { // That is how S3's tools show an empty folder.
		return outcomeOf(f.tree.MakeFolder(marked))
	}
	modified := cmp.Or(entry.ParseMtime(file.Headers[entry.MtimeField]), file.Modified)
	found, kind, err := f.tree.Look(name)
	switch {
	case errors.Is(err, fs.ErrNotExist), kind.IsDir():
	case err != nil:
		return outcomeOf(err)
	case kind.IsRegular() && found.Size == file.Size && sameTime(found.Modified.Time(), modified):
		if equal, err := f.compare(ctx, file, name); equal && f.claim(found, file) {
			return Outcome{Result: Present}, nil
		} else if errors.As(err, new(unreadable)) {
			return outcomeOf(err)
		}
		fallthrough
	default:
		if f.existing != Overwrite {
			return Outcome{Result: Taken}, nil
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return outcomeOf(f.tree.WriteAround(name, copying.Bytes{Reader: file.content(ctx), Holes: file.Holes}, file.Size, modified, f.over(found)))
}

// claim lets a local file stand for only one of two equal files, as a write to one would otherwise change the other.
func (f folder) claim(found localtree.Stamp, file *File) bool {
	if found.Names == 1 {
		return true
	}
	name := file.AllNames()[0]
	holder, _ := f.claims.LoadOrStore(localtree.Stamp{Inode: found.Inode, Size: found.Size, Modified: found.Modified}, name)
	return holder == name
}

func (f folder) compare(ctx context.Context, file *File, name string) (bool, error) {
	local, err := f.tree.OpenToRead(name)
	if err != nil {
		return false, err
	}
	defer local.Close()
	return file.equals(ctx, copying.Bytes{Reader: local})
}

// link also replaces an equal file, which a run that had only some of the names has made.
func (f folder) link(ctx context.Context, file *File, placed, name string) (Outcome, error) {
	found, _, err := f.tree.Look(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return outcomeOf(err)
	}
	existing := f.over(found)
	if same, alike := f.tree.Relate(placed, name); same {
		return Outcome{Result: Present}, nil
	} else if alike && found.Names < int64(len(file.AllNames())) {
		if equal, _ := f.compare(ctx, file, name); equal { // One that cannot be read stays.
			existing = localtree.Only(found)
		}
	}
	return outcomeOf(f.tree.Link(placed, name, existing))
}

// over takes the zero stamp for a place that was free.
func (f folder) over(found localtree.Stamp) localtree.Existing {
	if f.existing == Overwrite {
		return localtree.Only(found)
	}
	return localtree.Keep
}

// sameTime allows for the file systems that keep coarser times.
func sameTime(stored, wanted time.Time) bool {
	ticks := []time.Duration{time.Nanosecond, 100 * time.Nanosecond, 10 * time.Millisecond, time.Second, 2 * time.Second}
	return slices.ContainsFunc(ticks, func(tick time.Duration) bool { return stored.Equal(wanted.Truncate(tick)) })
}

func outcomeOf(err error) (Outcome, error) {
	switch {
	case err == nil:
		return Outcome{Result: Restored}, nil
	case errors.As(err, new(unreadable)):
	case errors.Is(err, fs.ErrExist):
		return Outcome{Result: Taken}, nil
	case copying.EndsRun(err), errors.Is(err, syscall.EIO):
		return Outcome{}, err
	}
	return Outcome{Result: Failed, Err: err}, nil
}
