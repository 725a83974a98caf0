package backup

import (
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/restore"
)

// A point makes no version public that may never have been.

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
