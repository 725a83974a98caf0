package migrate_test

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

func TestAWriteToTheCopyDuringARunStays(t *testing.T) {
	m, ctx := begin(t), t.Context()
	appendTo := func(name string) func() { return func() { must(m.to.file(name).Append(ctx, []byte("+"))) } }
	m.from.put("default/verified", "old")
	m.once(func(*http.Request) bool { _, err := m.to.file("default/verified").Stat(ctx); return err == nil }, appendTo("default/verified"))
	m.sync(migrate.Options{}, results{"default/verified": migrate.Newer})
	m.to.want(map[string]string{"default/verified": "old+"})

	m.from.must(m.from.file("default/verified").Delete(ctx))
	m.from.put("default/replaced", "old")
	m.once(func(r *http.Request) bool { return r.Method == http.MethodDelete }, appendTo("default/verified"))
	m.sync(lastStep, results{"default/verified": restore.Failed})

	m.from.put("default/replaced", "new")
	m.once(func(r *http.Request) bool { return r.URL.Query().Has("import") }, appendTo("default/replaced"))
	m.sync(lastStep, results{"default/replaced": migrate.Newer, "default/verified": migrate.Extra})
	m.to.want(map[string]string{"default/verified": "old++", "default/replaced": "old+"})
}

func TestARenameOverAYoungerFileIsCopiedButNotUndone(t *testing.T) {
	m := begin(t)
	for _, name := range []string{"default/own", "default/staged", "default/index"} {
		m.from.put(name, name)
	}
	m.sync(migrate.Options{}, results{})
	must(m.from.file("default/staged").Rename(t.Context(), m.from.file("default/index")))
	m.sync(migrate.Options{Delete: true}, results{"default/index": restore.Taken, "default/staged": migrate.Extra})
	m.sync(lastStep, results{"default/staged": migrate.Deleted})
	m.to.want(map[string]string{"default/index": "default/staged", "default/own": "default/own"})

	must(m.to.file("default/own").Rename(t.Context(), m.to.file("default/index")))
	m.sync(lastStep, results{"default/index": migrate.Newer})
}

func TestABucketThatTheSourceLacksLosesOnlyItsCopies(t *testing.T) {
	m, ctx := begin(t), t.Context()
	m.from.bucket("customer", `{"public_prefixes": [""]}`)
	m.from.put("customer/clip", "to be erased")
	m.sync(migrate.Options{}, results{})
	m.from.must(m.from.file("customer/clip").Delete(ctx))
	m.from.must(migrate.DeleteBucket(ctx, m.from.cluster, "customer"))
	m.sync(migrate.Options{}, results{"customer": migrate.Extra, "customer/clip": migrate.Extra})

	m.to.bucket("own", `{}`)
	m.to.put("own/file", "a")
	m.to.put("default/file", "b") // A source without any file must not empty the target.
	m.sync(lastStep, results{"customer/clip": migrate.Deleted, "own": migrate.Extra, "own/file": migrate.Extra, "default/file": restore.Failed})
	m.to.want(map[string]string{"own/file": "a", "default/file": "b"})
	if buckets := must(m.to.Buckets(ctx)); slices.Contains(buckets, "customer") {
		t.Fatalf("the copy has %v", buckets)
	}
}

func TestNoPrivateFileIsCopiedIntoAPublicPrefix(t *testing.T) {
	m := begin(t)
	m.to.bucket("default", `{"public_prefixes": ["clips/"], "cors_origins": ["*"], "trash_seconds": 60, "quota_bytes": 9999, "ingest_key": "{service}.log"}`)
	m.from.put("default/clips/private", "a")
	m.from.put("default/other", "b")
	m.sync(migrate.Options{}, results{"default": restore.Taken, "default/clips/private": restore.Failed})
	m.to.want(map[string]string{"default/other": "b"})
	m.sync(lastStep, results{})
	if document := must(m.to.BucketDocument(t.Context(), "default")); !restore.IsBare(document) {
		t.Fatalf("the bucket has %s", document)
	}
}

func TestATrashThatIsLeftBehindIsNamed(t *testing.T) {
	m := begin(t)
	m.from.bucket("media", `{"trash_seconds": 86400}`)
	m.from.put("media/clip", "a")
	m.sync(migrate.Options{}, results{})
	m.from.put("media/clip", "b")
	m.sync(lastStep, results{"media": "trash"})
}

func TestReplacedFilesReachATrashThatTheRunEnds(t *testing.T) {
	m := begin(t)
	m.to.bucket("default", `{"trash_seconds": 86400}`)
	m.to.put("default/work", "tuesday")
	m.from.put("default/work", "other")
	m.sync(lastStep, results{})
	var sizes []int64
	for file, err := range m.to.Trash(t.Context(), "default", "") {
		sizes = append(sizes, must(file, err).Size)
	}
	if document := must(m.to.BucketDocument(t.Context(), "default")); !restore.IsBare(document) || !slices.Equal(sizes, []int64{7}) {
		t.Fatalf("the bucket has %s, and its trash files of %v bytes", document, sizes)
	}
}

// tally counts all results, and takes no omission.
type tally map[restore.Result]int

func (t tally) Outcome(o restore.Outcome)       { t[o.Result]++ }
func (tally) Omission(migrate.Omission, string) {}

func TestAFileThatEndsInALongGapIsVerifiedAtOnce(t *testing.T) {
	m, got := begin(t), tally{}
	m.from.put("default/sparse", "head")
	must(m.from.file("default/sparse").Truncate(t.Context(), 5<<20))
	var reads atomic.Int64
	m.before.Store(new(func(r *http.Request) error {
		if r.Method == http.MethodGet && r.URL.Path == "/v1/files/default/sparse" {
			reads.Add(1)
		}
		return nil
	}))
	source := must(migrate.Open(t.Context(), m.from.cluster, client.Options{Transport: m}))
	defer source.Close()
	if m.to.must(migrate.Run(t.Context(), source, m.to.Client, migrate.Options{}, got)); got[restore.Restored] != 1 || reads.Load() != 2 {
		t.Errorf("got %v after %d reads of the source, where one copies and one verifies", got, reads.Load())
	}
}
