package raftgroup

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
)

// The store holds three kinds of key:
//
//	's' group           the replica's State
//	'f' group           the side files that belong to that state, if it has any
//	'd' group slot key  a key of its machine
//
// A snapshot fills a new slot while the old one still serves, and takes effect
// with one write to the State.
const (
	stateTag     = 's'
	dataTag      = 'd'
	sideFilesTag = 'f'

	slotPrefixBytes = 9
	// afterMachineKeys is the one byte that no key of a machine begins with.
	afterMachineKeys = 0xff
)

func stateKey(group uint32) []byte { return binary.BigEndian.AppendUint32([]byte{stateTag}, group) }

func sideFilesKey(group uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{sideFilesTag}, group)
}

func slotPrefix(group, slot uint32) []byte {
	prefix := append(make([]byte, 0, slotPrefixBytes), dataTag)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(prefix, group), slot)
}

// SplitPointsAt keeps each machine's keys from one on apart from those before it, and from other machines'.
func SplitPointsAt(machineKey []byte) kv.SplitPoints {
	return func(key []byte) []byte {
		if len(key) < slotPrefixBytes || key[0] != dataTag {
			return nil
		}
		if bytes.Compare(key[slotPrefixBytes:], machineKey) < 0 {
			return slices.Concat(key[:slotPrefixBytes], machineKey)
		}
		return slotPrefix(binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])+1)
	}
}

func decodeState(value []byte) *State {
	state := &State{}
	if err := state.UnmarshalVT(value); err != nil {
		panic(fmt.Errorf("the store holds a damaged replica state: %w", err))
	}
	return state
}

func readState(r kv.Reader, group uint32) *State {
	state := &State{}
	r.Get(stateKey(group), func(value []byte) { state = decodeState(value) })
	return state
}

func readStates(r kv.Reader) map[uint32]*State {
	states := map[uint32]*State{}
	r.Scan([]byte{stateTag}, []byte{stateTag + 1}, func(key, value []byte) bool {
		states[binary.BigEndian.Uint32(key[1:])] = decodeState(value)
		return true
	})
	return states
}

func writeState(w kv.Writer, group uint32, state *State) { w.Set(stateKey(group), rpc.Marshal(state)) }

func deleteSlot(w kv.Writer, group, slot uint32) {
	w.DeleteRange(slotPrefix(group, slot), slotPrefix(group, slot+1))
}

// sweepSlots deletes what unfinished snapshots have left behind.
func sweepSlots(store kv.Store, states map[uint32]*State) {
	batch := store.NewBatch()
	for from, found := []byte{dataTag}, true; found; {
		found = false
		store.Scan(from, []byte{dataTag + 1}, func(key, _ []byte) bool {
			group, slot := binary.BigEndian.Uint32(key[1:]), binary.BigEndian.Uint32(key[5:])
			if state := states[group]; state.GetIndex() == 0 || state.Slot != slot {
				deleteSlot(batch, group, slot)
			}
			from, found = slotPrefix(group, slot+1), true
			return false
		})
	}
	batch.Commit()
}
