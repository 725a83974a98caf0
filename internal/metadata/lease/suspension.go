package lease

import (
	"context"
	"maps"
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/catalog"
)

// Metadata that starts from its disks may have lost its last entries, and with them the record of a slab that
// is still being written. So a shard then suspends all leases, and each holder looks up its open slabs
// before it commits there again. Those that it finds go on, so that an upload can outlast a restart.

// lookupTimeout is how long a suspended lease waits for the home shards of open slabs, which may be starting too.
const lookupTimeout = 2 * time.Second

type openSlab struct {
	// id is zero until the home shard has answered.
	id uint64
	// doubted is set if a lease was suspended before that. The answer may then be older than the suspension.
	doubted bool
}

// Recorded notes the id that a slab has got, before its first byte. It reports false if the slab must not be used.
func (s *Session) Recorded(serial, id uint64) bool {
	s.mu.Lock()
	doubted := s.slabs[serial].doubted
	s.slabs[serial] = openSlab{id: id}
	s.mu.Unlock()
	return !doubted || s.closeUnrecorded(map[uint64]uint64{id: serial})
}

// doubtAll returns the serials of the open slabs by their ids, and leaves those without an id to Recorded.
func (s *Session) doubtAll() map[uint64]uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	serials := map[uint64]uint64{}
	for serial, slab := range s.slabs {
		if slab.id == 0 {
			s.slabs[serial] = openSlab{doubted: true}
		} else {
			serials[slab.id] = serial
		}
	}
	return serials
}

// closeUnrecorded closes the slabs that their home shards do not show as open, and reports whether all are.
func (s *Session) closeUnrecorded(serials map[uint64]uint64) (allRecorded bool) {
	ctx, cancel := s.rt.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	records, _ := s.meta.Slabs(ctx, slices.Sorted(maps.Keys(serials))) // A slab whose shard is silent is not found.
	allRecorded = true
	for id, serial := range serials {
		if found := records.Found[id]; found.GetWriter() != s.holder || found.Serial != serial || found.State != catalog.SlabState_SLAB_STATE_OPEN {
			s.CloseSerial(serial)
			allRecorded = false
		}
	}
	return allRecorded
}
