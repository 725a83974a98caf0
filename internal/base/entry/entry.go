// Package entry is the data model that all layers share: a file's entry (its inode), the extents of
// its layout, lifetimes, erasure codes and digests. It does no I/O and reads no clock.
package entry

import "github.com/cespare/xxhash/v2"

const (
	// MaxSize keeps every sum of an offset and a length far from overflow.
	MaxSize = 1 << 50
	// MaxLinks bounds an entry's record, which each write rewrites.
	MaxLinks = 256

	shardBits = 12
	// MaxShards is how many shards an id can tell apart.
	MaxShards = 1<<shardBits - 1
)

// NewID returns the id of the count'th thing made in a shard. Files, slabs and
// transactions carry their shard in their id, and stay there for life.
func NewID(shard uint32, count uint64) uint64 { return count<<shardBits | uint64(shard) }

// ShardOf returns the shard that gave out an id.
func ShardOf(id uint64) uint32 { return uint32(id & MaxShards) }

// ShardOfName returns the shard that binds a name, from 1 to shards.
func ShardOfName(name string, shards int) uint32 {
	return uint32(xxhash.Sum64String(name)%uint64(shards)) + 1
}

// EditPending reports whether the layout has yet to catch up with the last change of content.
func (e *Entry) EditPending() bool { return e != nil && e.EditSource != nil }

// Link returns the link of the given generation, or nil if it was retired.
func (e *Entry) Link(generation uint64) *Link {
	for _, link := range e.Links {
		if link.Generation == generation {
			return link
		}
	}
	return nil
}
