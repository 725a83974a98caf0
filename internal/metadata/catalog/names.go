package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// A name's binding only points at a link; the file's entry says whether that
// link still exists. So deleting, expiring and renaming away are each one commit
// in the file's shard, and bindings are tidied afterwards.

// liveEntry returns a file that exists and has not expired by the log's time.
func (s *state) liveEntry(file uint64) *entry.Entry {
	if e := s.entries.get(s.r, file); e != nil && e.ExpiresAt() > s.summary.Now {
		return e
	}
	return nil
}

// locate finds the target's file and link. It returns neither for a name that is
// free, and a detour if this shard cannot tell.
func (s *state) locate(target *Target) (e *entry.Entry, link *entry.Link, redirect *Result) {
	if pointer := target.GetPointer(); pointer != nil {
		if e, link, redirect = s.follow(pointer); e == nil && redirect == nil {
			redirect = ended(Outcome_OUTCOME_RETIRED)
		}
		return e, link, redirect
	}
	binding := s.bindings.get(s.r, target.GetName())
	switch pointer := binding.GetPointer(); {
	case binding.GetLockedBy() != 0:
		return nil, nil, blocked(&Blocker{Transaction: binding.LockedBy, Name: target.GetName()})
	case pointer == nil || pointer.Generation == target.GetRetired():
		return nil, nil, nil
	case entry.ShardOf(pointer.File) != s.Shard:
		return nil, nil, &Result{Outcome: Outcome_OUTCOME_ELSEWHERE, Pointer: pointer}
	default:
		return s.follow(pointer)
	}
}

func (s *state) follow(pointer *Pointer) (*entry.Entry, *entry.Link, *Result) {
	e := s.liveEntry(pointer.File)
	if e == nil || pointer.Generation == 0 {
		return e, nil, nil
	}
	link := e.Link(pointer.Generation)
	if link == nil {
		return nil, nil, nil
	}
	if redirect := frozen(e, 0); redirect != nil {
		return nil, nil, redirect
	}
	return e, link, nil
}

// frozen stops all but one transaction at a file that may have lost a name. That
// loss is a version of the file, so it holds the file's other names still as well.
func frozen(e *entry.Entry, except uint64) *Result {
	for _, link := range e.Links {
		if link.FrozenBy != 0 && link.FrozenBy != except {
			return blocked(&Blocker{Transaction: link.FrozenBy, Pointer: &Pointer{File: e.Id, Generation: link.Generation}})
		}
	}
	return nil
}

func blocked(by *Blocker) *Result { return &Result{Outcome: Outcome_OUTCOME_BLOCKED, Blocker: by} }

// binding returns a name's record, ready to be changed and saved.
func (s *Shard) binding(name string) *Binding {
	if binding := s.bindings.get(s.r, name); binding != nil {
		return binding
	}
	return &Binding{}
}

func (s *Shard) saveBinding(name string, binding *Binding) {
	if binding.Pointer == nil && binding.LockedBy == 0 && len(binding.PreviousShards) == 0 {
		binding = nil
	}
	s.bindings.put(name, binding)
}

// bind points a name at a link, or at nothing. The link that it pointed at
// before must have been retired.
func (s *Shard) bind(name string, pointer *Pointer) {
	binding := s.binding(name)
	if old := binding.Pointer; old != nil && entry.ShardOf(old.File) != s.Shard {
		previous := &PreviousShard{Shard: entry.ShardOf(old.File), Until: s.summary.Now + int64(receiptsKeptAtMost)}
		binding.PreviousShards = slices.DeleteFunc(binding.PreviousShards, func(f *PreviousShard) bool { return f.Shard == previous.Shard })
		binding.PreviousShards = append(binding.PreviousShards, previous)
		binding.Revision = s.newID()
		s.w.Set(append(previousShardQueue.key(uint64(previous.Until)), name...), nil)
	}
	binding.Pointer = pointer
	s.saveBinding(name, binding)
}

func (s *Shard) unbind(name string, generation uint64) {
	if pointer := s.bindings.get(s.r, name).GetPointer(); pointer != nil && pointer.Generation == generation {
		s.bind(name, nil)
	}
}

func (s *Shard) forgetPreviousShards(name string) {
	binding := s.binding(name)
	binding.PreviousShards = slices.DeleteFunc(binding.PreviousShards, func(f *PreviousShard) bool { return f.Until <= s.summary.Now })
	s.saveBinding(name, binding)
}

// retire ends one name of a file, and with the last name the file.
func (s *Shard) retire(e *entry.Entry, link *entry.Link) {
	e.Links = slices.DeleteFunc(e.Links, func(l *entry.Link) bool { return l == link })
	if entry.IsUpload(link.Name) {
		s.endUpload(e)
	}
	s.notify(entry.ShardOfName(link.Name, s.Shards),
		&Command{Kind: &Command_Unbind{&Unbind{Name: link.Name, Generation: link.Generation}}})
	if len(e.Links) == 1 {
		e.Links[0].Guest = false // The file has moved.
	}
	if len(e.Links) > 0 {
		s.entries.put(e.Id, e)
		return
	}
	s.empty(e)
	s.scheduleRepack(e, 0)
	s.await(e, entry.Code_CODE_COPIES)
	s.scheduleExpiry(e, entry.Never)
	s.planTransition(e)
	s.summary.Files--
	s.entries.put(e.Id, nil)
}
