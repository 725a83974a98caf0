package slab

import "time"

// Usage is the state of an engine's disk.
type Usage struct {
	// StoredBytes sums the copies' sizes, less the blocks freed in their gaps.
	StoredBytes, Copies   int64
	FreeBytes, TotalBytes int64
	// RoomBytes is how much of the free space users can have. ReservedBytes of it are kept for repacking staged bytes.
	RoomBytes, ReservedBytes int64
	// Full means that only a repack may write. Failed and Suspended mean that everything is refused.
	Full, Failed, Suspended bool
	// Unusable means that the last probe failed, and Stalled that it has not ended in time.
	// The engine still serves what it can.
	Unusable, Stalled bool
	// SyncTime is how long the fsyncs of the last probes usually took, or zero before there have been enough.
	SyncTime time.Duration
}

// Usage makes one cheap call to the disk. A disk that will not tell its space
// counts as full.
func (e *Engine) Usage() Usage {
	space, err := e.dir.Space()
	room := e.roomBytes(SpaceNormal, space)
	usage := Usage{
		FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes, RoomBytes: max(room, 0), ReservedBytes: e.index.reserved(),
		Full: err != nil || e.full(SpaceNormal, space) || e.cramped.Load(), Failed: e.failed.Load(), Suspended: e.suspended.Load(),
		Unusable: e.unusable.Load(), Stalled: e.stalled.Load(), SyncTime: e.probeSyncs.Lasting(),
	}
	usage.StoredBytes, usage.Copies = e.index.totals()
	return usage
}
