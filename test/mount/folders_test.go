//go:build tools

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/test/testcluster"
)

// fill stores files in a folder, which gets no marker.
func fill(t *testing.T, cluster *testcluster.Cluster, folder string, files int) {
	t.Helper()
	host{t: t, dir: t.TempDir()}.shell(fmt.Sprintf("seq %d | xargs touch; %s sync . default/%s/%s", files, quarry(t, cluster), t.Name(), folder))
}

func TestFilesThatAreMadeDuringTheirFoldersRenameMoveWithIt(t *testing.T) {
	t.Parallel()
	const files = 300
	cluster := shared.Get(t)
	fill(t, cluster, "current/camera", files)
	h := mount(t, cluster)
	inside := h.open("current/camera", os.O_RDONLY)
	var made atomic.Int64
	repeatDuring(t, func() { check(t, os.Rename(h.path("current"), h.path("monday"))) }, func() error {
		file, err := unix.Openat(int(inside.Fd()), fmt.Sprint("new-", made.Add(1)), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		return unix.Close(file)
	})
	h.want("ls; ls monday/camera | wc -l", fmt.Sprintf("monday\n%d\n", files+made.Load()))
}

func TestOneHostWinsAFolder(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	a, b := mount(t, cluster), mount(t, cluster)
	for round := range 4 {
		queue := fmt.Sprint(round)
		fill(t, cluster, queue+"/job", 100)
		b.shell("ls -l " + queue)
		first := make(chan error, 1)
		go func() { first <- syscall.Rename(a.path(queue+"/job"), a.path(queue+"/a")) }()
		if round == 0 { // One comes after the other.
			first <- <-first
		}
		second := syscall.Rename(b.path(queue+"/job"), b.path(queue+"/b"))
		if first := <-first; (first == nil) == (second == nil) || !errors.Is(errors.Join(first, second), syscall.ENOENT) {
			t.Fatalf("the renames give %v and %v", first, second)
		}
		b.want("cd "+queue+"; ls | wc -l; ls * | wc -l", "1\n100\n")
	}
}

func TestARenameCutsNoListingShort(t *testing.T) {
	t.Parallel()
	const files = 1100 // More than a page.
	cluster := shared.Get(t)
	fill(t, cluster, "current/camera", files)
	a, b := mount(t, cluster), mount(t, cluster)
	begun, opened, elsewhere := a.open("current/camera", os.O_RDONLY), a.open("current/camera", os.O_RDONLY), b.open("current/camera", os.O_RDONLY)
	_, err := begun.Readdirnames(1)
	check(t, err)
	a.shell("mv current monday")
	for folder, want := range map[*os.File]int{begun: files - 1, opened: files} {
		if names, err := folder.Readdirnames(0); len(names) != want || err != nil {
			t.Errorf("a listing has %d of %d names: %v", len(names), want, err)
		}
	}
	if names, err := elsewhere.Readdirnames(0); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("another host lists %d names: %v", len(names), err)
	}
}

func TestAnEmptiedFolderListsNothingAndARenamedOneFails(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	fill(t, cluster, "emptied", 1)
	fill(t, cluster, "renamed", 1)
	fill(t, cluster, "thinned", 2)
	fill(t, cluster, "refilled", 1)
	a, b := mount(t, cluster), mount(t, cluster)
	a.want(fmt.Sprintf("cd emptied; %s rm default/%s/emptied/1; ls; ls; : >new; ls", quarry(t, cluster), t.Name()), "new\n")
	for name, first := range map[string]string{"renamed": ":", "thinned": "rm " + b.path("thinned/1"), "refilled": ": >2; rm 1"} {
		a.want(fmt.Sprintf("cd %s; %s; mv %[3]s %[3]s.old; (! LC_ALL=C ls 2>&1) | grep -o Stale", name, first, b.path(name)), "Stale\n")
	}
}

func TestARenamedFolderIsNotListedAsEmptyAfterAllItsFilesWereReplaced(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	fill(t, cluster, "d", 1)
	a, b := mount(t, cluster), mount(t, cluster)
	opened := a.open("d", os.O_RDONLY)
	b.shell(": >d/2; rm d/1; mv d e")
	if names, err := opened.Readdirnames(0); len(names) == 0 && err == nil {
		t.Error("the folder is listed as empty")
	}
}

func TestAFolderIsNotListedAsEmptyAfterRenamesAboveIt(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	fill(t, cluster, "d/inner", 1)
	a, b := mount(t, cluster), mount(t, cluster)
	opened := a.open("d/inner", os.O_RDONLY)
	for _, change := range []string{": >d/inner/2; rm d/inner/1; mv d e", "touch e; mv e f", "mv f/inner g; rmdir f"} {
		b.shell(change)
		if names, err := opened.Readdirnames(0); !errors.Is(err, syscall.ESTALE) {
			t.Fatalf("after %s, it lists %v: %v", change, names, err)
		}
	}
}

func TestNoChangeBringsBackAFolderThatAnotherHostHasTakenAway(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	fill(t, cluster, "replaced", 1)
	a, b := mount(t, cluster), mount(t, cluster)
	a.shell("mkdir renamed removed; : >f")
	for name, change := range map[string]string{"renamed": "mv renamed moved", "removed": "rmdir removed", "replaced": "rm -r replaced; : >replaced"} {
		a.want(fmt.Sprintf(`cd %s; (cd %s; %s); for call in 'tee log' 'mkdir d' 'ln %[4]s g' 'mv %[4]s g' 'touch -c .'; do
			if $call 2>/dev/null; then echo $call; fi; done`, name, b.dir, change, a.path("f")), "")
	}
	b.want("rm replaced; find * | xargs", "f moved\n")
}

func TestAnEnteredSpoolTakesNewFilesAfterItsLastHasLeft(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h := mount(t, cluster)
	for _, way := range []string{"rename", "link"} {
		job := cluster.File(t, t.Name()+"/"+way+"/job")
		job.Put(nil)
		spool := h.open(way, os.O_RDONLY)
		h.shell("cd " + way)
		if job.Post("?" + way + "=" + cluster.File(t, t.Name()+"/done/"+way).Argument()); way == "link" {
			job.Delete()
		}
		next, err := unix.Openat(int(spool.Fd()), "job2", unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		check(t, err)
		check(t, unix.Close(next))
		job.Beside(2).WantContent(nil)
	}
}

func TestAFolderHasNoOtherFoldersNumberOfAnEarlierMount(t *testing.T) {
	t.Parallel()
	first := mount(t, shared.Get(t)).shell("mkdir d e; stat -c %i d")
	if mount(t, shared.Get(t)).shell("stat -c %i e") == first {
		t.Error("both have the number", first)
	}
}
