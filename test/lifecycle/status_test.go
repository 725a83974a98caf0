package lifecycle_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/testcluster"
)

func TestStatusExplainsEachDeadNode(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	for _, name := range []string{"store-2", "meta-1", "gateway-2", "repacker-1"} {
		cluster.Node(name).Kill(t)
		status := cluster.WaitStatus(t, name+" to be down", func(s testcluster.Status) bool {
			return s.Node(name).Name == name && !s.Node(name).Up
		})
		if status.Healthy || !strings.Contains(fmt.Sprint(status.Problems), name) {
			t.Errorf("with %s dead: %+v", name, status)
		}
		for _, problem := range status.Problems {
			if problem.What == "" || problem.Doing == "" && problem.Advice == "" {
				t.Errorf("this explains nothing: %+v", problem)
			}
		}
		cluster.Node(name).Restart(t)
		if status := cluster.WaitHealthy(t); len(status.Problems) != 0 {
			t.Errorf("healthy, with the problems %+v", status.Problems)
		}
	}
}

func TestStatusAnswersWithoutAQuorum(t *testing.T) {
	cluster := start(t, testcluster.Options{})
	cluster.Node("meta-1").Kill(t)
	cluster.Node("meta-2").Kill(t)
	cluster.WaitStatus(t, "two dead nodes, explained", func(s testcluster.Status) bool {
		return !s.Healthy && !s.Node("meta-1").Up && !s.Node("meta-2").Up && s.Node("meta-3").Up && len(s.Problems) > 0
	})
	cluster.WaitStatus(t, "the names of the nodes that the groups wait for", func(s testcluster.Status) bool {
		return len(s.Problems) > 0 && strings.Contains(s.Problems[0].What, "meta-1 does not answer; meta-2 does not answer")
	})
	cluster.File(t, "refused").Do("PUT", "", []byte("bytes")).WantError(t, 503, "unavailable")
}

func TestNoWriteIsAcknowledgedOnTwoStores(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 3})
	log := cluster.File(t, "log")
	log.Append([]byte("three"))
	cluster.Node("store-1").Kill(t)
	log.Do("POST", "?append", []byte("two")).WantError(t, 503, "unavailable")
	log.WantContent([]byte("three"))
}

func TestStatusAndFsckCountTruly(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{Stores: 3})
	written := cluster.Status(t).WrittenBytes
	files := writeSample(t, cluster, "files")
	cluster.File(t, "files/0").Post("?link=default/link")
	var logical int64
	for _, content := range files {
		logical += int64(len(content))
	}
	cluster.WaitStatus(t, "the true counts", func(s testcluster.Status) bool {
		return s.Files == int64(len(files)) && s.LogicalBytes == logical && s.WrittenBytes == written+logical &&
			s.StoredBytes >= copies*logical && s.StoredBytes < copies*logical+mib
	})
	if report := cluster.Fsck(t); report.Files != int64(len(files)) || report.MissingChunks+report.UnderReplicatedChunks != 0 {
		t.Errorf("fsck: %+v", report)
	}

	for _, store := range cluster.Role("store") {
		store.Kill(t)
	}
	for _, store := range cluster.Role("store") {
		store.Wipe(t)
		store.Restart(t)
	}
	cluster.WaitFsck(t, "the loss to show", func(report testcluster.Fsck) bool { return report.MissingChunks >= int64(len(files)) })
	cluster.WaitStatus(t, "the loss to show while every node is up", func(s testcluster.Status) bool {
		return s.Node("store-1").Up && s.Node("store-2").Up && s.Node("store-3").Up && !s.Healthy && len(s.Problems) > 0
	})
}

func TestFsckCountsAllDeadBytesOfASharedSlab(t *testing.T) {
	cluster := startPaused(t, testcluster.Options{})
	content := testcluster.Content("small", 32*kib)
	var live int64
	for index := range 40 {
		file := cluster.File(t, fmt.Sprint("small-", index))
		file.Put(content)
		file.Do("PUT", "", content, "If-None-Match: *").Want(t, 412)
		if index == 20 {
			live = int64(len(content))
		} else {
			file.Delete()
		}
	}
	cluster.WaitFsck(t, "live and dead bytes that add up to the stored", func(report testcluster.Fsck) bool {
		use := measureDisk(cluster)
		maps.DeleteFunc(use, func(path string, _ int64) bool { return strings.HasPrefix(filepath.Base(path), store.WitnessFile) })
		unexplained := use.total() - copies*live - report.DeadBytes
		return report.OrphanBytes == 0 && report.DeadBytes > 0 && max(unexplained, -unexplained) < 64*kib
	})
}
