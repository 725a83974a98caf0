package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// replicasAgree holds that replicas which have applied the same entries have
// the same keys, whatever each has been through. A follower that differed
// would give wrong answers only once it led.
func (c *cluster) replicasAgree() (err error) {
	type position struct {
		group uint32
		index uint64
	}
	sums := map[position]uint64{}
	for _, running := range c.with(config.Meta) {
		m := &machine{Founder: running.Founder, cluster: c, storage: storage{running.disk.Clone(), running.state.Clone()}} // Reading takes time.
		m.state.Scan([]byte{'s'}, []byte{'s' + 1}, func(key, value []byte) bool {
			var state raftgroup.State
			if err = state.UnmarshalVT(value); err != nil {
				return false
			}
			at := position{binary.BigEndian.Uint32(key[1:]), state.Index}
			var sum uint64
			if sum, err = m.sumOf(at.group, state.Slot); err != nil {
				return false
			}
			if other, seen := sums[at]; seen && other != sum {
				err = fmt.Errorf("%s differs from another replica of group %d at index %d", m.Name, at.group, at.index)
			} else if seen {
				c.record.exercised["check: replicas compared"]++
			}
			sums[at] = sum
			return err == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) keysOf(group, slot uint32) kv.Reader {
	return kv.ReaderWithin(m.state, slotPrefix(group, slot))
}

func slotPrefix(group, slot uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{'d'}, group), slot)
}

// sumOf covers what a replica would put into a snapshot if it started now, and so its side files too.
func (m *machine) sumOf(group, slot uint32) (sum uint64, err error) {
	add := func(key, value []byte) bool {
		sum += xxhash.Sum64(key) * (xxhash.Sum64(value) | 1)
		return true
	}
	keys := kv.SnapshotWithin(m.state.NewSnapshot(), slotPrefix(group, slot))
	defer func() { keys.Close() }()
	if group == roster.RootGroup {
		keys.Scan(nil, []byte{0xff}, add)
		return sum, nil
	}
	addRecords := func(key, value []byte) bool {
		for key, value := range catalog.RecordsIn(key, value) {
			add(key, value)
		}
		return true
	}
	var list []byte
	m.state.Get(binary.BigEndian.AppendUint32([]byte{'f'}, group), func(value []byte) { list = slices.Clone(value) })
	folder, err := sidefile.Open(m.disk.Mount(m.cluster.director), group, nil, list)
	if err != nil {
		return 0, err
	}
	parts, err := catalog.NewShard(catalog.Settings{Shard: group, Shards: m.cluster.config.Shards}, keys).OpenParts(folder)
	for _, part := range parts {
		if keys = part.Over(keys); part.Export() != nil {
			err = errors.Join(err, part.Export()(addRecords))
		}
	}
	keys.Scan(nil, []byte{0xff}, addRecords)
	return sum, errors.Join(err, folder.Close())
}
