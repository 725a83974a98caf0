package raftgroup

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/timeline"
)

// A replica that skipped what it does not understand would differ from the others ever
// after, and nobody would know. So it applies nothing more, and its host stops.

// The descriptors of this package do not exist yet while its variables are initialized.
var (
	frameSchema = sync.OnceValue(func() *protocol.Schema { return protocol.SchemaOf(&Frame{}) })
	stateSchema = sync.OnceValue(func() *protocol.Schema { return protocol.SchemaOf(&State{}) })
)

var (
	historySchema = protocol.SchemaOf(&timeline.History{})
	panelSchema   = protocol.SchemaOf(&timeline.Panel{})
)

// HaltError ends a host that has met something which a newer program has written.
type HaltError struct {
	Group uint32
	What  string
	Cause error
}

func (e *HaltError) Error() string {
	return fmt.Sprintf("the replica of group %d has halted at %s, rather than come to differ from the others, because %v. "+
		"It speaks protocol %d. Nothing is damaged: start this node with the release that the other meta nodes run",
		e.Group, e.What, e.Cause, protocol.Version)
}

func (e *HaltError) Unwrap() error { return e.Cause }

// halt has Run return an error.
func (h *Host) halt(cause error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.halted = cmp.Or(h.halted, cause)
	h.stop()
}

// checkEntries returns a HaltError for the first entry that cannot be applied.
func (a *applier) checkEntries(jobs []job) error {
	g := a.group
	for _, j := range jobs {
		for _, entry := range j.entries {
			if err := g.host.checkEntry(g.id, entry); err != nil {
				return &HaltError{Group: g.id, What: fmt.Sprint("entry ", entry.GetIndex(), " of its log"), Cause: err}
			}
		}
	}
	return nil
}

func (h *Host) checkEntry(group uint32, entry *raftpb.Entry) error {
	switch kind, _, command := decodePayload(entry.Data); {
	case entry.GetType() == raftpb.EntryConfChange:
		if _, known := decodeChange(entry.Data); !known {
			return fmt.Errorf("%w: the change of members is of an unknown kind", protocol.ErrNotUnderstood)
		}
		return nil
	case kind == commandKind:
		return h.config.CheckCommand(group, command)
	case len(entry.Data) == 0, kind == confirmationKind && len(command) == 0, kind == secretKind && len(command) == secretBytes:
		return nil
	case kind == timelineKind && len(command) >= timelineCommandBytes:
		return panelSchema.Check(command[timelineCommandBytes:])
	case kind == panelKind:
		return panelSchema.Check(command)
	default:
		return fmt.Errorf("%w: the entry is of an unknown kind %d", protocol.ErrNotUnderstood, entry.Data[0])
	}
}

func (h *Host) checkPage(page *Page) error {
	for _, pair := range page.Pairs {
		if err := h.checkRecord(page.Group, pair); err != nil {
			return err
		}
	}
	return page.State.check()
}

func (h *Host) checkRecord(group uint32, pair *Pair) error {
	if bytes.Equal(pair.Key, historyKey) {
		return historySchema.Check(pair.Value)
	}
	return h.config.CheckRecord(group, pair.Key, pair.Value)
}

func (s *State) check() error {
	if s.GetProtocol() > protocol.Version {
		return fmt.Errorf("%w: it was written under protocol %d", protocol.ErrNotUnderstood, s.Protocol)
	}
	return stateSchema().Check(rpc.Marshal(s))
}
