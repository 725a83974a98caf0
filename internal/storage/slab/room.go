package slab

import "fernhill.example/quarry/internal/base/disk"

// A repack must write before it can free, so a disk counts as full well before its end:
//
//	| copies | free | booked for staged bytes | reserve | for sealing and deleting |

// Room is what a write asks of the disk.
type Room int

const (
	// Once is free room for the bytes.
	Once Room = iota
	// Twice is for staged bytes. It also books the room that their repack will take,
	// as their slab goes only when all of its files have moved. A restart forgets that,
	// until it is told by Rebook.
	Twice
	// Reserve lets the repacks of a full cluster use what is booked, and the reserve.
	Reserve
)

// Rebook books the room for a copy whose bytes were staged before the engine started.
// Doing so again is harmless.
func (e *Engine) Rebook(id ID) { e.ledger.rebook(id) }

// roomBytes is negative once there is no such room.
func (e *Engine) roomBytes(room Room, space disk.Space) int64 {
	if room == Reserve {
		return space.FreeBytes - min(space.TotalBytes/50, 1<<30)
	}
	return space.FreeBytes - e.ledger.booked() - min(space.TotalBytes/8, 4<<30)
}

// hasRoom checks that the disk takes new bytes.
func (e *Engine) hasRoom(room Room) error {
	if err := e.inService(); err != nil {
		return err
	}
	space, err := e.dir.Space()
	if err == nil && e.roomBytes(room, space) < 0 {
		return ErrFull
	}
	return err
}
