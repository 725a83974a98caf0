package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/storage/slab"
)

// Tails are too large to be written anew at each save, so a store that has some keeps a ring: two files that it fills in turn,
// one lap each. A lap begins with a record of all groups, and each further record has those that have changed. A record is a
// checksum, the lap's number, a length and a timeline.Updates. The files are filled with zeros in advance, so an fsync
// allocates nothing, and works on a full disk.
//
// A leader tells an entry again if its next round leaves before that is applied. So from protocol.ShortRings
// on, a record has an empty entry in place of one that its group's last record of the lap has at the same index.

// RingFile is the name of those files, but for a last digit.
const RingFile = WitnessFile + ".ring"

const (
	ringHeaderBytes = 8 + 8 + 4
	// A file doubles whenever a lap has taken less than shortLap.
	smallestRingBytes, largestRingBytes = 32 << 10, 4 << 20
	shortLap                            = time.Second
)

// ring is for one caller at a time.
type ring struct {
	engine *slab.Engine
	// sizes are those of the files. The present lap lies in the one with its parity.
	sizes [2]int
	lap   uint64
	began time.Duration
	// used is how much of its file the lap has filled, or zero if the next record must begin another.
	used   int
	buffer []byte
	// recorded has each group's last record of the lap. Records are shortened by that once shortens is set.
	recorded lastRecords
	shortens atomic.Bool
}

// lastRecords are by group.
type lastRecords map[uint32]timeline.Stretch

// follow notes a whole record.
func (l lastRecords) follow(record *timeline.Updates) {
	for _, u := range record.Updates {
		l[u.GetLatest().GetGroup()] = u.Stretch()
	}
}

// entryFor returns the entry that the last record has in the place of one of an update, or nil.
func (l lastRecords) entryFor(u *timeline.Update, at int) *timeline.TailEntry {
	last, index := l[u.GetLatest().GetGroup()], u.GetLatest().GetIndex()+1+uint64(at)
	if index <= last.Point.GetIndex() || index > last.LastIndex() {
		return nil
	}
	return last.Entries[index-last.Point.GetIndex()-1]
}

var repeatedEntry = &timeline.TailEntry{}

// shortened leaves the record as it is.
func (l lastRecords) shortened(record *timeline.Updates) *timeline.Updates {
	short, updates := &timeline.Updates{Seals: record.Seals}, make([]timeline.Update, len(record.Updates))
	for i, u := range record.Updates {
		updates[i].Latest, updates[i].Entries = u.Latest, slices.Clone(u.Entries)
		for at, entry := range u.Entries {
			if entry.EqualVT(l.entryFor(u, at)) {
				updates[i].Entries[at] = repeatedEntry
			}
		}
		short.Updates = append(short.Updates, &updates[i])
	}
	return short
}

// restore makes a record whole again.
func (l lastRecords) restore(record *timeline.Updates) {
	for _, u := range record.Updates {
		for at, entry := range u.Entries {
			if entry.EqualVT(repeatedEntry) {
				u.Entries[at] = cmp.Or(l.entryFor(u, at), entry)
			}
		}
	}
}

func ringName(lap uint64) string { return fmt.Sprint(RingFile, lap%2) }

// openRing also returns the records of the last lap.
func openRing(engine *slab.Engine) (r *ring, records []*timeline.Updates, _ error) {
	r = &ring{engine: engine}
	for i := range r.sizes {
		name := ringName(uint64(i))
		content, err := engine.ReadFile(name)
		if err == nil { // A process that was killed may have left it unsynced, and the next lap overwrites the other.
			err = engine.OverwriteFile(name, nil)
		}
		if disk.IsShortage(err) {
			return nil, nil, fmt.Errorf("read %s: %w", name, err)
		}
		r.sizes[i] = len(content)
		if lap, found := decodeLap(content); lap > r.lap {
			r.lap, records = lap, found
		}
	}
	return r, records, nil
}

// decodeLap stops at the first record that is torn, or left from an earlier lap.
func decodeLap(content []byte) (lap uint64, records []*timeline.Updates) {
	for recorded := (lastRecords{}); len(content) >= ringHeaderBytes; {
		number, end := binary.LittleEndian.Uint64(content[8:]), ringHeaderBytes+int(binary.LittleEndian.Uint32(content[16:]))
		if end > len(content) || lap != 0 && number != lap {
			break
		}
		record := &timeline.Updates{}
		if _, intact := disk.CutChecksum(content[:end]); !intact || record.UnmarshalVT(content[ringHeaderBytes:end]) != nil {
			break
		}
		recorded.restore(record)
		recorded.follow(record)
		lap, records, content = number, append(records, record), content[end:]
	}
	return lap, records
}

// encode returns a record in memory that serves until the next call.
func (r *ring) encode(lap uint64, record *timeline.Updates) []byte {
	size := record.SizeVT()
	encoded := slices.Grow(r.buffer[:0], ringHeaderBytes+size)[:ringHeaderBytes+size]
	if cap(encoded) <= largestRingBytes/4 {
		r.buffer = encoded
	}
	binary.LittleEndian.PutUint64(encoded[8:], lap)
	binary.LittleEndian.PutUint32(encoded[16:], uint32(size))
	_, _ = record.MarshalToSizedBufferVT(encoded[ringHeaderBytes:]) // It has no way to fail.
	disk.PutChecksum(encoded)
	return encoded
}

func (r *ring) exists() bool { return r.sizes != [2]int{} }

// write adds a record of the changed groups, or else begins a lap with one of all. The function that it returns makes that
// durable, and may run beside later writes. If it fails, the disk is out of service.
func (r *ring) write(now time.Duration, changed *timeline.Updates, all func() *timeline.Updates) (sync func() error, err error) {
	short := changed
	if r.shortens.Load() {
		short = r.recorded.shortened(changed)
	}
	record, at := r.encode(r.lap, short), r.used
	if at == 0 || at+len(record) > r.sizes[r.lap%2] {
		return func() error { return nil }, r.beginLap(now, all())
	}
	r.used = 0
	if sync, err = r.engine.PatchFile(ringName(r.lap), record, int64(at)); err == nil {
		r.used = at + len(record)
		r.recorded.follow(changed)
	}
	return sync, err
}

func (r *ring) beginLap(now time.Duration, all *timeline.Updates) error {
	lap, wanted := r.lap+1, max(r.sizes[r.lap%2], smallestRingBytes)
	if r.used > 0 && now-r.began < shortLap {
		wanted = min(2*wanted, largestRingBytes)
	}
	record, size := r.encode(lap, all), &r.sizes[lap%2]
	padded := record
	if wanted = max(wanted, 2*len(record)); wanted > *size {
		padded = append(record, make([]byte, wanted-len(record))...)
	}
	r.used = 0
	err := r.engine.OverwriteFile(ringName(lap), padded)
	if errors.Is(err, slab.ErrFull) && len(record) <= *size {
		padded, err = record, r.engine.OverwriteFile(ringName(lap), record)
	}
	if err == nil {
		r.lap, r.began, r.used, *size = lap, now, len(record), max(*size, len(padded))
		r.recorded = lastRecords{}
		r.recorded.follow(all)
	}
	return err
}

// remove gives the room back.
func (r *ring) remove() error {
	r.used, r.recorded = 0, nil
	err := errors.Join(r.engine.RemoveFile(ringName(r.lap+1)), r.engine.RemoveFile(ringName(r.lap)))
	if err == nil {
		r.sizes = [2]int{}
	}
	return err
}
