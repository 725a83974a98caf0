package lifecycle_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernhill.example/quarry/test/testcluster"
)

func drawLifetime(r *rapid.T) []string {
	// SeaweedFS rounds 3,599 s down to 59 minutes.
	seconds := rapid.OneOf(rapid.IntRange(600, 1e9), rapid.SampledFrom([]int{3599, 3600, 3601, 86399})).Draw(r, "seconds")
	return rapid.SampledFrom([][]string{
		{"Quarry-TTL: none"},
		{fmt.Sprint("Quarry-TTL: ", seconds)},
		{fmt.Sprint("Quarry-TTL: ", seconds), "Quarry-TTL-Anchor: modified"},
		{expiresAt(time.Now().Add(time.Duration(seconds) * time.Second))},
	}).Draw(r, "lifetime")
}

// In SeaweedFS a permanent file's merged chunks took one request's TTL, and
// lengthening a TTL protects nothing (11183).
func TestNoChunkIsShorterLivedThanItsFile(t *testing.T) {
	t.Parallel()
	for _, granularity := range []time.Duration{7 * time.Second, 24 * time.Hour} {
		t.Run(granularity.String(), func(t *testing.T) {
			cluster := start(t, testcluster.Options{ExpiryGranularity: granularity, Gateways: 1})
			rapid.Check(t, func(r *rapid.T) {
				file := cluster.File(t, rand.Text())
				file.Append([]byte("first"), drawLifetime(r)...)
				for _, step := range rapid.SliceOfN(rapid.SampledFrom([][2]string{
					{"POST", "?append"}, {"PATCH", "?offset=3"}, {"PUT", ""}, {"POST", "?expiry"}, {"POST", "?repack"},
				}), 1, 6).Draw(r, "steps") {
					var body []byte
					if step[1] != "?expiry" && step[1] != "?repack" {
						body = []byte("bytes")
					}
					answer := file.Must(step[0], step[1], body, drawLifetime(r)...)
					expiry := answer.Header.Get("Quarry-Expires-At")
					for _, extent := range file.Layout().Extents {
						if extent.Expires != nil && (expiry == "" || extent.Expires.Before(answer.Expiry(t))) {
							r.Fatalf("a chunk expires at %v, its file at %q", extent.Expires, expiry)
						}
					}
				}
			})
			if report := cluster.Fsck(t); report.ShortLivedChunks != 0 {
				t.Errorf("fsck: %+v", report)
			}
		})
	}
}

// Ambry refuses to extend a life within a day of its end.
func TestFileMadePermanentAtTheLastMomentStaysWhole(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	expiry := time.Now().Add(35 * time.Second)
	repack := freezeRequestedRepack(t, cluster, "saved", expiresAt(expiry))
	before := measureDisk(cluster)
	doomed := cluster.File(t, "doomed")
	doomed.Put(testcluster.Content("doomed", 8*mib), expiresAt(expiry))
	doomedSlabs := measureDisk(cluster).since(before)

	time.Sleep(time.Until(expiry.Add(-3 * time.Second)))
	repack.file.Post("?expiry", "Quarry-TTL: none")
	repack.node.Resume(t)
	if answer := repack.outcome(); answer.Status != 409 && answer.Status != 503 {
		t.Errorf("%v, want it to be refused or to give up", answer)
	}

	awaitReclaimed(t, cluster, doomedSlabs)
	doomed.WantMissing()
	awaitSweep(t, cluster)
	wantSound(t, cluster)
	repack.file.WantContent(repack.content)
	for _, extent := range repack.file.Layout().Extents {
		if extent.Expires != nil {
			t.Fatalf("a permanent file has the extent %+v", extent)
		}
	}
}

func TestWritesKeepAFileAlivePastItsFirstChunksLifetime(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	lifetime := []string{"Quarry-TTL: 15", "Quarry-TTL-Anchor: modified"}
	log, doomed := cluster.File(t, "log"), cluster.File(t, "doomed")
	first := testcluster.Content("first", 8*mib)
	log.Put(first, lifetime...)
	before := measureDisk(cluster)
	doomed.Put(first, lifetime...)
	doomedSlabs := measureDisk(cluster).since(before)

	appends := startLoad(t, cluster, 2, log.Key)
	awaitReclaimed(t, cluster, doomedSlabs)
	awaitSweep(t, cluster)
	appends.finish(sample{log.Key: first})
}
