package recording

import "slices"

// A busy pipeline never falls silent, so a delete would wait for megabytes, while its segments fill the quota. But ffmpeg deletes
// a segment only behind the playlist that has dropped it. Once that has been stored, nothing that the delete must follow is on its way.

// longestWindow is how many files a playlist may list to be followed. A longer one is hardly short of room.
const longestWindow = 1024

// listing is what is known of a name from the last playlist that listed it, or of a playlist from its last put.
type listing struct {
	// place is that of the playlist's connection, and number that of its put.
	place, number uint64
	// playlist is the key of that playlist's own listing.
	playlist uint64
	tooLong  bool
}

// maySlide reports whether a playlist is worth reading for the sake of its deletes.
func (u *Upload) maySlide() bool {
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	last, _ := u.all.listings.Peek(u.keyOf(playlist, u.name))
	return u.pipelined && (!last.tooLong || last.place != u.place)
}

// noteListed follows a write that has been stored.
func (u *Upload) noteListed() {
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	if u.role == deletion {
		u.all.listings.Remove(u.keyOf(segment, u.name))
	}
	if !u.pipelined || u.listed == nil {
		return
	}
	own := listing{place: u.place, number: u.number, playlist: u.keyOf(playlist, u.name), tooLong: len(u.listed) > longestWindow}
	if u.all.listings.Add(own.playlist, own); !own.tooLong {
		for _, name := range u.listed {
			u.all.listings.Add(u.keyOf(segment, name), own)
		}
	}
}

// hasLeftItsWindow reports whether this is the delete of a file that a playlist on one of these connections has ceased to list.
func (u *Upload) hasLeftItsWindow(others []*Upload) bool {
	if u.role != deletion {
		return false
	}
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	last, known := u.all.listings.Peek(u.keyOf(segment, u.name))
	latest, _ := u.all.listings.Peek(last.playlist)
	return known && !latest.tooLong && latest.place == last.place && latest.number > last.number &&
		slices.ContainsFunc(others, func(other *Upload) bool { return other.place == last.place })
}
