package entry

import "fernhill.example/quarry/internal/base/protocol"

// A guest is a link in another bucket than its file's own. That bucket's admin may have no right to the file,
// so its rules must not lock the file, move it to another tier, index it, or hand it over through a trash.

// Governs reports whether the rules of a link's name decide the file's retention, tier and index. A guest's
// do so only if a rename has taken the file there, and no name is left in the file's own bucket.
// The version is the one that the file's shard has adopted.
func (e *Entry) Governs(link *Link, version uint32) bool {
	return !link.Guest || version < protocol.PowerlessGuests || link.Ruling && e.Bucket() == ""
}

// HasTrashAsGuest reports whether the name in TrashAs was a guest. The last of a file's own
// names gets there too, but is forgotten once the file belongs to another bucket.
func (e *Entry) HasTrashAsGuest() bool {
	if e.TrashAs == "" || e.TrashAs == UnknownName {
		return false
	} else if bucket := e.Bucket(); bucket != "" {
		return bucket != BucketOf(e.TrashAs)
	}
	return e.TrashAsGuest
}
