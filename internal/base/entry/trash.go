package entry

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
)

// A file in the trash has one link, with the name that it had. That name is not bound to it. Its own shard binds a hidden
// one instead, for listings: a mark that no bucket's name has, the name, a zero byte, the time of deletion and the file's id.
const (
	// TrashMark begins the hidden names of the files in the trash.
	TrashMark = "~"
	// TrashGeneration is the generation of the link. It is no id, so a pointer with it leads to no other file.
	TrashGeneration = 1 << shardBits

	hexBytes = 16
)

// TrashName returns a file's hidden name. It has no time if a rename is only about to send the file to the trash.
func TrashName(name string, deletedAt int64, file uint64) string {
	return fmt.Sprintf("%s%s\x00%016x%016x", TrashMark, name, deletedAt, file)
}

// IsTrashName reports whether a name is such a one.
func IsTrashName(name string) bool { return strings.HasPrefix(name, TrashMark) }

// CutTrashName takes the time and the id off its end.
func CutTrashName(hidden string) (rest string, deletedAt int64, file uint64) {
	end := len(hidden) - 2*hexBytes
	deletedAt, _ = strconv.ParseInt(hidden[end:][:hexBytes], 16, 64) // TrashName wrote both.
	file, _ = strconv.ParseUint(hidden[end+hexBytes:], 16, 64)
	return hidden[:end-1], deletedAt, file
}

// TrashFor returns how long a bucket keeps what is deleted or replaced under a name.
func (s *RuleSet) TrashFor(name string) time.Duration {
	return time.Duration(s.SettingsOf(BucketOf(name)).GetTrashSeconds()) * time.Second
}

// TrashLink returns the link under whose name a file's content goes into the trash, if it is lost through the given one.
// That is nil if no trash takes it. One of its own names leads to its own bucket's trash. Otherwise the longest gets
// it, of that link's bucket, the file's own, and those that it has left or was renamed into.
// The version is the one that the file's shard has adopted.
func (s *RuleSet) TrashLink(e *Entry, through *Link, version uint32) *Link {
	if !through.Guest && s.TrashFor(through.Name) > 0 {
		return through
	}
	chosen, safe := through, version >= protocol.Safeguards
	if own := slices.IndexFunc(e.Links, func(l *Link) bool { return !l.Guest }); own >= 0 && through.Guest {
		if kept := s.TrashFor(e.Links[own].Name); kept > 0 && (!safe || kept >= s.TrashFor(through.Name)) {
			chosen = e.Links[own]
		}
	}
	for _, link := range e.Links {
		if link.Ruling && s.TrashFor(link.Name) > s.TrashFor(chosen.Name) {
			chosen = link
		}
	}
	kept := s.TrashFor(chosen.Name)
	switch former := s.FormerTrashFor(e); {
	case max(kept, former) == 0:
		return nil
	case e.TrashAs == UnknownName: // A guess could hand it to a bucket that never had it.
		return chosen
	case former > kept, former > 0 && chosen.Guest && BucketOf(e.TrashAs) == BucketOf(chosen.Name):
		guest := version >= protocol.PowerlessGuests && e.HasTrashAsGuest()
		return &Link{Name: e.TrashAs, Guest: guest, Ruling: guest}
	}
	return chosen
}

// TimeInTrash returns how long a file's content is kept under the link that TrashLink has returned.
func (s *RuleSet) TimeInTrash(e *Entry, link *Link) time.Duration {
	if e.TrashAs == UnknownName {
		return max(s.TrashFor(link.GetName()), s.FormerTrashFor(e))
	}
	return s.TrashFor(link.GetName())
}

// FormerTrashFor is TrashFor for the bucket in which a file has lost its last name. It is zero once that has been deleted.
// If that bucket is unknown, it is the longest of those that may be it.
func (s *RuleSet) FormerTrashFor(e *Entry) time.Duration {
	if e.TrashAs == UnknownName {
		return s.longestTrashAsOf(e.TrashAsOf)
	}
	if s.SettingsOf(BucketOf(e.TrashAs)).GetTrashSince() > e.TrashAsOf {
		return 0
	}
	return s.TrashFor(e.TrashAs)
}

func (s *RuleSet) longestTrashAsOf(revision uint64) (longest time.Duration) {
	for _, settings := range s.GetSettings() {
		if settings.TrashSince <= revision {
			longest = max(longest, time.Duration(settings.GetTrashSeconds())*time.Second)
		}
	}
	return longest
}

// HasTrashesOf reports whether the same buckets have a trash in another set, however long.
func (s *RuleSet) HasTrashesOf(other *RuleSet) bool {
	trashes := func(set *RuleSet) map[string]uint64 {
		since := map[string]uint64{}
		for _, settings := range set.GetSettings() {
			if settings.GetTrashSeconds() > 0 {
				since[settings.Bucket] = settings.TrashSince
			}
		}
		return since
	}
	return maps.Equal(trashes(s), trashes(other))
}

// limit ends a life with the time in the trash. It may be called on nil.
func (t *Trashed) limit(expiry int64) int64 {
	if t == nil {
		return expiry
	}
	return min(expiry, t.Until)
}
