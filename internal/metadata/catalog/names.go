package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog/hot"
)

// A name's binding only points at a link; the file's entry says whether that
// link still exists. So deleting, expiring and renaming away are each one commit
// in the file's shard, and bindings are tidied afterwards.

// nameTable keeps the bindings of the names that hash to this shard. Their files may be in other shards.
type nameTable struct {
	*core
	records table[string, Binding, *Binding]
	// A View has no hot table. plain and pointer are the memory of peek.
	hot     *hot.Table
	plain   Binding
	pointer Pointer
}

func (t *nameTable) get(name string) *Binding { return t.records.get(t.r, name) }

// peek is get for those who only read a binding, and only until the next call. It may leave out a revision that no longer matters.
func (t *nameTable) peek(name string) *Binding {
	if t.hot == nil {
		return t.get(name)
	}
	if file, generation := t.hot.Bound(name); file != 0 {
		t.pointer.File, t.pointer.Generation, t.plain.Pointer = file, generation, &t.pointer
		return &t.plain
	}
	binding := t.get(name)
	if binding.GetPointer() != nil && binding.onlyPoints() {
		t.hot.Bind(name, binding.Pointer.File, binding.Pointer.Generation)
	}
	return binding
}

func (b *Binding) onlyPoints() bool {
	return b.LockedBy == 0 && len(b.PreviousShards)+len(b.EarlierReads) == 0
}

// getOrNew returns a name's record, ready to be changed and saved.
func (t *nameTable) getOrNew(name string) *Binding {
	if binding := t.get(name); binding != nil {
		return binding
	}
	return &Binding{}
}

func (t *nameTable) save(name string, binding *Binding) {
	if binding.Pointer == nil && binding.onlyPoints() {
		binding = nil
	}
	t.hot.Unbind(name)
	t.records.put(name, binding)
}

// bind points a name at a link, or at nothing. The link that it pointed at
// before must have been retired.
func (t *nameTable) bind(name string, pointer *Pointer) {
	binding := t.getOrNew(name)
	if old := binding.Pointer; old != nil && entry.ShardOf(old.File) != t.Shard {
		previous := &PreviousShard{Shard: entry.ShardOf(old.File), Until: t.latestTime() + int64(receiptsKeptAtMost)}
		binding.PreviousShards = slices.DeleteFunc(binding.PreviousShards, func(f *PreviousShard) bool { return f.Shard == previous.Shard })
		binding.PreviousShards = append(binding.PreviousShards, previous)
		binding.Revision = t.newID()
		t.tidyAt(previous.Until, name)
	}
	binding.Pointer = pointer
	t.save(name, binding)
}

func (t *nameTable) unbind(name string, generation uint64) {
	if pointer := t.get(name).GetPointer(); pointer != nil && pointer.Generation == generation {
		t.bind(name, nil)
	}
}

// checkPreviousShards keeps a repeated request from taking effect twice. If the name lately led to a file
// in another shard, the receipt may be there, so the request is refused until its sender has looked.
func (t *nameTable) checkPreviousShards(target *Target) *Result {
	if target.Pointer != nil {
		return nil
	}
	if target.Retired != 0 {
		t.unbind(target.Name, target.Retired)
		t.addTombstone(target.Name, target.Writes)
	}
	binding := t.peek(target.Name)
	if len(binding.GetPreviousShards()) == 0 || binding.Revision == target.CheckedRevision {
		return nil
	}
	return &Result{Outcome: Outcome_OUTCOME_CHECK_PREVIOUS_SHARDS, Binding: binding.CloneVT()}
}

func (t *nameTable) tidyAt(moment int64, name string) {
	t.w.Set(append(previousShardQueue.key(uint64(moment)), name...), nil)
}

// tidy forgets the previous shards and the earlier reads whose time is up.
func (t *nameTable) tidy(name string) {
	binding := t.getOrNew(name)
	binding.PreviousShards = slices.DeleteFunc(binding.PreviousShards, func(f *PreviousShard) bool { return f.Until <= t.summary.Now })
	binding.EarlierReads = slices.DeleteFunc(slices.Clone(binding.EarlierReads), t.isOver)
	t.save(name, binding)
}

func (t *nameTable) sweepPreviousShards() {
	for _, key := range t.dueKeys(previousShardQueue, t.summary.Now, sweepLimit) {
		t.w.Delete(key)
		t.tidy(string(key[len(previousShardQueue.key(0)):]))
	}
}

// locate finds the target's file and link. It returns neither for a name that is
// free, and a redirect if this shard cannot tell.
func (s *state) locate(target *Target) (e *entry.Entry, link *entry.Link, redirect *Result) {
	if pointer := target.GetPointer(); pointer != nil {
		if e, link, redirect = s.entries.follow(pointer); e == nil && redirect == nil || inOtherTrash(target, link) {
			return nil, nil, ended(Outcome_OUTCOME_RETIRED)
		}
		return e, link, redirect
	}
	binding := s.names.peek(target.GetName())
	switch pointer := binding.GetPointer(); {
	case binding.GetLockedBy() != 0:
		return nil, nil, blocked(&Blocker{Transaction: binding.LockedBy, Name: target.GetName()})
	case pointer == nil || pointer.Generation == target.GetRetired():
		return nil, nil, nil
	case entry.ShardOf(pointer.File) != s.Shard:
		return nil, nil, &Result{Outcome: Outcome_OUTCOME_ELSEWHERE, Pointer: pointer}
	default:
		return s.entries.follow(pointer)
	}
}
