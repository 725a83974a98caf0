package catalog

import (
	"cmp"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
)

// A shard has only a part of each bucket, and so is told through its log which buckets are full. It decides
// by itself which changes would add to them. A repeat finds its receipt before that.

func (t *usageTable) fullBuckets() *FullBuckets {
	if t.full == nil {
		t.full = cmp.Or(load[FullBuckets](t.r, fullBucketsSpace.key()), &FullBuckets{})
	}
	return t.full
}

func (t *usageTable) setFull(full *FullBuckets) {
	save(t.w, fullBucketsSpace.key(), full)
	t.full = nil
}

// FullBuckets returns what the shard was last told.
func (v *View) FullBuckets() *FullBuckets { return v.usage.fullBuckets() }

// isFull goes by the shard's own copy of the quota, so raising or removing that holds as soon as it is answered.
func (s *Shard) isFull(bucket string) bool {
	full := s.usage.fullBuckets().Buckets
	i, found := slices.BinarySearchFunc(full, bucket, func(f *FullBucket, bucket string) int { return strings.Compare(f.Bucket, bucket) })
	if !found {
		return false
	}
	quota := s.rules.current().SettingsOf(bucket).GetQuotaBytes()
	return quota > 0 && quota <= full[i].QuotaBytes
}

// changeExceedsQuota takes a nil entry if there is no such file.
func (s *Shard) changeExceedsQuota(c *Change, e *entry.Entry, link *entry.Link) bool {
	if len(s.usage.fullBuckets().Buckets) == 0 {
		return false
	}
	// What it replaces still counts in a trash, which may be that of another bucket.
	if kept := s.replacedInto(c, e, link); s.isFull(kept) &&
		(len(c.Chunks) > 0 || kept != shareOf(e).bucket && s.summary.Allows(protocol.Safeguards)) {
		return true
	}
	return s.isFull(cmp.Or(shareOf(e).bucket, entry.BucketOf(c.Target.Name))) && c.lengthens(e)
}

// replacedInto returns the bucket whose trash gets the content that a change replaces, if there is one.
func (s *Shard) replacedInto(c *Change, e *entry.Entry, link *entry.Link) string {
	if !c.replacesContent(e) || s.meetsFullGuestTrash(e, link) {
		return ""
	}
	return entry.BucketOf(s.trashLink(e, link).GetName())
}

func (c *Change) lengthens(e *entry.Entry) bool {
	switch length := totalLength(c.Chunks); c.Verb {
	case Verb_VERB_OVERWRITE, Verb_VERB_TRUNCATE:
		return c.Offset+length > e.GetSize()
	case Verb_VERB_PUT:
		return length > e.GetSize()
	default:
		return length > 0
	}
}

// nameExceedsQuota reports whether a link or a rename would bring a file's bytes into a full bucket.
// A link does so as soon as the file's other names go, which nothing refuses. Even an empty file may have grown by then.
func (s *Shard) nameExceedsQuota(e *entry.Entry, source *entry.Link, name string) bool {
	bucket := entry.BucketOf(name)
	return s.isFull(bucket) && entry.BucketOf(source.Name) != bucket && shareOf(e).bucket != bucket
}

// importsName reports whether a link or a rename is a part of an import, which no quota refuses.
func (s *Shard) importsName(c *Decide) bool {
	return c.Restores && s.summary.Allows(protocol.Safeguards)
}
