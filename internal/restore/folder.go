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
		f.leadWithPresentName(file)
		return file.placeNames(report,
			func(_ int, name string) (Outcome, error) { return f.write(ctx, file, name) },
			func(placed, name string) (Outcome, error) { return f.link(ctx, file, placed, name) })
	})
}

// leadWithPresentName has the other names linked to the copy that seems to be there, if there is just one.
func (f folder) leadWithPresentName(file *File) {
	names, copies := file.AllNames(), map[uint64]bool{}
	present := 0
	for i, name := range slices.Backward(names) {
		if found, kind, err := f.tree.Look(name); err == nil && kind.IsRegular() && file.resemblesLocal(found) {
			present, copies[found.Inode] = i, true
		}
	}
	if len(copies) == 1 {
		file.Names, file.GuestNames = slices.Concat(names[present:present+1], names[:present], names[present+1:]), nil
	}
}

func (f *File) localTime() time.Time {
	return cmp.Or(entry.ParseMtime(f.Headers[entry.MtimeField]), f.Modified)
}

func (f *File) resemblesLocal(found localtree.Stamp) bool {
	return found.Size == f.Size && sameTime(found.Modified.Time(), f.localTime())
}

func (f folder) write(ctx context.Context, file *File, name string) (Outcome, error) {
	if marked, isMarker := strings.CutSuffix(name, "/"); isMarker && file.Size == 0 { // That is how S3's tools show an empty folder.
		return outcomeOf(f.tree.MakeFolder(marked))
	}
	found, kind, err := f.tree.Look(name)
	switch {
	case errors.Is(err, fs.ErrNotExist), kind.IsDir():
	case err != nil:
		return outcomeOf(err)
	case kind.IsRegular() && file.resemblesLocal(found):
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
	return outcomeOf(f.tree.WriteAround(name, copying.Bytes{Reader: file.content(ctx), Holes: file.Holes}, file.Size, file.localTime(), f.over(found)))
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
	return file.equals(ctx, aroundHoles(local, file))
}

// link counts an equal file as present unless it may replace it. A run that had only some of the names has made that, and it may be in use.
func (f folder) link(ctx context.Context, file *File, placed, name string) (Outcome, error) {
	found, _, err := f.tree.Look(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return outcomeOf(err)
	}
	if same, alike := f.tree.Relate(placed, name); same {
		return Outcome{Result: Present}, nil
	} else if alike && f.existing != Overwrite && found.Names < int64(len(file.AllNames())) {
		if equal, _ := f.compare(ctx, file, name); equal { // One that cannot be read stays.
			return Outcome{Result: Present}, nil
		}
	}
	return outcomeOf(f.tree.Link(placed, name, f.over(found)))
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
