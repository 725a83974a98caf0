package lifecycle_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// moveTo sets the sample's tier, and waits until its bytes are kept in that way.
func (s sample) moveTo(t *testing.T, cluster *testcluster.Cluster, tier, redundancy string) {
	t.Helper()
	for key := range s {
		cluster.File(t, key).Post("?tier=" + tier)
	}
	s.await(t, cluster, redundancy)
}

func (s sample) await(t *testing.T, cluster *testcluster.Cluster, redundancy string) {
	t.Helper()
	width := map[string]int{"3 copies": copies, "4+2": 6, "6+3": 9}[redundancy]
	for key := range s {
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			for _, extent := range cluster.File(t, key).Layout().Extents {
				if extent.Redundancy != redundancy || len(slices.Compact(slices.Sorted(slices.Values(extent.Stores)))) != width {
					return fmt.Errorf("%s has %+v, want %s", key, extent, redundancy)
				}
			}
			return nil
		})
	}
}

func (s sample) bytes() (total int64) {
	for _, content := range s {
		total += int64(len(content))
	}
	return total
}

func putSample(t *testing.T, cluster *testcluster.Cluster, prefix string, count, size int) sample {
	t.Helper()
	files := sample{}
	for index := range count {
		key := fmt.Sprint(prefix, "/", index)
		files[key] = testcluster.Content(key, size+index)
	}
	testcluster.Concurrently(t, 16, count, func(index int) error {
		key := fmt.Sprint(prefix, "/", index)
		answer, err := cluster.Gateway(0).Persist(t.Context(), "PUT", testcluster.FilePath(key), files[key])
		if err == nil && answer.Status != 200 {
			err = fmt.Errorf("%v", answer)
		}
		return err
	})
	return files
}

// The repack begins while the dead store still counts, and so with a code that is too wide.
func TestRequestedRepackNarrowsItsCodeWhenAStoreHasJustDied(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 9, Shards: 1})
	files := putSample(t, cluster, "cold", 1, 4*kib)
	file := cluster.File(t, "cold/0")
	file.Post("?tier=cold")
	cluster.Node("store-1").Kill(t)
	file.Post("?repack")
	files.await(t, cluster, "4+2")
	files.want(t, cluster)
}

func TestColdFilesTakeHalfTheSpace(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 9, Shards: 1})
	wantStored := func(logical int64) {
		testcluster.Eventually(t, testcluster.ReclaimDeadline, func() error {
			if used := cluster.StoreDiskBytes(); used > logical*16/10 {
				return fmt.Errorf("%d bytes take %d on the stores", logical, used)
			}
			return nil
		})
	}
	small := putSample(t, cluster, "small", 1000, 4*kib)
	small.moveTo(t, cluster, "cold", "6+3")
	wantStored(small.bytes())
	large := putSample(t, cluster, "large", 2, 20*mib)
	large.moveTo(t, cluster, "cold", "6+3")
	logical := small.bytes() + large.bytes()
	wantStored(logical)
	small.want(t, cluster)
	if cold := cluster.Status(t).Cold; cold.StripedBytes != logical || cold.SavedBytes < logical*14/10 || cold.Reason != "" {
		t.Errorf("status of %d cold bytes: %+v", logical, cold)
	}

	// A slow store adds to some reads, so the median counts. A repacker's reads would be counted too.
	cluster.PauseRepack(t)
	var fetched []int64
	for offset := 1; offset < 20*mib; offset += mib + 333_333 {
		before := storeBytesServed(t, cluster)
		cluster.File(t, "large/0").Do("GET", "", nil, fmt.Sprintf("Range: bytes=%d-%d", offset, offset+64*kib-1)).
			Want(t, 206).WantBody(t, large["large/0"][offset:][:64*kib])
		fetched = append(fetched, storeBytesServed(t, cluster)-before)
	}
	slices.Sort(fetched)
	if t.Log("reads of 64 KiB fetched", fetched); fetched[0] < 64*kib || fetched[len(fetched)/2] > 512*kib {
		t.Error("that is too much, or was not counted")
	}
	cluster.ResumeRepack(t)

	// What is left of the shared stripes moves out, and they go.
	for key := range large {
		cluster.File(t, key).Delete()
	}
	for index := range 900 {
		key := fmt.Sprint("small/", index/9*10+index%9)
		cluster.File(t, key).Delete()
		delete(small, key)
	}
	wantStored(small.bytes() + 256*kib)
	small.await(t, cluster, "6+3")
	small.want(t, cluster)
	wantSound(t, cluster)
}

func storeBytesServed(t *testing.T, cluster *testcluster.Cluster) (total int64) {
	t.Helper()
	counter := regexp.MustCompile(`(?m)^quarry_store_served_bytes_total (\S+)`)
	for _, store := range cluster.Role("store") {
		count, err := strconv.ParseFloat(string(counter.FindSubmatch(store.Endpoint().Do(t, "GET", "/metrics", nil).Body)[1]), 64)
		if err != nil {
			t.Fatal(err)
		}
		total += int64(count)
	}
	return total
}

func TestColdFileCanBeChangedAndBroughtBack(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 6})
	files := putSample(t, cluster, "file", 1, 10*mib)
	files.moveTo(t, cluster, "cold", "4+2")
	file, link := cluster.File(t, "file/0"), cluster.File(t, "link")

	cluster.PauseRepack(t)
	file.Append([]byte("the end"))
	file.Must("PATCH", "?offset=3000000", []byte("a patch"))
	file.Post("?link=" + link.Argument())
	expiry := file.Post("?expiry", "Quarry-TTL: 3600").Expiry(t)
	content := append(files[file.Key], "the end"...)
	copy(content[3000000:], "a patch")
	files[file.Key] = content
	link.WantContent(content)

	cluster.ResumeRepack(t)
	file.Post("?repack")
	files.await(t, cluster, "4+2")
	for _, extent := range file.Layout().Extents {
		if extent.Expires != nil && extent.Expires.Before(expiry) {
			t.Errorf("%+v ends before its file, at %v", extent, expiry)
		}
	}
	link.WantContent(content)
	files.moveTo(t, cluster, "hot", "3 copies")
	link.WantContent(content)
	if cold := cluster.Status(t).Cold; cold.StripedBytes != 0 || cold.WaitingFiles != 0 {
		t.Errorf("nothing is cold, yet: %+v", cold)
	}
}

func TestColdDataFollowsTheNumberOfStores(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 9})
	away := cluster.Role("store")[5:]
	for _, store := range away {
		store.Kill(t)
	}
	cluster.WaitStatus(t, "too few stores", func(s testcluster.Status) bool { return s.Cold.Redundancy == "3 copies" && s.Cold.Reason != "" })
	files := writeSample(t, cluster, "files")
	files.moveTo(t, cluster, "cold", "3 copies")
	cluster.WaitStatus(t, "files that wait outside the backlog", func(s testcluster.Status) bool {
		return s.Repack.BacklogFiles == 0 && s.Cold.WaitingFiles == int64(len(files))
	})
	away[0].Restart(t)
	files.await(t, cluster, "4+2")
	for _, store := range away[1:] {
		store.Restart(t)
	}
	files.await(t, cluster, "6+3")
	files.want(t, cluster)
}

func TestTooFewStoresForStripesIsHealthy(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 5})
	putSample(t, cluster, "file", 1, 3*mib).moveTo(t, cluster, "cold", "3 copies")
	cluster.WaitStatus(t, "health, and the reason", func(s testcluster.Status) bool {
		return s.Healthy && s.Repack.BacklogFiles == 0 && s.Cold.WaitingFiles == 1 && s.Cold.Reason != ""
	})
	cluster.File(t, "file/0").Delete()
	cluster.WaitStatus(t, "no file waiting", func(s testcluster.Status) bool { return s.Cold.WaitingFiles == 0 })
}

// rotAll damages every frame on a store.
func rotAll(t *testing.T, store *testcluster.Node, rot []byte) {
	t.Helper()
	for path, size := range store.Files() {
		for offset := int64(100); filepath.Ext(path) == ".slab" && offset < size-4*kib; offset += 16 * kib {
			overwrite(t, path, offset, rot)
		}
	}
}

func TestStripesOutliveThreeStoresAndAreRepaired(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 9})
	files := writeSample(t, cluster, "files")
	files.moveTo(t, cluster, "cold", "6+3")
	wantSound(t, cluster)
	// These hold the large file's first data fragments, which every read of it needs.
	var stores []*testcluster.Node
	for _, name := range cluster.File(t, "files/0").Layout().Extents[0].Stores {
		stores = append(stores, cluster.Node(name))
	}
	killed, frozen, rotten, fourth := stores[0], stores[1], stores[2], stores[3]
	killed.Kill(t)
	frozen.Pause(t)
	rot := testcluster.Content("rot", 64)
	rotAll(t, rotten, rot)
	for key, content := range files {
		cluster.File(t, key).WantContent(content)
	}

	// Repair may have mended the rot by now, so that store goes too.
	fourth.Kill(t)
	rotten.Kill(t)
	answer, err := cluster.Gateway(0).Try(t.Context(), "GET", testcluster.FilePath("files/0"), nil)
	if broke := err != nil && bytes.HasPrefix(files["files/0"], answer.Body); !broke && answer.Status != 503 {
		t.Errorf("without four stores: %v, %v", answer, err)
	}
	if report := cluster.Fsck(t); report.MissingChunks == 0 {
		t.Errorf("without four stores, fsck finds %+v", report)
	}

	fourth.Restart(t)
	rotten.Restart(t)
	frozen.Resume(t)
	cluster.WaitFsck(t, "a fragment to be all that lacks", func(report testcluster.Fsck) bool {
		return report.MissingChunks == 0 && report.UnderReplicatedChunks > 0
	})
	// There is no place for the killed store's fragments, which must not hold up the rotten one's.
	awaitGone(t, cluster, rot)
	killed.Wipe(t)
	killed.Restart(t)
	cluster.WaitHealthy(t)
	wantSound(t, cluster)
	for _, store := range stores[3:6] {
		store.Kill(t)
	}
	files.want(t, cluster)
}

func TestLostFragmentsAreRebuiltElsewhere(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 7})
	files := writeSample(t, cluster, "files")
	files.moveTo(t, cluster, "cold", "4+2")
	stores := cluster.File(t, "files/0").Layout().Extents[0].Stores
	cluster.Node(stores[0]).Kill(t)
	cluster.WaitFsck(t, "missing fragments", func(report testcluster.Fsck) bool { return report.UnderReplicatedChunks > 0 })
	wantSound(t, cluster)
	cluster.Node(stores[1]).Kill(t)
	cluster.Node(stores[2]).Kill(t)
	files.want(t, cluster)
}

func TestDrainMovesFragmentsOrElseNarrowsTheStripes(t *testing.T) {
	cluster := start(t, testcluster.Options{Stores: 10})
	files := writeSample(t, cluster, "files")
	files.moveTo(t, cluster, "cold", "6+3")
	large := cluster.File(t, "files/0")
	retire := func(name string) {
		cluster.Admin(0).Do(t, "POST", "/v1/nodes/"+name+"?drain", nil).Want(t, 200)
		testcluster.Eventually(t, testcluster.ReclaimDeadline, func() error {
			if answer := cluster.Admin(0).Do(t, "DELETE", "/v1/nodes/"+name, nil); answer.Status/100 != 2 {
				return fmt.Errorf("%v", answer)
			}
			return nil
		})
	}

	before := large.Layout().Extents
	retire(before[0].Stores[0])
	if after := large.Layout().Extents; !sameChunks(before, after) || slices.Contains(after[0].Stores, before[0].Stores[0]) {
		t.Errorf("with a store to spare, %+v became %+v", before, after)
	}
	files.await(t, cluster, "6+3")

	dead := cluster.Node(before[0].Stores[1])
	dead.Kill(t)
	retire(dead.Name)
	files.await(t, cluster, "4+2")
	cluster.WaitStatus(t, "health without the two", func(s testcluster.Status) bool { return s.Healthy })
	files.want(t, cluster)
}
