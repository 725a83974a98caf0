package catalog

import (
	"time"

	"fernhill.example/quarry/internal/base/entry"
)

// A link or a rename touches up to three shards. In order:
//
//	begin    the file's shard          records the transaction
//	lock     the destination's shard   holds the name still
//	freeze   the replaced file's shard holds still what the name leads to
//	decide   the file's shard          commits or aborts: the one moment that counts
//	thaw, unlock, forget               tidy up, in that order
//
// Whoever meets a lock or a frozen link resolves the transaction and tidies up.

// transactionTimeout is how long a transaction is safe from those that it blocks.
const transactionTimeout = 2 * time.Second

func (s *Shard) begin(c *Change, e *entry.Entry, link *entry.Link) *Result {
	t := &Transaction{
		Id: s.newID(), Source: &Pointer{File: e.Id, Generation: link.Generation}, Destination: c.Destination,
		KeepsSource: c.Verb == Verb_VERB_LINK, Conditions: c.Conditions, BeganAt: s.summary.Now,
		Key: c.Key, Fingerprint: c.Fingerprint, OtherFingerprints: c.OtherFingerprints,
	}
	save(s.w, transactionSpace.key(t.Id), t)
	return &Result{Transaction: t}
}

func (s *Shard) lock(c *Lock) *Result {
	if c.Roster < s.summary.LeastRoster {
		return ended(Outcome_OUTCOME_STALE_ROSTER)
	}
	binding := s.binding(c.Name)
	if binding.LockedBy != 0 && binding.LockedBy != c.Transaction {
		return blocked(&Blocker{Transaction: binding.LockedBy, Name: c.Name})
	}
	binding.LockedBy = c.Transaction
	s.saveBinding(c.Name, binding)
	return &Result{Pointer: binding.Pointer}
}

func (s *Shard) freeze(c *Freeze) *Result {
	e := s.liveEntry(c.Pointer.GetFile())
	if e == nil || e.Link(c.Pointer.GetGeneration()) == nil {
		return ended(Outcome_OUTCOME_RETIRED)
	}
	if redirect := frozen(e, c.Transaction); redirect != nil {
		return redirect
	}
	e.Link(c.Pointer.Generation).FrozenBy = c.Transaction
	s.entries.put(e.Id, e)
	return &Result{Info: describe(e), Lifespan: &Lifespan{Expiry: e.Expiry.CloneVT(), CreatedAt: e.CreatedAt, ModifiedAt: e.ModifiedAt}}
}

func (s *Shard) decide(c *Decide) *Result {
	key := transactionSpace.key(c.Transaction)
	t := load[Transaction](s.r, key)
	if t == nil {
		return ended(Outcome_OUTCOME_ABORTED)
	}
	result := s.replay(t.Key, t.Fingerprint)
	if result == nil {
		result = s.commit(t, c)
	}
	if t.Committed {
		save(s.w, key, t)
	} else {
		s.w.Delete(key)
	}
	if result == nil {
		return ended(Outcome_OUTCOME_ABORTED)
	}
	return result
}

// commit makes the transaction's link, or says why not. It returns nil where only
// a new attempt can tell.
func (s *Shard) commit(t *Transaction, c *Decide) *Result {
	e := s.liveEntry(t.Source.File)
	if t.Committed || e == nil {
		return nil
	}
	source, redirect := e.Link(t.Source.Generation), frozen(e, t.Id)
	parts, hasParts := s.chosenParts(e, c.Assembly)
	switch {
	case source == nil:
		return nil
	case redirect != nil:
		return redirect
	case c.Assembly != nil && e.EditPending():
		return ended(Outcome_OUTCOME_EDIT_PENDING).about(e)
	case c.Assembly != nil && s.exhausted() && s.raisesMany(e, entry.Never, 0):
		return ended(Outcome_OUTCOME_BUSY)
	case c.Unmet || !t.Conditions.Met(describe(e)):
		return ended(Outcome_OUTCOME_CONDITION_FAILED)
	case c.Replaced != nil && !c.MayReplace:
		return ended(Outcome_OUTCOME_EXISTS)
	case source.Name == t.Destination:
		return s.issueReceipt(t, describe(e)) // A rename onto itself changes nothing.
	case t.KeepsSource && len(e.Links) >= entry.MaxLinks:
		return ended(Outcome_OUTCOME_TOO_MANY_LINKS)
	case !hasParts:
		return ended(Outcome_OUTCOME_NO_SUCH_PART)
	}
	t.Committed, t.Replaced, t.Displaced = true, c.Replaced, c.Displaced
	link := &entry.Link{Name: t.Destination, Generation: t.Id, Origin: t.Id, Guest: true}
	e.Links = append(e.Links, link)
	e.Version++
	if c.Assembly != nil {
		s.assemble(e, parts, c.Assembly, t.Destination)
	}
	s.entries.put(e.Id, e)
	if !t.KeepsSource {
		link.Origin = source.Origin
		s.retire(e, source)
	}
	if c.Replaced.GetFile() == e.Id { // Another name of this very file: one change, one version.
		if replaced := e.Link(c.Replaced.Generation); replaced != nil {
			s.retire(e, replaced)
		}
	}
	if own := e.Bucket(); own == "" || own == entry.BucketOf(link.Name) {
		link.Guest = false
	}
	return s.issueReceipt(t, describe(e)).about(e)
}

func (s *Shard) resolve(c *Resolve) *Result {
	key := transactionSpace.key(c.Transaction)
	switch t := load[Transaction](s.r, key); {
	case t.GetCommitted():
		return &Result{Transaction: t}
	case t != nil && !c.Abandon && !t.stalled(s.summary.Now):
		return ended(Outcome_OUTCOME_BLOCKED)
	default:
		s.w.Delete(key)
		return ended(Outcome_OUTCOME_ABORTED)
	}
}

func (t *Transaction) stalled(now int64) bool { return now-t.BeganAt > int64(transactionTimeout) }

func (s *Shard) thaw(c *Thaw) {
	e := s.entries.get(s.r, c.Pointer.GetFile())
	if e == nil {
		return
	}
	link := e.Link(c.Pointer.Generation)
	if link == nil || link.FrozenBy != c.Transaction {
		return
	}
	link.FrozenBy = 0
	s.entries.put(e.Id, e)
	if c.Committed {
		e.Version++
		s.retire(e, link)
	}
}

func (s *Shard) unlock(c *Unlock) {
	binding := s.binding(c.Name)
	if binding.LockedBy != c.Transaction {
		return
	}
	binding.LockedBy = 0
	s.saveBinding(c.Name, binding)
	// The lock may be a late copy of one that is long over, and the name another file's by now.
	if c.File != 0 && (binding.Pointer == nil || binding.Pointer.Generation == c.Displaced) {
		s.bind(c.Name, &Pointer{File: c.File, Generation: c.Transaction})
		s.announceName(c.Name)
	}
}

// forgetTransaction also unbinds a link that ended before its name was bound, as
// the notice of that end came too early.
func (s *Shard) forgetTransaction(id uint64) {
	t := load[Transaction](s.r, transactionSpace.key(id))
	s.w.Delete(transactionSpace.key(id))
	if !t.GetCommitted() {
		return
	}
	if e := s.entries.get(s.r, t.Source.File); e == nil || e.Link(id) == nil {
		s.notify(entry.ShardOfName(t.Destination, s.Shards), &Command{Kind: &Command_Unbind{&Unbind{Name: t.Destination, Generation: id}}})
	}
}
