package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
)

// rememberedFiles is small because each lookup of a folder without a marker lists so many.
const rememberedFiles = 64

// folderState is what the cluster says of a prefix.
type folderState struct {
	exists, marked bool
	// markerID is empty if it is not known.
	markerID string
	// files has the first files below a folder without a marker.
	files []client.Entry
}

// stateOf takes the folder that last had the prefix, or nil.
func (m *Mount) stateOf(prefix string, known *folder) (folderState, error) {
	if marker, err := m.file(prefix).Stat(m.ctx); !errors.Is(err, client.ErrNotFound) {
		if !marker.Expires.IsZero() { // Its folder may outlast it.
			marker.FileID = ""
		}
		return folderState{exists: err == nil, marked: err == nil, markerID: marker.FileID}, err
	}
	if known != nil {
		if last := known.lastSeen.Load(); last != nil && m.stillHasOneOf(last.files) {
			return *last, nil
		}
	}
	first, err := m.firstKeys(m.ctx, prefix, rememberedFiles)
	return folderState{exists: len(first) > 0, files: first}, err
}

// stillHasOneOf can show that a folder exists while a shard is down, which a listing cannot.
func (m *Mount) stillHasOneOf(files []client.Entry) bool {
	const mostTried, patience = 4, 2 * time.Second
	return slices.ContainsFunc(files[:min(len(files), mostTried)], func(file client.Entry) bool {
		ctx, cancel := context.WithTimeout(m.ctx, patience)
		defer cancel()
		_, err := m.file(file.Key).Stat(ctx)
		return err == nil
	})
}

func (m *Mount) firstKeys(ctx context.Context, prefix string, count int) ([]client.Entry, error) {
	var found []client.Entry
	for after := ""; ; {
		page, err := m.client.ListPage(ctx, m.options.Bucket, prefix, after, count-len(found))
		if found, after = append(found, page.Files...), page.Next; err != nil || after == "" || len(found) == count {
			return found, err
		}
	}
}

func (d *folder) remember(state folderState) {
	if d.marked.Store(state.marked); state.exists {
		d.lastSeen.Store(&state)
	}
	if state.markerID != "" {
		d.markerID.CompareAndSwap(nil, &state.markerID)
	}
}

// mark makes sure that the folder outlasts its files.
func (d *folder) mark() error {
	marker, errno := d.keyFor("")
	if errno != 0 {
		return errno
	} else if d.IsRoot() || d.marked.Load() {
		return nil
	}
	if errno := d.checkPresent(); errno != 0 {
		return errno
	}
	state, err := d.m.createMarker(marker)
	if err != nil && !isTaken(err) {
		return err
	}
	d.remember(state)
	return nil
}

// createMarker makes one that no rule expires, or programs could write no more logs once the last had gone.
func (m *Mount) createMarker(prefix string) (folderState, error) {
	marker, err := m.create(prefix, client.WithExpiry(client.Never()), client.WithMtime(time.Now()))
	return folderState{exists: true, marked: true, markerID: marker.FileID}, err
}

func (d *folder) setTime(moment time.Time) error {
	if err := d.mark(); err != nil {
		return err
	}
	d.sight.Store(nil)
	marker, _ := d.prefix()
	if marker == "" {
		return nil
	}
	var conditions []client.WriteOption
	if id := d.markerID.Load(); id != nil {
		conditions = append(conditions, client.IfFileID(*id))
	}
	_, err := d.m.file(marker).SetMtime(d.m.ctx, moment, conditions...)
	if !isElsewhere(err) {
		return err
	} else if d.IsRoot() { // It is given no marker, but one that it has is shown by the mounts above it.
		return nil
	}
	d.marked.Store(false)
	return syscall.ENOENT
}

// noteChange moves the folder's time after a change of its names. That change stands even if this fails.
func (d *folder) noteChange() {
	if err := d.setTime(time.Now()); err != nil && !errors.Is(err, syscall.ENOENT) {
		d.m.options.Warn(fmt.Errorf("set a folder's time: %w", err))
	}
}
