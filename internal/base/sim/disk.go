package sim

import (
	"maps"
	"strings"
	"syscall"
	"time"

	"fernhill.example/quarry/internal/base/disk"
)

// Disk holds one directory, outlives processes, and keeps no more than
// disk.Dir promises. Its fields may be changed at any time.
type Disk struct {
	// ShortestSync and LongestSync bound the time of a sync. Nothing else waits, unless the disk has an Arm.
	ShortestSync, LongestSync time.Duration
	Arm                       *Arm
	// SyncFailures is the chance that a sync fails.
	SyncFailures float64
	// CapacityBytes is the size of the disk.
	CapacityBytes int64
	// OthersBytes is how much of a disk that has been given a size somebody else has taken.
	OthersBytes int64
	// Full makes it seem that somebody else has taken all free space.
	Full bool
	// NearlyFull makes it seem that they have left a few GiB.
	NearlyFull bool
	// Dead fails all but a sync, and ReadOnly all changes, as a file system that has shut itself down does.
	Dead, ReadOnly bool
	// Hung keeps each sync waiting.
	Hung bool
	// ReadBytes counts what has been asked of its files.
	ReadBytes int64

	world           *World
	cached, durable map[string]*inode
	unsynced        backlog[naming]
}

// roomyBytes is a capacity that no run reaches, so that writes need not count.
const roomyBytes = 1 << 40

// NewDisk returns an empty, healthy disk.
func (w *World) NewDisk() *Disk {
	return &Disk{
		ShortestSync: 100 * time.Microsecond, LongestSync: 3 * time.Millisecond, CapacityBytes: roomyBytes,
		world: w, cached: map[string]*inode{}, durable: map[string]*inode{},
	}
}

// Mount hands the disk to a process, for as long as that lives.
func (d *Disk) Mount(p *Process) disk.Dir { return &mount{disk: d, process: p} }

func (d *Disk) readable() error {
	if d.Dead {
		return syscall.EIO
	}
	return nil
}

func (d *Disk) writable() error {
	if d.ReadOnly {
		return syscall.EROFS
	}
	return d.readable()
}

// UsedBytes is the space that the files take.
func (d *Disk) UsedBytes() int64 {
	var sectors int64
	for _, file := range d.cached {
		sectors += file.cached.allocated
	}
	return sectors * sectorBytes
}

func (d *Disk) freeBytes() int64 {
	switch {
	case d.Full:
		return 0
	case d.NearlyFull:
		return 2 << 30
	case d.CapacityBytes >= roomyBytes:
		return d.CapacityBytes
	}
	return max(d.CapacityBytes-d.OthersBytes-d.UsedBytes(), 0)
}

// Crash cuts the power, after the disk's process was killed. Of the changes
// that were not synced none survive, or all, or any sectors and names at all.
func (d *Disk) Crash() {
	survival := []float64{0, 0, 0.5, 0.9, 1}[d.world.random.IntN(5)]
	for _, n := range d.unsynced.retire(d.unsynced.mark()) {
		if d.world.Chance(survival) {
			n.applyTo(d.durable)
		}
	}
	d.cached = maps.Clone(d.durable)
	for _, name := range d.Names() {
		file := d.cached[name]
		for _, step := range file.unsynced.retire(file.unsynced.mark()) {
			if d.world.Chance(survival) {
				file.durable.apply(step)
			}
		}
		// A file that half a chain of renames left under two names becomes two.
		d.cached[name] = restored(&file.durable, file.modifiedUnix)
	}
	d.durable = maps.Clone(d.cached)
}

func restored(from *content, modifiedUnix int64) *inode {
	return &inode{cached: from.clone(), durable: from.clone(), modifiedUnix: modifiedUnix}
}

// Clone returns a healthy disk with what a reader of this one sees now: a
// backup, which may be taken while a process runs.
func (d *Disk) Clone() *Disk {
	clone := d.world.NewDisk()
	for name, file := range d.cached {
		clone.cached[name] = restored(&file.cached, file.modifiedUnix)
	}
	clone.durable = maps.Clone(clone.cached)
	return clone
}

// CopyFrom makes the files whose names have a prefix those of another disk, durably.
func (d *Disk) CopyFrom(other *Disk, prefix string) {
	maps.DeleteFunc(d.cached, func(name string, _ *inode) bool { return strings.HasPrefix(name, prefix) })
	for name, file := range other.cached {
		if strings.HasPrefix(name, prefix) {
			d.cached[name] = restored(&file.cached, file.modifiedUnix)
		}
	}
	d.durable = maps.Clone(d.cached)
}

// Rot flips one bit in what a file has stored, and reports whether it has any.
func (d *Disk) Rot(name string) bool {
	file := d.cached[name]
	if file == nil || file.cached.allocated == 0 {
		return false
	}
	for {
		offset := d.world.random.Int64N(min(file.cached.size, int64(len(file.cached.sectors))*sectorBytes))
		index := offset / sectorBytes
		if file.cached.at(index) == nil {
			continue
		}
		bit := byte(1) << d.world.random.IntN(8)
		for _, state := range []*content{&file.cached, &file.durable} {
			if state.at(index) != nil {
				rotten := state.copyOf(index)
				rotten[offset%sectorBytes] ^= bit
				state.set(index, rotten)
			}
		}
		return true
	}
}
