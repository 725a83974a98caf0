package slab

import "fernhill.example/quarry/internal/disk"

// Usage is the state of an engine's disk.
type Usage struct {
	// StoredBytes sums the copies' sizes, less the blocks freed in their gaps.
	StoredBytes, Copies   int64
	FreeBytes, TotalBytes int64
	// Full means that new bytes are refused, and Failed that everything is.
	Full, Failed bool
}

// Usage makes one cheap call to the disk. A disk that will not tell its space
// counts as full.
func (e *Engine) Usage() Usage {
	space, err := e.dir.Space()
	usage := Usage{
		FreeBytes: space.FreeBytes, TotalBytes: space.TotalBytes,
		Full: err != nil || inReserve(space), Failed: e.failed.Load(),
	}
	usage.StoredBytes, usage.Copies = e.ledger.totals()
	return usage
}

// inReserve reports whether only the space is left that sealing and deleting,
// which are the way out of a full disk, may need.
func inReserve(space disk.Space) bool {
	return space.FreeBytes < min(space.TotalBytes/50, 1<<30)
}

// hasRoom checks that the disk takes new bytes.
func (e *Engine) hasRoom() error {
	if err := e.inService(); err != nil {
		return err
	}
	space, err := e.dir.Space()
	if err == nil && inReserve(space) {
		return ErrFull
	}
	return err
}
