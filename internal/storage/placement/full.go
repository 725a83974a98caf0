package placement

import (
	"cmp"
	"math/bits"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A full store keeps emergency space. While users' writes find room elsewhere it is left
// alone. Once they do not, repacks use it to empty slabs, which is the only way out.

// Full reports whether full disks leave no place for a user's write.
func Full(current *roster.Roster) bool {
	return AnyFull(current) && !hasPlaces(Copies, current.WithRole(config.Store), copyCaps(current), TakesSlabs)
}

// AnyFull reports whether some store has no room for a user's write.
func AnyFull(current *roster.Roster) bool {
	return slices.ContainsFunc(current.Nodes, func(n *roster.Node) bool { return n.Disk == roster.Disk_DISK_FULL })
}

func hasReserve(n *roster.Node) bool { return n.Serving() && n.InService() }

// ReservesCode returns the widest code for a write that may use the emergency space.
// Where the hard disks are too few for any stripe, it counts the SSDs too: copies might free nothing.
func ReservesCode(current *roster.Roster) entry.Code {
	if code := widestOn(BulkStores(current), hasReserve); code.Striped() {
		return code
	}
	return widestOn(current.WithRole(config.Store), hasReserve)
}

// LongestSlab is the length at which a writer leaves a slab, counted without parity. On hard disks it is that of each fragment.
const LongestSlab = 128 << 20

const shortestSlab = 64 << 10

// SlabLimitFor returns how long a slab may get on a disk of this size, or zero for LongestSlab. What lives of a
// slab must fit into the emergency space, which on a small disk is about a tenth. The limit
// is a power of two, since some file systems report a size that drifts.
func SlabLimitFor(diskBytes int64) int64 {
	if diskBytes == 0 || diskBytes/16 >= LongestSlab {
		return 0
	}
	return 1 << (bits.Len64(uint64(max(diskBytes/16, shortestSlab))) - 1)
}

// SlabLimit returns how long a slab on a store may get.
func SlabLimit(n *roster.Node) int64 { return cmp.Or(n.GetSlabLimitBytes(), LongestSlab) }

// ShortestSlabLimit returns a length that suits every store in service.
func ShortestSlabLimit(current *roster.Roster) int64 {
	limit := int64(LongestSlab)
	for _, n := range current.Nodes {
		if hasReserve(n) {
			limit = min(limit, SlabLimit(n))
		}
	}
	return limit
}

// ChunkLimit returns the third longest slab limit of the stores in service. A chunk cannot be split over slabs, so it
// must keep to their limits too. Small stores beside three large ones shorten no chunk, as they cannot make the cluster full.
func ChunkLimit(current *roster.Roster) int64 {
	var short []int64
	long := 0
	for _, n := range current.WithRole(config.Store) {
		if !n.InService() {
			continue
		} else if n.SlabLimitBytes > 0 {
			short = append(short, max(n.SlabLimitBytes, shortestSlab))
		} else if long++; long == Copies {
			break
		}
	}
	if long == Copies || long+len(short) < Copies {
		return LongestSlab
	}
	slices.Sort(short)
	return short[len(short)-(Copies-long)]
}

// PickReserves is the last resort after PickAny, for a write that may use the emergency space.
func (p *Picker) PickReserves(code entry.Code) []string {
	return p.pick(code, code.Width(), nil, hasReserve)
}
