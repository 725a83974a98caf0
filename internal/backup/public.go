package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

// A point makes no version public that may never have been.
//
// A cluster before version 10 does not show that a prefix was closed and reopened between two readings of its settings.
// But a version that was there both before and after one reading has been as public as that says. The census or the feed
// shows that of the versions that a round does not fetch, for its first reading. The others are looked at again after its last.

// errInDoubt has a round fetch what has changed since it began.
var errInDoubt = errors.New("files under a public prefix have changed during the round")

// sighting is a version that a round has fetched, with its names under public prefixes.
type sighting struct {
	rewrite, stamp uint64
	names          []string
}

func (r *round) noteSighting(file *client.Exported) {
	names := slices.DeleteFunc(slices.Clone(file.Names), func(name string) bool { return !r.watched.Shows(name) }) // A guest name opens nothing.
	if len(names) > 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.sightings[file.FileID] = sighting{file.RewriteVersion, file.Stamp, names}
	}
}

// namesInDoubt returns the public names of the fetched versions that are no longer there.
func (r *round) namesInDoubt(ctx context.Context) (names []string, _ error) {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(r.sightings)), client.MaxExported) {
		wanted := make([]client.Wanted, len(ids))
		for i, id := range ids {
			wanted[i].FileID, wanted[i].SkipBytes = id, true
		}
		err := r.Client.Export(ctx, wanted, func(now *client.Exported, _ io.Reader) error {
			if seen := r.sightings[now.FileID]; now.Refusal == nil && seen.rewrite == now.RewriteVersion && seen.stamp == now.Stamp {
				delete(r.sightings, now.FileID)
			}
			return nil
		})
		if err != nil && !errors.Is(err, client.ErrUnavailable) { // The rest stay in doubt.
			return nil, err
		}
	}
	for _, seen := range r.sightings {
		names = append(names, seen.names...)
	}
	return names, nil
}

// noteStandIn is for a last good version that takes the names of another. It counts as private unless its last point showed it.
func (r *round) noteStandIn(kept *file, now *client.Exported, last restore.Public) {
	shown, carried := r.chain.carriedShown[now.FileID]
	if !carried {
		shown = slices.ContainsFunc(kept.names(), func(name string) bool { return last.Shows(name) && !slices.Contains(now.GuestNames, name) })
	}
	if !shown {
		r.private = append(r.private, now.Names...)
	}
}

// closePrefixes keeps a point from showing some names to anyone.
func (r *round) closePrefixes(h *header, names []string) {
	public := restore.PublicIn(h.Buckets)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if public.Shows(name) {
			bucket, key, _ := strings.Cut(name, "/")
			h.Buckets[bucket] = restore.Hiding(h.Buckets[bucket], key)
			public = restore.PublicIn(h.Buckets)
			r.Warn(fmt.Errorf("the prefix of %q is private in this point, whose version of that file may never have been public", name))
		}
	}
}
