package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
)

// A folder is its marker, as a file is its id. Without one it is known by its files. Once another
// folder has the prefix, a program that is still in the first must not reach that one's files.

// markerWait is how long a file that the folder is known to have had waits for the marker, whose shard may be down.
const markerWait = time.Second

// adoptionWait bounds the search for the rename of a folder that still has one of its files.
const adoptionWait = 5 * time.Second

// markerID is that of the folder's permanent marker, or empty.
func (d *folder) markerID() string {
	if last := d.lastSeen.Load(); last != nil && last.permanent() {
		return last.files[0].FileID
	}
	return ""
}

// markedAbove returns the first folder above it that has a permanent marker, or else the mount point. It is nil if that is not reached.
func (d *folder) markedAbove() *folder {
	for d = d.above(); d != nil && !d.IsRoot() && d.markerID() == ""; {
		d = d.above()
	}
	return d
}

// checkSame gives ESTALE if the folder has left its prefix.
func (d *folder) checkSame(ctx context.Context) error {
	_, err := d.presentState(ctx, d.m.stateOf)
	return err
}

// presentState is checkSame with a choice of how to ask, and returns the answer.
func (d *folder) presentState(ctx context.Context, ask func(context.Context, string, *folderState) (folderState, error)) (folderState, error) {
	if d.IsRoot() {
		return folderState{exists: true}, nil
	}
	prefix, placed := d.prefix()
	last, marked := d.lastSeen.Load(), d.markedAbove()
	if !placed || marked == nil {
		return folderState{}, syscall.ESTALE
	}
	state, err := ask(ctx, prefix, last)
	if err == nil && d.markerID() == "" {
		err = marked.checkSame(ctx)
	}
	if err != nil {
		return state, err
	}
	return state, d.recognize(ctx, prefix, last, state)
}

// recognize remembers a state that was asked for after the last one, or gives ESTALE if that is not the folder's.
func (d *folder) recognize(ctx context.Context, prefix string, last *folderState, state folderState) error {
	if last != nil && (!state.marked || !state.sharesFileWith(last.files)) {
		err := d.checkContinues(ctx, prefix, *last, state)
		if errors.Is(err, syscall.ESTALE) {
			left := *last
			left.left = true
			d.lastSeen.CompareAndSwap(last, &left)
		}
		if err != nil {
			return err
		}
	}
	// A file that is made during the folder's rename can stay behind, and so be its successor's.
	moving := last != nil && slices.ContainsFunc(state.files, func(file client.Entry) bool { return file.Key == claimName })
	if d.marked.Store(state.marked); state.exists && !moving {
		d.lastSeen.CompareAndSwap(last, &state)
	}
	return nil
}

// checkContinues is for a state that lacks the folder's last marker, if it had any.
func (d *folder) checkContinues(ctx context.Context, prefix string, last, state folderState) error {
	own, places := last.files, state.note.formerPlaces
	if last.marked {
		own = d.newestChildren()
	}
	kept := state.sharesFileWith(last.files) || state.marked && d.m.stillHasOneOf(ctx, prefix, own)
	cameBack := kept && !last.marked && slices.Contains(places, placeDigest(prefix))
	rename := departure{m: d.m, prefix: prefix, last: last, after: latest(last.asked, d.lastMove())}
	switch {
	case last.left, state.note.fresh, len(places) > 0 && !cameBack, last.permanent() && (state.marked && !kept || !state.exists):
		return syscall.ESTALE
	case !state.exists, kept && !state.marked:
		return nil
	case kept: // It has been given a marker, unless that file was moved back into its successor. A stopped shard must not lock it.
		search, cancel := context.WithTimeout(ctx, adoptionWait)
		defer cancel()
		if err := rename.check(search); errors.Is(err, syscall.ESTALE) {
			return err
		}
		return ctx.Err()
	case last.permanent():
		if _, err := d.m.file(prefix + claimName).Stat(ctx); err == nil {
			return syscall.ESTALE
		} else if !isElsewhere(err) && len(prefix+claimName) <= maxKeyBytes {
			return err
		}
	}
	above := d.above()
	if above == nil {
		return syscall.ESTALE
	} else if err := above.checkSame(ctx); err != nil {
		return err
	}
	err := rename.check(ctx)
	if !errors.Is(err, errTooManyKeys) {
		return err
	} else if last.permanent() && !d.m.stillHasOneOf(ctx, prefix, own) {
		return syscall.ESTALE
	}
	return nil
}

// newestChildren returns the folder's files that the kernel knows.
func (d *folder) newestChildren() (files []client.Entry) {
	for name, child := range d.Children() {
		if f, isFile := child.Operations().(*file); isFile {
			files = append(files, client.Entry{Key: name, FileID: f.id, Modified: f.seen.Load().Modified})
		}
	}
	slices.SortFunc(files, func(a, b client.Entry) int { return byTime(b, a) })
	return files
}

// hasHad reports whether a name is known to have had a file in this very folder.
func (d *folder) hasHad(name, id string) bool {
	last, known := d.lastSeen.Load(), d.childFile(name)
	return last != nil && !last.left && (known != nil && known.id == id || last.sharesFileWith([]client.Entry{{Key: name, FileID: id}}))
}
