// Package history is the record of a fault run: what clients sent and got,
// what was done to the cluster meanwhile, and what it said about itself.
package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// History is a whole record. Ops, Faults, Audits and Calls are in the order of their beginnings.
type History struct {
	Ops    []*Op
	Faults []Fault
	Audits []Audit
	Keys   []Key
	Calls  []Call

	Shipments    []Shipment
	ShippedFiles []ShippedFile
	PeriodReads  []PeriodRead
	TrashRounds  []TrashRound

	MountWrites   []Shipment
	MountReads    []ShippedFile
	RestoredFiles []ShippedFile
}

// Fault is something done to the cluster at Start and undone by End.
type Fault struct {
	Kind       string
	Start, End Time

	// Bearable says that the documents promise service throughout.
	Bearable bool `json:",omitzero"`

	// Full says that the stores had no room.
	Full bool `json:",omitzero"`

	// Lost names a store that died at Start, for good. End is when fsck first found
	// nothing short of copies or fragments, and no operator had acted by then.
	Lost string `json:",omitzero"`

	// Ailing names a store whose process ran on while its copies were of no use. The fault ended
	// once they were all replaced, or patience ran out. Noticed says that the status named it by then.
	Ailing  string `json:",omitzero"`
	Noticed bool   `json:",omitzero"`

	// Probed says that the fault ended once a write to every shard had succeeded, or patience ran out.
	Probed bool `json:",omitzero"`
}

// Audit is one look at the cluster's status and fsck.
type Audit struct {
	At      Time
	Healthy bool  `json:"healthy"`
	Missing int64 `json:"missing_chunks"`

	ShortLived      int64 `json:"short_lived_chunks"`
	UnderReplicated int64 `json:"under_replicated_chunks"`
	Orphans         int64 `json:"orphan_chunks"`
	PinnedBytes     int64 `json:"pinned_bytes"`

	Racks   map[string]string `json:",omitzero"` // of the stores, by name
	Removed []string          `json:",omitzero"` // the nodes that had left before At
}

// Whole reports whether every node is up and every chunk has all its copies.
func (a Audit) Whole() bool { return a.Healthy && a.Missing == 0 && a.UnderReplicated == 0 }

// Swept reports whether nothing is stored that no file names.
func (a Audit) Swept() bool { return a.Orphans == 0 && a.PinnedBytes == 0 }

// Event is one line of a history file. Exactly one field is set.
type Event struct {
	Op    *Op    `json:",omitzero"`
	Fault *Fault `json:",omitzero"`
	Audit *Audit `json:",omitzero"`
	Key   *Key   `json:",omitzero"`
	Call  *Call  `json:",omitzero"`

	Shipment    *Shipment    `json:",omitzero"`
	ShippedFile *ShippedFile `json:",omitzero"`
	PeriodRead  *PeriodRead  `json:",omitzero"`
	TrashRound  *TrashRound  `json:",omitzero"`

	MountWrite   *Shipment    `json:",omitzero"`
	MountRead    *ShippedFile `json:",omitzero"`
	RestoredFile *ShippedFile `json:",omitzero"`
}

// Load reads history files and merges them. There can be several, because the
// faults of a remote run are noted by whoever causes them.
func Load(paths ...string) (*History, error) {
	h := new(History)
	for _, path := range paths {
		if err := h.load(path); err != nil {
			return nil, fmt.Errorf("read the history %s: %w", path, err)
		}
	}
	slices.SortFunc(h.Ops, func(a, b *Op) int { return cmp.Compare(a.Call, b.Call) })
	slices.SortFunc(h.Faults, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(h.Audits, func(a, b Audit) int { return cmp.Compare(a.At, b.At) })
	slices.SortFunc(h.Calls, func(a, b Call) int { return cmp.Compare(a.Call, b.Call) })
	return h, nil
}

func (h *History) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReader(file))
	for {
		var event Event
		switch err := decoder.Decode(&event); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case event.Op != nil:
			h.Ops = append(h.Ops, event.Op)
		case event.Fault != nil:
			h.Faults = append(h.Faults, *event.Fault)
		case event.Audit != nil:
			h.Audits = append(h.Audits, *event.Audit)
		case event.Key != nil:
			h.Keys = append(h.Keys, *event.Key)
		case event.TrashRound != nil:
			h.TrashRounds = append(h.TrashRounds, *event.TrashRound)
		case event.Call != nil:
			h.Calls = append(h.Calls, *event.Call)
		case event.Shipment != nil:
			h.Shipments = append(h.Shipments, *event.Shipment)
		case event.MountWrite != nil:
			h.MountWrites = append(h.MountWrites, *event.MountWrite)
		case event.MountRead != nil:
			h.MountReads = append(h.MountReads, *event.MountRead)
		case event.RestoredFile != nil:
			h.RestoredFiles = append(h.RestoredFiles, *event.RestoredFile)
		case event.PeriodRead != nil:
			h.PeriodReads = append(h.PeriodReads, *event.PeriodRead)
		case event.ShippedFile != nil:
			h.ShippedFiles = append(h.ShippedFiles, *event.ShippedFile)
		}
	}
}

// Healed returns when the last fault ended.
func (h *History) Healed() Time {
	var healed Time
	for _, fault := range h.Faults {
		healed = max(healed, fault.End)
	}
	return healed
}
