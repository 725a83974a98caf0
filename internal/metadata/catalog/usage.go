package catalog

import (
	"math"
	"math/bits"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
)

// No command keeps a bucket's usage. The table of entries notes what each entry counted for when it was loaded, and adds the
// difference when it writes the entry back. So the stored usage is always the sum over the stored entries, whatever a command
// does to them, and a run of appends to one file is counted once.
//
// Files that an earlier version has stored are added in the order of their ids, a page in each commit.
// The changes of a file that is still ahead are left out.

// allCounted is the Summary.usage_counted_to of a shard that has counted all its files.
const allCounted = math.MaxUint64

// usageTable keeps what each bucket has in this shard, and which buckets are full (quota.go).
type usageTable struct {
	*core
	records table[string, Usage, *Usage]
	// full is nil until it is first needed.
	full *FullBuckets
}

func appendUsageKey(to []byte, bucket string) []byte {
	return append(append(to, byte(usageSpace)), bucket...)
}

// share is what one entry counts for.
type share struct {
	bucket string
	bytes  int64
	kind   shareKind
}

type shareKind byte

const (
	noShare shareKind = iota
	fileShare
	trashShare
	uploadShare
)

// shareOf counts a file once, in its own bucket. One that has only guest links left counts in the bucket of the oldest.
func shareOf(e *entry.Entry) share {
	if len(e.GetLinks()) == 0 {
		return share{}
	}
	bucket := e.Bucket()
	if bucket == "" {
		bucket = entry.BucketOf(e.Links[0].Name)
	}
	switch bucket, upload := strings.CutPrefix(bucket, entry.UploadMark); {
	case upload:
		return share{bucket, e.Size, uploadShare}
	case e.Trashed != nil:
		return share{bucket, e.Size, trashShare}
	default:
		return share{bucket, e.Size, fileShare}
	}
}

func (t *usageTable) recount(file uint64, from, to share) {
	switch {
	case from == to || file > t.summary.UsageCountedTo:
	case from.bucket == to.bucket && from.kind == to.kind:
		t.add(to, 0, to.bytes-from.bytes)
	default:
		t.add(from, -1, -from.bytes)
		t.add(to, +1, to.bytes)
	}
}

func (t *usageTable) add(like share, files, bytes int64) {
	if like.kind == noShare {
		return
	}
	u := t.records.get(t.r, like.bucket)
	if u == nil {
		u = NewUsage(strings.Clone(like.bucket))
	}
	switch like.kind {
	case trashShare:
		u.TrashBytes.add(bytes)
	case uploadShare:
		u.UploadBytes.add(bytes)
	default:
		u.Files += files
		u.Bytes.add(bytes)
	}
	if u.Files == 0 && u.Charged() == 0 {
		u = nil
	}
	t.records.put(like.bucket, u)
}

// countUsage adds a page of the files that the usage leaves out, and reports whether none is left.
func (s *Shard) countUsage() (done bool) {
	if s.summary.UsageCountedTo == allCounted || s.exhausted() {
		return s.summary.UsageCountedTo == allCounted
	}
	for _, file := range s.entries.records.changed { // Or the next flush would add what the scan has seen already.
		s.entries.records.remember(file, s.entries.records.settled(file))
	}
	const extentsPerFile = 4
	s.entries.scan(s.summary.UsageCountedTo, func(e *entry.Entry) bool {
		s.summary.UsageCountedTo = e.Id
		s.usage.recount(e.Id, share{}, shareOf(e))
		s.charge(extentsPerFile + s.entries.namesCost(e))
		return !s.exhausted()
	})
	if done = !s.exhausted(); done {
		s.summary.UsageCountedTo = allCounted
	}
	return done
}

// Usage returns what each bucket has in the shard, sorted by bucket, and whether that includes all files.
func (v *View) Usage() (buckets []*Usage, whole bool) {
	v.r.Scan(usageSpace.key(), usageSpace.end(), func(key, value []byte) bool {
		buckets = append(buckets, decode[Usage](key, value))
		return true
	})
	return buckets, v.summary.UsageCountedTo == allCounted
}

// NewUsage returns that of an empty bucket.
func NewUsage(bucket string) *Usage {
	return &Usage{Bucket: bucket, Bytes: &Sum{}, TrashBytes: &Sum{}, UploadBytes: &Sum{}}
}

// Add adds what the bucket has in another shard to the result of NewUsage.
func (u *Usage) Add(other *Usage) {
	u.Files += other.Files
	u.Bytes.addSum(other.Bytes)
	u.TrashBytes.addSum(other.TrashBytes)
	u.UploadBytes.addSum(other.UploadBytes)
}

// Charged returns the bytes that count against a quota. It may be called on nil.
func (u *Usage) Charged() int64 {
	var all Sum
	all.addSum(u.GetBytes())
	all.addSum(u.GetTrashBytes())
	all.addSum(u.GetUploadBytes())
	return all.Int64()
}

func (s *Sum) add(n int64) { s.addSum(&Sum{Low: uint64(n), High: uint64(n >> 63)}) }

func (s *Sum) addSum(other *Sum) {
	var carry uint64
	s.Low, carry = bits.Add64(s.Low, other.GetLow(), 0)
	s.High += other.GetHigh() + carry
}

// Int64 returns the sum, or the largest int64 if it is more. It may be called on nil.
func (s *Sum) Int64() int64 {
	if s.GetHigh() != 0 {
		return math.MaxInt64
	}
	return int64(min(s.GetLow(), math.MaxInt64))
}
