package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
)

// rememberedFiles is small because each lookup of a folder without a marker lists so many.
const rememberedFiles = 64

// folderState is what the cluster says of a prefix.
type folderState struct {
	exists, marked bool
	// files has the marker, or else the first files below the folder. Their keys lack the prefix.
	files []client.Entry
	note  markerNote
	// asked is when the mount began to ask, by its own clock.
	asked time.Time
	// left says that the folder has since been found to have gone. Only its marker can bring it back.
	left bool
}

func markedBy(marker client.Info) folderState {
	entry := client.Entry{FileID: marker.FileID, Modified: marker.Modified, Expires: marker.Expires}
	return folderState{exists: true, marked: true, files: []client.Entry{entry}, note: noteOf(marker)}
}

// permanent reports whether it has a marker that does not expire.
func (s folderState) permanent() bool { return s.marked && s.files[0].Expires.IsZero() }

func (s folderState) sharesFileWith(files []client.Entry) bool {
	return slices.ContainsFunc(s.files, func(own client.Entry) bool {
		return slices.ContainsFunc(files, func(file client.Entry) bool { return file.FileID == own.FileID && file.Key == own.Key })
	})
}

// stateOf takes the last state of the folder that had the prefix, or nil.
func (m *Mount) stateOf(ctx context.Context, prefix string, last *folderState) (state folderState, _ error) {
	defer func(asked time.Time) { state.asked = asked }(time.Now())
	if marker, err := m.file(prefix).Stat(ctx); !errors.Is(err, client.ErrNotFound) {
		return markedBy(marker), err
	}
	if last != nil && !last.marked && !last.left && m.stillHasOneOf(ctx, prefix, last.files) {
		return *last, nil
	}
	first, err := m.firstKeys(ctx, prefix, rememberedFiles)
	for i := range first {
		first[i].Key = strings.TrimPrefix(first[i].Key, prefix)
	}
	return folderState{exists: len(first) > 0, files: first}, err
}

// listedStateOf is stateOf with the folder's present files.
func (m *Mount) listedStateOf(ctx context.Context, prefix string, _ *folderState) (folderState, error) {
	return m.stateOf(ctx, prefix, nil)
}

// stillHasOneOf can show that a folder exists while a shard is down, which a listing cannot.
func (m *Mount) stillHasOneOf(ctx context.Context, prefix string, files []client.Entry) bool {
	const mostTried, patience = 4, 2 * time.Second
	return slices.ContainsFunc(files[:min(len(files), mostTried)], func(file client.Entry) bool {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		info, err := m.file(prefix + file.Key).Stat(ctx)
		return err == nil && info.FileID == file.FileID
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

// remember takes a state that is surely the folder's.
func (d *folder) remember(state folderState) {
	d.marked.Store(state.marked)
	d.lastSeen.Store(&state)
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
	if isTaken(err) {
		return d.checkSame(d.m.ctx)
	} else if err == nil {
		d.remember(state)
	}
	return err
}

// createMarker makes one that no rule expires, or programs could write no more logs once the last had gone.
func (m *Mount) createMarker(prefix string, options ...client.WriteOption) (folderState, error) {
	marker, err := m.create(prefix, append(options, client.WithExpiry(client.Never()), client.WithMtime(time.Now()))...)
	return markedBy(marker), err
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
	if id := d.markerID(); id != "" {
		conditions = append(conditions, client.IfFileID(id))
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
