package catalog

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// There is one way into the trash. Just before a file loses all its content, by a delete, a rename over it, a put or a
// truncation, its extents are handed to a new entry. The file itself then ends or goes on exactly as it would without a trash.
//
// The new entry is an ordinary file, which is held, repacked, repaired and ruled like any other. But it expires when its
// time in the trash is up, and its one link is reached only by a pointer (entry/trash.go). To purge it is to delete that link,
// and to restore it is to rename it. It never outlives the file that it came from, so no hold needs raising.
//
// All of this hangs on a bucket's setting, which exists only once every shard has adopted protocol.Trash.

// TrashTarget leads to a file if that is in the trash of this bucket, and otherwise nowhere.
func TrashTarget(bucket string, file uint64) *Target {
	return &Target{Name: entry.TrashName(bucket+"/", 0, file), Pointer: &Pointer{File: file, Generation: entry.TrashGeneration}}
}

// inOtherTrash reports whether a target has found a file in the trash of another bucket than it names.
func inOtherTrash(target *Target, link *entry.Link) bool {
	return link.GetGeneration() == entry.TrashGeneration && !strings.HasPrefix(target.Name, entry.TrashMark+entry.BucketOf(link.Name)+"/")
}

// MayReplace reports whether the transaction may take its destination from another file. A link or a restore may not.
func (t *Transaction) MayReplace() bool {
	return !t.KeepsSource && t.Source.GetGeneration() != entry.TrashGeneration
}

// replacesContent is true of the changes after which a file goes on without any of its bytes.
func (c *Change) replacesContent(e *entry.Entry) bool {
	return c.Verb == Verb_VERB_PUT || c.Verb == Verb_VERB_TRUNCATE && c.Offset == 0 && e.Size > 0
}

// changeTrashes reports whether a change would send a file's content to the trash.
func (s *Shard) changeTrashes(c *Change, e *entry.Entry, link *entry.Link) bool {
	return c.replacesContent(e) && s.trashLink(e, link) != nil || c.Verb == Verb_VERB_DELETE && s.endsInTrash(e, link)
}

// endsInTrash reports whether the loss of a link would.
func (s *Shard) endsInTrash(e *entry.Entry, link *entry.Link) bool {
	return s.trashLink(e, link) != nil && len(linksWithout(e, link)) == 0
}

// leavesTrash reports whether a new name lies where a trash would keep the file for less long than under
// the link that it is reached by, or in its own bucket. Its other names could then be deleted, and that one last.
func (s *Shard) leavesTrash(e *entry.Entry, through *entry.Link, destination string) bool {
	if through == nil || e.Trashed != nil || entry.BucketOf(through.Name) == entry.BucketOf(destination) {
		return false
	}
	rules := s.rules.current()
	kept := max(rules.TrashFor(through.Name), rules.TrashFor(e.Bucket()))
	if e.TrashAs != entry.UnknownName && (!e.HasTrashAsGuest() || !s.summary.Allows(protocol.PowerlessGuests)) { // That protection goes along.
		kept = max(kept, rules.FormerTrashFor(e))
	}
	return rules.TrashFor(destination) < kept
}

func (s *Shard) trashLink(e *entry.Entry, through *entry.Link) *entry.Link {
	if through == nil || e.Trashed != nil || s.hasExpired(e) {
		return nil
	}
	return s.rules.current().TrashLink(e, through, s.summary.ClusterVersion)
}

// meetsFullGuestTrash reports whether what is replaced under one of a file's own names would go to the trash of another
// bucket, which is at its quota. It then goes to none, as that bucket may not stop the change.
func (s *Shard) meetsFullGuestTrash(e *entry.Entry, through *entry.Link) bool {
	kept := s.trashLink(e, through)
	return kept.GetGuest() && !through.Guest && s.isFull(entry.BucketOf(kept.Name)) && s.summary.Allows(protocol.PowerlessGuests)
}

// trash takes the extents of a file that is about to lose them through a link, if a bucket wants them kept.
func (s *Shard) trash(e *entry.Entry, through *entry.Link) {
	// Changes and freezes wait for a pending edit. So one is met only by a rename that began before the bucket had a trash.
	link := s.trashLink(e, through)
	keptFor := s.rules.current().TimeInTrash(e, link)
	if e.TrashAs, e.TrashAsGuest = "", false; link == nil || e.EditPending() {
		return
	}
	kept := e.CloneVT()
	if len(e.Links) > 1 { // Otherwise the one name has given the expiry, even if the copy gets a former one.
		through = link
	}
	kept.SettleExpiry(s.rules.current(), through.Name, s.summary.ClusterVersion)
	kept.Id, kept.ExpiryCheck, kept.TransitionCheck, kept.Retention = s.newID(), 0, 0, 0
	kept.Links = []*entry.Link{{Name: link.Name, Generation: entry.TrashGeneration, Origin: kept.Id, Guest: link.Guest, Ruling: link.Ruling}}
	kept.Trashed = &entry.Trashed{At: s.summary.Now, Until: s.latestTime() + int64(keptFor)}
	for _, other := range e.Links {
		if other.HasSay() && other.Name != link.Name && s.summary.Allows(protocol.Safeguards) {
			kept.Trashed.OtherNames = append(kept.Trashed.OtherNames, other.Name)
		}
	}
	s.summary.Files++
	s.summary.TrashFiles++
	s.names.bind(trashName(kept, link), &Pointer{File: kept.Id, Generation: entry.TrashGeneration})
	s.repacks.inherit(kept)
	s.layouts.handOver(e, kept)
	s.entries.scheduleExpiry(kept, kept.ExpiresAt())
	s.rules.planTransition(kept)
	s.entries.put(kept.Id, kept)
}

// keepTrashFor follows the loss of a link. If that was the file's last in a bucket that it has belonged to or
// was renamed into, its other names do not get round that bucket's trash.
func (s *Shard) keepTrashFor(e *entry.Entry, lost *entry.Link) {
	rules := s.rules.current()
	standsIn := func(l *entry.Link) bool { return l.HasSay() && entry.BucketOf(l.Name) == entry.BucketOf(lost.Name) }
	wasGuest := e.HasTrashAsGuest() || !lost.Guest && e.TrashAs != "" && entry.BucketOf(e.TrashAs) != entry.BucketOf(lost.Name)
	if lost.HasSay() && rules.TrashFor(lost.Name) >= max(rules.FormerTrashFor(e), 1) && !slices.ContainsFunc(e.Links, standsIn) && s.summary.Allows(protocol.Safeguards) {
		e.TrashAs, e.TrashAsOf, wasGuest = lost.Name, s.rules.current().Revision, lost.Guest
	}
	e.TrashAsGuest = wasGuest && e.Bucket() == "" && s.summary.Allows(protocol.PowerlessGuests)
}

func trashName(e *entry.Entry, link *entry.Link) string {
	return entry.TrashName(link.Name, e.Trashed.At, e.Id)
}

// leaveTrash is for a file that has been restored or purged, or has expired.
func (s *Shard) leaveTrash(e *entry.Entry, link *entry.Link) {
	s.names.unbind(trashName(e, link), entry.TrashGeneration)
	s.summary.TrashFiles--
	s.summary.TrashBytes -= e.Trashed.StoredBytes
	e.Trashed = nil
}

// A rename is decided in one shard, and the file that it replaces reaches the trash later, in another. Until then
// its frozen link has a hidden name too. A listing that meets such a doomed file ends the transaction, and looks again.

// doomedNames has one for each trash that may get the file.
func doomedNames(e *entry.Entry, link *entry.Link) []string {
	names := []string{entry.TrashName(link.Name, 0, e.Id)}
	if e.TrashAs != "" {
		names = append(names, entry.TrashName(e.TrashAs, 0, e.Id))
	}
	return names
}

func (s *Shard) doom(e *entry.Entry, link *entry.Link) {
	for _, name := range doomedNames(e, link) {
		s.names.bind(name, &Pointer{File: e.Id, Generation: link.Generation})
	}
}

func (s *Shard) unfreeze(e *entry.Entry, link *entry.Link) {
	if link.FrozenBy != 0 {
		for _, name := range doomedNames(e, link) {
			s.names.unbind(name, link.Generation)
		}
		link.FrozenBy = 0
	}
}

// inherit gives the copy of an entry the places that the original has in the queues.
func (q *repackScheduler) inherit(e *entry.Entry) {
	due, code := e.Progress.Due, e.Progress.AwaitedCode
	e.Progress.Due, e.Progress.AwaitedCode = 0, entry.Code_CODE_COPIES
	q.schedule(e, due)
	q.await(e, code)
}

// handOver leaves a file's extents to a copy of its entry. Closed pages are filed under the file's id, so their extents
// move by an edit. Back-references that are followed meanwhile miss the copy, and so the repacker must look at all of it.
func (l *layoutEditor) handOver(from, to *entry.Entry) {
	to.Size = 0
	l.resize(to, from.Size)
	if from.LastPageFrom == 0 {
		extents := l.pages.lastPage(to)
		l.holds.backRefs.reassign(extents, to.Id)
		var handed tally
		handed.add(to, extents...)
		l.countTrash(to, handed.trashBytes)
		clearLayout(from)
		return
	}
	clearLayout(to)
	markDirty(to, 0)
	to.EditSourceFile = from.Id
	l.beginEdit(to, l.detach(from), &Edit{Moves: []*Move{{To: to.Size}}})
}

// reassign points the back-references of some extents at another file.
func (t *backRefTable) reassign(extents []*entry.Extent, file uint64) {
	for _, x := range extents {
		if x.Chunk.Staged {
			continue
		}
		if backRef := load[BackRef](t.r, backRefSpace.key(x.Chunk.Slab, uint64(x.Chunk.Offset))); backRef != nil {
			backRef.File = file
			t.add(x.Chunk, backRef)
		}
		t.charge(1)
	}
}

// countTrash keeps the sum of what purging would free, as a file in the trash gains or loses so many stored bytes.
func (c *core) countTrash(e *entry.Entry, storedBytes int64) {
	if e.Trashed != nil {
		e.Trashed.StoredBytes += storedBytes
		c.summary.TrashBytes += storedBytes
	}
}

// storedBytesOf is what all copies or parts of an extent take.
func storedBytesOf(x *entry.Extent) int64 {
	code := x.Chunk.Code
	return code.Share(x.Length-x.SavedBytes()) * int64(code.Width())
}
