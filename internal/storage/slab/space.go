package slab

import "fernhill.example/quarry/internal/base/disk"

// A repack must write before it can free, so a disk counts as full well before its end:
//
//	| copies | free | reserved for staged bytes | emergency space | for sealing and deleting |

// SpaceClass is what a write asks of the disk.
type SpaceClass int

const (
	// SpaceNormal is free room for the bytes.
	SpaceNormal SpaceClass = iota
	// SpaceStaged is for staged bytes. It also reserves the room that their repack will take,
	// as their slab goes only when all of its files have moved. A restart forgets that,
	// until it is told by RestoreReservation.
	SpaceStaged
	// SpaceEmergency lets the repacks of a full cluster use what is reserved, and the emergency space.
	SpaceEmergency
)

// EndSearch says that all staged copies of a home have had their reservations restored.
func (e *Engine) EndSearch(home uint32) { e.index.endSearch(home) }

// full reports whether a write must be refused. A copy whose home has not answered since the start may be staged.
// So that a restart brings no false refusals, that counts only once a small part of the emergency space is at stake.
func (e *Engine) full(class SpaceClass, space disk.Space) bool {
	room := e.roomBytes(class, space)
	return room < 0 || class != SpaceEmergency && room < e.index.mayOwe(KeptBytes(space.TotalBytes)/8)
}

// roomBytes is negative once there is no such room.
func (e *Engine) roomBytes(class SpaceClass, space disk.Space) int64 {
	if class == SpaceEmergency {
		return space.FreeBytes - min(space.TotalBytes/50, 1<<30)
	}
	return space.FreeBytes - e.index.reserved() - KeptBytes(space.TotalBytes)
}

// KeptBytes is how much of a disk no user's write gets.
func KeptBytes(diskBytes int64) int64 { return min(diskBytes/8, 4<<30) }

// hasRoom checks that the disk takes new bytes.
func (e *Engine) hasRoom(class SpaceClass) error {
	if err := e.inService(); err != nil {
		return err
	}
	space, err := e.dir.Space()
	if err == nil && e.full(class, space) {
		return ErrFull
	}
	return err
}
