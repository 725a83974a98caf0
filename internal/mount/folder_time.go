package mount

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// The cluster keeps no time for a folder, and only mounts set a marker's. So a folder's time is found by listing it.
// In doubt it is too late rather than too early, as cleanups delete the folders that seem old.

const listingsAtOnce = 8

// folderNames is what a listing says of a folder.
type folderNames struct {
	digest string
	// markerTime is zero without a marker.
	markerTime time.Time
	// lastWrite is the latest of its files' writes, links and renames.
	lastWrite time.Time
	folders   []string
}

// sight is the time that a folder shows until its names or its marker's time change.
type sight struct {
	digest            string
	markerTime, shown time.Time
}

// namesOf asks at each name whether it may go on.
func (m *Mount) namesOf(ctx context.Context, prefix string, goesOn func() bool) (names folderNames, _ error) {
	sum := sha256.New()
	for entry, err := range m.client.ListFolder(ctx, m.options.Bucket, prefix) {
		switch name := strings.TrimPrefix(entry.Key, prefix); {
		case err != nil:
			return names, err
		case !goesOn():
			return names, errOverBudget
		case name == "":
			names.markerTime = entry.Time()
		case name != "/": // That has only keys that are no paths, such as a rename's claim.
			_, _ = fmt.Fprintf(sum, "%q%s", name, entry.FileID) // A hash never fails.
			if names.lastWrite = latest(names.lastWrite, entry.Modified); entry.Folder {
				names.folders = append(names.folders, entry.Key)
			}
		}
	}
	names.digest = fmt.Sprintf("%.12x", sum.Sum(nil))
	return names, nil
}

func latest(moments ...time.Time) time.Time { return slices.MaxFunc(moments, time.Time.Compare) }

func timeText(moment time.Time) string { return moment.UTC().Format(time.RFC3339Nano) }

// modified is the present if the cluster does not tell in time.
func (d *folder) modified() time.Time {
	wait := sightWait
	if d.IsRoot() {
		wait = rootSightWait
	}
	ctx, cancel := context.WithTimeout(d.m.ctx, wait)
	defer cancel()
	prefix, placed := d.prefix()
	if !placed {
		return time.Now()
	}
	names, listed := d.namesWithinBudget(ctx, prefix)
	if !listed {
		return time.Now()
	}
	last, shown := d.sight.Load(), time.Now()
	switch sameMarker := last != nil && last.markerTime.Equal(names.markerTime); {
	case sameMarker && last.digest == names.digest:
		return last.shown
	case !sameMarker && !names.markerTime.IsZero():
		var err error
		if shown, err = d.m.lastChange(ctx, prefix, names); err != nil {
			return time.Now()
		}
	}
	d.sight.Store(&sight{names.digest, names.markerTime, shown})
	return shown
}

// lastChange is the marker's time, unless there is a sign that another client has changed a name since.
func (m *Mount) lastChange(ctx context.Context, prefix string, names folderNames) (time.Time, error) {
	marker, err := m.file(prefix).Stat(ctx)
	note := noteOf(marker)
	wasSet := note.setTime == timeText(names.markerTime)
	if wasSet && note.names == names.digest {
		return names.markerTime, nil
	}
	if err != nil || wasSet || time.Since(names.markerTime).Abs() < clockSlack {
		return time.Now(), err
	}
	// An inner folder is at least as old as any key in it.
	made := make([]time.Time, len(names.folders))
	var listings errgroup.Group
	listings.SetLimit(listingsAtOnce)
	for i, inner := range names.folders {
		listings.Go(func() error {
			first, err := m.firstKeys(ctx, inner, 1)
			if len(first) > 0 {
				made[i] = first[0].Modified
			}
			return err
		})
	}
	err = listings.Wait()
	return latest(append(made, names.markerTime, names.lastWrite)...), err
}

// keepTime gives a folder a time that holds for as long as it has the same names.
func (d *folder) keepTime(moment time.Time) error {
	if err := d.setTime(moment); err != nil {
		return err
	}
	prefix, _ := d.prefix()
	names, err := d.m.namesOf(d.m.ctx, prefix, func() bool { return true })
	if err != nil {
		return err
	}
	if d.sight.Store(&sight{names.digest, names.markerTime, moment}); names.markerTime.IsZero() {
		return nil
	}
	marker, err := d.m.file(prefix).Stat(d.m.ctx)
	if err != nil {
		return err
	}
	note := noteOf(marker)
	note.names, note.setTime = names.digest, timeText(moment)
	return d.m.putNote(prefix, marker, note, moment)
}
