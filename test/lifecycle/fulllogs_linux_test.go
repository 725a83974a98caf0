package lifecycle_test

import (
	"fmt"
	"net/http"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The slabs have their real size, and each has a piece of many logs. What is left of
// the logs is three times the emergency space.
func TestAFullClusterOfLogsInLongSlabsMakesRoomAfterRestarts(t *testing.T) {
	if testing.Short() || testcluster.RaceDetector() {
		t.Skip("its disks take 3 GiB of memory")
	}
	const logs, pieces, diskBytes = 48, 14, 2048 * mib
	cluster := start(t, testcluster.Options{Stores: 3, Shards: 1, Repackers: 2})
	giveSmallDisks(t, cluster, diskBytes)
	piece := func(log, index int) []byte { return testcluster.Content(fmt.Sprint(log, "-", index), mib) }
	for index := range pieces {
		for log := range logs {
			cluster.File(t, fmt.Sprint(log)).Append(piece(log, index))
		}
	}
	cluster.WaitStatus(t, "an empty backlog", func(s testcluster.Status) bool { return s.SilentShards == 0 && s.Repack.BacklogFiles == 0 })
	wantDiskFor(t, cluster, logs*pieces*mib)

	// Smaller disks take less memory than ballast, and still have an emergency space of 112 MiB.
	for _, store := range cluster.Role("store") {
		// A disk cannot shrink below what it holds.
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			return syscall.Mount("", store.Dir, "", syscall.MS_REMOUNT, fmt.Sprint("size=", 1088*mib))
		})
	}
	wantDiskFor(t, cluster, logs*pieces*mib) // Or what was about to be freed anyway would pass for room that was made.
	probe := cluster.File(t, "probe")
	for step := 0; probe.Do("PUT", "", []byte{1}).Status == http.StatusOK; step++ {
		takeRoom(t, cluster, fmt.Sprint("ballast-", step), 4*mib)
	}

	cluster.PauseRepack(t)
	for log := 0; log < logs; log += 3 {
		cluster.File(t, fmt.Sprint(log)).Delete()
		cluster.File(t, fmt.Sprint(log+1)).Post("?tier=cold")
	}
	for _, node := range append(cluster.Role("store"), cluster.Role("repacker")...) {
		node.Kill(t)
		node.Restart(t)
	}
	cluster.ResumeRepack(t)
	for index := range logs / 3 * pieces / 2 / 4 { // Half of what was deleted.
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if answer := cluster.File(t, fmt.Sprint("new-", index)).Do("PUT", "", testcluster.Content("new", 4*mib)); answer.Status != http.StatusOK {
				return fmt.Errorf("%v", answer)
			}
			return nil
		})
	}
	for log := range logs {
		var content []byte
		for index := 0; log%3 != 0 && index < pieces; index++ {
			content = append(content, piece(log, index)...)
		}
		if content != nil {
			cluster.File(t, fmt.Sprint(log)).WantContent(content)
		}
	}
}
