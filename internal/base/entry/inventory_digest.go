package entry

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Bins is how many hash buckets an InventoryDigest has.
const Bins = 128

// Lengths that stand in a CopyHash for a copy that has none yet.
const (
	// Growing is that of a copy that still takes appends.
	Growing int64 = -1
	// Reserved is that of a copy that repair is making. Only a shard hashes a copy with it.
	Reserved int64 = -2
	// Interrupted is that of a padded copy whose store has restarted. Only a store hashes a copy
	// with it, so the digests differ, and repair checks whether the copy is short or has lost its seal.
	Interrupted int64 = -3
)

// BinOf returns a slab's bin, which is the same on all its stores.
func BinOf(slab uint64) int {
	var key [8]byte
	binary.BigEndian.PutUint64(key[:], slab)
	return int(xxhash.Sum64(key[:]) % Bins)
}

// CopyHash is what one copy adds to an InventoryDigest.
func CopyHash(slab uint64, copyID uint32, length int64) uint64 {
	var key [20]byte
	binary.BigEndian.PutUint64(key[:], slab)
	binary.BigEndian.PutUint32(key[8:], copyID)
	binary.BigEndian.PutUint64(key[12:], uint64(length))
	return xxhash.Sum64(key[:])
}

// InventoryDigest serves anti-entropy. It sums, for each bin, the hashes of the copies that one shard has on one store.
// Both keep one up to date, so two kilobytes show where they disagree, however many
// copies there are. A digest only says where to look, and never decides anything.
type InventoryDigest [Bins]uint64

// InventoryDigestOf reads a digest from a message, which leaves an empty one out.
func InventoryDigestOf(sums []uint64) (t InventoryDigest) {
	copy(t[:], sums)
	return t
}

// Empty reports whether no copy is counted.
func (d *InventoryDigest) Empty() bool { return *d == InventoryDigest{} }

// Differences returns the bins in which two digests count different copies.
func (d *InventoryDigest) Differences(other *InventoryDigest) (bins BinSet) {
	for bin := range bins {
		bins[bin] = d[bin] != other[bin]
	}
	return bins
}

// BinSet is some of the bins.
type BinSet [Bins]bool

// AllBins returns the set that has every slab.
func AllBins() (bins BinSet) {
	for bin := range bins {
		bins[bin] = true
	}
	return bins
}

// Empty reports whether the set has no bin.
func (s *BinSet) Empty() bool { return *s == BinSet{} }

// Has reports whether a slab falls into one of the bins.
func (s *BinSet) Has(slab uint64) bool { return s[BinOf(slab)] }
