package catalog

import (
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// settleBucket decides whether a transaction's new link stays a guest.
// A file changes its bucket only by a rename that takes it there, which needs a right to both.
func (s *Shard) settleBucket(t *Transaction, c *Decide, e *entry.Entry, source, link *entry.Link) {
	bucket := entry.BucketOf(link.Name)
	crosses := entry.BucketOf(source.Name) != bucket
	entitled := !t.KeepsSource && (!source.Guest || crosses)
	if entitled && crosses && e.Bucket() == "" && e.TrashAs != entry.UnknownName { // Its sender has passed leavesTrash.
		e.TrashAs, e.TrashAsGuest = "", false
	}
	if entitled && e.Bucket() == "" || e.Bucket() == bucket {
		for _, l := range e.Links {
			l.Guest = entry.BucketOf(l.Name) != bucket
		}
	}
	// Its other names may keep it where it is. The new bucket's rules count all the same.
	if link.Guest && s.summary.Allows(protocol.Safeguards) {
		link.Ruling = entitled || source.Ruling && !crosses
		if c.Restores && t.KeepsSource {
			link.Ruling = c.Ruling
		}
	}
}
