package sim

import (
	"context"
	"time"
)

// Arm makes a Disk a hard disk, which does one thing at a time. Each read and each sync takes a
// seek and the time for its bytes, and each removed file a seek at the next sync. No read is served from a cache.
type Arm struct {
	Seek           time.Duration
	BytesPerSecond int64
	// These count all that it was asked to do.
	Seeks, WrittenBytes int64
	Busy                time.Duration

	freeAt                      time.Duration
	unsyncedBytes, removedFiles int64
}

// NewArm returns one that does 100 operations a second, or moves 150 MB.
func NewArm() *Arm { return &Arm{Seek: 10 * time.Millisecond, BytesPerSecond: 150_000_000} }

// All that follows does nothing on a disk without an arm.

func (a *Arm) wrote(bytes int) {
	if a != nil {
		a.unsyncedBytes, a.WrittenBytes = a.unsyncedBytes+int64(bytes), a.WrittenBytes+int64(bytes)
	}
}

func (a *Arm) removed() {
	if a != nil {
		a.removedFiles++
	}
}

func (a *Arm) sync(m *mount) {
	if a != nil {
		seeks, bytes := 1+a.removedFiles, a.unsyncedBytes
		a.removedFiles, a.unsyncedBytes = 0, 0
		a.move(m, seeks, bytes)
	}
}

func (a *Arm) move(m *mount, seeks, bytes int64) {
	if a == nil {
		return
	}
	now, cost := m.disk.world.Elapsed(), time.Duration(seeks)*a.Seek+time.Duration(bytes)*time.Second/time.Duration(a.BytesPerSecond)
	a.Seeks, a.Busy, a.freeAt = a.Seeks+seeks, a.Busy+cost, max(a.freeAt, now)+cost
	m.process.Wait(context.Background(), nil, a.freeAt-now)
}
