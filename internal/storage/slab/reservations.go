package slab

import (
	"cmp"
	"slices"
)

// Reservation is the room that is kept for repacking a staging copy.
type Reservation struct {
	ID          ID
	StagedBytes int64
	// releasedBytes of those need no repack any more.
	releasedBytes int64
}

func (r Reservation) bytes() int64 { return max(r.StagedBytes-r.releasedBytes, 0) }

// Reservations returns those that still keep some room, in the order of their slabs.
func (e *Engine) Reservations() (open []Reservation) {
	e.index.mu.Lock()
	defer e.index.mu.Unlock()
	for _, r := range e.index.reservations {
		if r.bytes() > 0 {
			open = append(open, r)
		}
	}
	slices.SortFunc(open, func(a, b Reservation) int {
		return cmp.Or(cmp.Compare(a.ID.Slab, b.ID.Slab), cmp.Compare(a.ID.Copy, b.ID.Copy))
	})
	return open
}

// StagedBytes sums the staging copies that the engine knows for such.
func (e *Engine) StagedBytes() (bytes int64) {
	e.index.mu.Lock()
	defer e.index.mu.Unlock()
	for _, r := range e.index.reservations {
		bytes += r.StagedBytes
	}
	return bytes
}

// ReleaseReservation says how many of a copy's bytes, in all, have been repacked or deleted. An older, lower count is harmless.
func (e *Engine) ReleaseReservation(id ID, bytes int64) {
	e.index.changeReservation(id, func(r *Reservation, _ indexedCopy) { r.releasedBytes = max(r.releasedBytes, bytes) })
}

// RestoreReservation reserves the room for a copy whose bytes were staged before the engine started.
// Their repack may take growthBytes more. Doing so again is harmless, also with a lower count.
func (e *Engine) RestoreReservation(id ID, growthBytes int64) {
	e.index.changeReservation(id, func(r *Reservation, held indexedCopy) {
		r.StagedBytes = max(r.StagedBytes, held.storedBytes+growthBytes)
	})
}

// CorrectReservation replaces a restored reservation, once the copy's growth is known and it takes no more bytes.
func (e *Engine) CorrectReservation(id ID, growthBytes int64) {
	e.index.changeReservation(id, func(r *Reservation, held indexedCopy) {
		r.StagedBytes, r.releasedBytes = held.storedBytes+growthBytes, 0 // What was released was a part of the former count.
	})
}

func (i *index) reserve(id ID, bytes int64) {
	i.changeReservation(id, func(r *Reservation, _ indexedCopy) { r.StagedBytes += bytes })
}

// changeReservation does nothing if the copy has been deleted.
func (i *index) changeReservation(id ID, change func(*Reservation, indexedCopy)) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if held, known := i.copies.Get(indexedCopy{id: id}); known {
		r := i.reservations[id]
		i.reservedBytes -= r.bytes()
		r.ID = id
		change(&r, held)
		i.reservations[id], i.reservedBytes = r, i.reservedBytes+r.bytes()
	}
}

func (i *index) staged(id ID) bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.reservations[id].StagedBytes > 0
}

func (i *index) reserved() int64 {
	i.mu.Lock()
	defer i.mu.Unlock()
	return i.reservedBytes
}
