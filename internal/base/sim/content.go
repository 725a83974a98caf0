package sim

import "slices"

// sectorBytes is the unit that a disk writes whole or not at all.
const sectorBytes = 512

// sector is never changed once written, so that copies of a file can share it.
// A nil sector is a hole.
type sector [sectorBytes]byte

// content is one state of a sparse file. Bytes beyond its size are zero.
type content struct {
	size      int64
	sectors   []*sector
	allocated int64 // In sectors.
}

// change is the least that a crash can keep or drop: a write of one sector,
// or a truncation.
type change struct {
	truncates bool
	size      int64 // The new size, or for a write the least one.
	index     int64
	sector    *sector
}

func (c *content) apply(step change) {
	if !step.truncates {
		c.set(step.index, step.sector)
		c.size = max(c.size, step.size)
		return
	}
	c.size = step.size
	last := step.size / sectorBytes
	for i := last + 1; i < int64(len(c.sectors)); i++ {
		c.set(i, nil)
	}
	c.set(last, c.zeroed(last, step.size%sectorBytes, sectorBytes))
}

func (c *content) at(index int64) *sector {
	if index < int64(len(c.sectors)) {
		return c.sectors[index]
	}
	return nil
}

func (c *content) set(index int64, s *sector) {
	if c.at(index) != nil {
		c.allocated--
		c.sectors[index] = nil
	}
	if s == nil {
		return
	}
	if missing := index + 1 - int64(len(c.sectors)); missing > 0 {
		c.sectors = append(c.sectors, make([]*sector, missing)...)
	}
	c.allocated++
	c.sectors[index] = s
}

// copyOf returns a new sector with the bytes of an old one.
func (c *content) copyOf(index int64) *sector {
	s := new(sector)
	if old := c.at(index); old != nil {
		*s = *old
	}
	return s
}

// zeroed returns what a sector is with a part of it cleared.
func (c *content) zeroed(index, from, to int64) *sector {
	if c.at(index) == nil || to-from == sectorBytes {
		return nil
	}
	s := c.copyOf(index)
	clear(s[from:to])
	return s
}

func (c *content) clone() content {
	return content{size: c.size, sectors: slices.Clone(c.sectors), allocated: c.allocated}
}

// eachSector cuts a range of bytes at the borders of sectors.
func eachSector(offset, length int64, visit func(index, from, to int64)) {
	for end := offset + length; offset < end; {
		from := offset % sectorBytes
		to := min(sectorBytes, from+end-offset)
		visit(offset/sectorBytes, from, to)
		offset += to - from
	}
}
