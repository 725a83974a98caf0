package mount

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
)

// These bound the search for a folder's rename, which a spool needs each time that all its files have changed.
const departureKeys, departureNeighbours = 10_000, 100

var errTooManyKeys = errors.New("the bucket has too many keys to rule out a folder's rename")

// departure is the rename that a folder may have had since its last state. That leaves nothing but the marker under the new name.
type departure struct {
	m      *Mount
	prefix string
	last   folderState
	// after is when the folder was last known to have the prefix. That is by this host's clock, so an earlier rename counts if it has taken a known file along.
	after time.Time
}

// check gives ESTALE if it finds that marker, and errTooManyKeys if it may have missed it.
func (d departure) check(ctx context.Context) error {
	access, err := d.m.client.Access(ctx)
	if err != nil {
		return err
	}
	for _, within := range slices.Compact([]string{access.Prefix, d.m.options.Prefix}) {
		keys, err := d.m.firstKeys(ctx, within, departureKeys)
		if err == nil {
			err = d.checkAll(ctx, keys)
		}
		if err != nil || within == access.Prefix && len(keys) < departureKeys {
			return err
		}
	}
	keys, err := d.neighbours(ctx)
	if err != nil {
		return err
	}
	if err := d.checkAll(ctx, keys); err != nil {
		return err
	}
	return errTooManyKeys
}

// neighbours returns the last folders beside it, as a name with a date sorts behind the older ones.
func (d departure) neighbours(ctx context.Context) (folders []client.Entry, _ error) {
	parent, _ := path.Split(strings.TrimSuffix(d.prefix, "/"))
	seen := 0
	for entry, err := range d.m.client.ListFolder(ctx, d.m.options.Bucket, parent) {
		if err != nil {
			return nil, err
		} else if seen++; seen > departureKeys {
			break
		} else if entry.Folder {
			folders = append(folders, entry)
		}
	}
	return folders[max(0, len(folders)-departureNeighbours):], nil
}

func (d departure) checkAll(ctx context.Context, keys []client.Entry) error {
	earliest := slices.MinFunc(d.last.files, byTime).Modified.Add(-clockSlack)
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(listingsAtOnce)
	for _, entry := range keys {
		elsewhere := strings.HasSuffix(entry.Key, "/") && !strings.HasPrefix(d.prefix, entry.Key)
		own := entry.FileID == d.last.files[0].FileID
		if elsewhere && (entry.Folder || own || !entry.Modified.Before(earliest) && !d.m.unmoved.has(entry)) {
			checks.Go(func() error { return d.checkFolder(ctx, entry) })
		}
	}
	return checks.Wait()
}

// checkFolder gives ESTALE if the folder, or one above it, has become the one that is listed.
func (d departure) checkFolder(ctx context.Context, entry client.Entry) error {
	other := entry.Key
	marker, err := d.m.file(other).Stat(ctx)
	if isElsewhere(err) {
		return nil
	} else if err == nil && d.last.marked && marker.FileID == d.last.files[0].FileID {
		return syscall.ESTALE
	}
	note := noteOf(marker)
	if err == nil && marker.FileID == entry.FileID && len(note.formerPlaces) == 0 {
		d.m.unmoved.add(entry)
	}
	origins := note.placesAlong(d.prefix)
	if len(origins) == 0 {
		return err
	}
	// Its predecessors have such notes too, but they left before it had its files. Only a listing has the fractions of a second.
	first, err := d.m.firstKeys(ctx, other, 1)
	since := slices.MinFunc(d.last.files, byTime).Modified
	switch {
	case err != nil, len(first) > 0 && first[0].Modified.Before(since.Add(-clockSlack)):
		return err
	case len(first) == 0, first[0].Modified.After(latest(since, d.after)):
		return syscall.ESTALE
	}
	for _, origin := range origins { // The clocks cannot tell.
		if d.m.stillHasOneOf(ctx, other+strings.TrimPrefix(d.prefix, origin), d.last.files) {
			return syscall.ESTALE
		}
	}
	return ctx.Err()
}

func byTime(a, b client.Entry) int { return a.Modified.Compare(b.Modified) }

// unmovedMarkers has the times of those that tell of no rename, by their ids. It cannot go stale, as a rename changes that time.
type unmovedMarkers struct {
	mu    sync.Mutex
	times map[string]time.Time
}

func (u *unmovedMarkers) add(marker client.Entry) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.times == nil || len(u.times) > 4*departureKeys {
		u.times = map[string]time.Time{}
	}
	u.times[marker.FileID] = marker.Modified
}

func (u *unmovedMarkers) has(marker client.Entry) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.times[marker.FileID].Equal(marker.Modified)
}
