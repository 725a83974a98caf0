package lifecycle_test

import (
	"fmt"
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// JuiceFS (4012) checked a cached layout by the file's time, which a repack does not change.
func TestSpaceReturnsAfterARepack(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	file := cluster.File(t, "log")
	content := file.AppendPieces(logPieces, logPieceBytes)
	file.Via(cluster.Gateway(1)).WantContent(content)
	staged := measureDisk(cluster)

	cluster.ResumeRepack(t)
	awaitReclaimed(t, cluster, staged)
	wantDiskFor(t, cluster, logBytes)
	file.Via(cluster.Gateway(1)).WantContent(content)
	wantSound(t, cluster)
}

// Ozone (PR 5167) deleted blocks that the new version still used.
func TestSpaceReturnsAfterOverwritesAndTheRestStays(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	old, fresh := testcluster.Content("old", 16*mib), testcluster.Content("fresh", 15*mib)
	replaced, overwritten, truncated := cluster.File(t, "replaced"), cluster.File(t, "overwritten"), cluster.File(t, "truncated")
	for _, file := range []testcluster.File{replaced, overwritten, truncated} {
		file.Put(old)
	}
	replaced.Put(fresh[:kib])
	overwritten.Must("PATCH", "?offset=1000", fresh)
	truncated.Post("?truncate=1000")

	wantDiskFor(t, cluster, len(old)+2*kib)
	sample{
		replaced.Key:    fresh[:kib],
		overwritten.Key: slices.Concat(old[:1000], fresh, old[1000+len(fresh):]),
		truncated.Key:   old[:1000],
	}.want(t, cluster)
	wantSound(t, cluster)
}

// Nobody asks for the expired files, and the survivors share slabs with the dead.
func TestSpaceReturnsAfterDeletesAndExpiry(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	survivors := sample{}
	for index := range 200 {
		file := cluster.File(t, fmt.Sprint("small-", index))
		content := testcluster.Content(file.Key, 48*kib)
		switch {
		case index%25 == 0:
			file.Put(content)
			file.Post("?link=" + file.Beside("-link").Argument())
			file.Delete()
			survivors[file.Beside("-link").Key] = content
		case index%2 == 0:
			file.Put(content, "Quarry-TTL: 5")
		default:
			file.Put(content)
			file.Delete()
		}
	}
	large := testcluster.Content("large", 8*mib)
	cluster.File(t, "expired").Put(large, "Quarry-TTL: 5")
	cluster.File(t, "renamed-over").Put(large)
	cluster.File(t, "deleted").Put(large)
	cluster.File(t, "deleted").Post("?rename=default/renamed-over")
	cluster.File(t, "renamed-over").Delete()

	wantDiskFor(t, cluster, len(survivors)*48*kib)
	survivors.want(t, cluster)
	cluster.WaitStatus(t, "a count of the survivors", func(s testcluster.Status) bool {
		return s.Files == int64(len(survivors)) && s.LogicalBytes == s.Files*48*kib
	})
	wantSound(t, cluster)
}

// SeaweedFS deletes from a queue in memory, as Pravega once did (PR 6108).
func TestGarbageIsRememberedThroughACrash(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	for key := range writeSample(t, cluster, "doomed") {
		cluster.File(t, key).Delete()
	}
	cluster.KillAll(t)
	cluster.Up(t)
	wantDiskFor(t, cluster, 0)
}
