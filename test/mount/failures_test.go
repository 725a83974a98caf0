//go:build tools

package mount_test

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestASignalSendsWhatIsBufferedAndUnmounts(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	h, content := mount(t, cluster), testcluster.Content("buffered", 5<<20)
	write(t, h.appender("f"), string(content))
	check(t, h.stop())
	cluster.File(t, t.Name()+"/f").WantContent(content)
	h.want("ls", "")
}

func TestAWriteThatFailsLaterIsReported(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	h := mount(t, cluster, "--retry-for", "2s")
	closed, left := h.appender("closed"), h.appender("left open")
	cluster.Node("gateway-1").Kill(t)
	write(t, closed, "lost")
	write(t, left, "lost")
	_, read := left.ReadAt(make([]byte, 1), 0)
	_, listed := os.ReadDir(h.dir)
	synced := closed.Sync()
	_, written := closed.WriteString("more")
	for call, err := range map[string]error{"a read": read, "a listing": listed, "fsync": synced, "the next write": written, "close": closed.Close()} {
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("%s returns %v", call, err)
		}
	}
	if h.stop() == nil {
		t.Error("the mount ends with success, though nobody was told of a failed write")
	}
}

func TestALargeFileThatIsDeletedDoesNotSeemToEnd(t *testing.T) {
	t.Parallel()
	h := mount(t, shared.Get(t))
	h.shell("seq 100000 >f")
	file := h.open("f", os.O_RDONLY)
	h.shell("rm f")
	if _, err := file.Read(make([]byte, 1)); !errors.Is(err, syscall.ESTALE) {
		t.Error("a read returns", err)
	}
}

func TestWhatDoesNotWorkHasItsErrno(t *testing.T) {
	t.Parallel()
	h, readOnly := mount(t, shared.Get(t)), mount(t, shared.Get(t), "--read-only")
	h.shell("mkdir -p d/e; echo kept >f")
	descriptor := int(h.appender("f").Fd())
	_, mapped := syscall.Mmap(descriptor, 0, 5, syscall.PROT_WRITE, syscall.MAP_SHARED)
	for call, test := range map[string][2]error{
		"symlink":        {os.Symlink("f", h.path("s")), syscall.ENOTSUP},
		"mkfifo":         {syscall.Mkfifo(h.path("p"), 0o644), syscall.ENOTSUP},
		"setxattr":       {syscall.Setxattr(h.path("f"), "user.a", []byte("b"), 0), syscall.ENOTSUP},
		"fallocate":      {syscall.Fallocate(descriptor, 0, 0, 100), syscall.ENOTSUP},
		"a shared mmap":  {mapped, syscall.ENODEV},
		"Latin-1":        {os.Mkdir(h.path("\xe9"), 0o755), syscall.EILSEQ},
		"a long key":     {os.MkdirAll(h.path(strings.Repeat(strings.Repeat("n", 250)+"/", 5)), 0o755), syscall.ENAMETOOLONG},
		"a full folder":  {syscall.Rmdir(h.path("d")), syscall.ENOTEMPTY},
		"read-only":      {os.Remove(readOnly.path("f")), syscall.EROFS},
		"link over name": {os.Link(h.path("f"), h.path("d")), syscall.EEXIST},
	} {
		if !errors.Is(test[0], test[1]) {
			t.Errorf("%s: got %v, want %v", call, test[0], test[1])
		}
	}
	readOnly.want("cat f", "kept\n")
}

func TestAKeyThatOnlyReadsMountsReadOnly(t *testing.T) {
	cluster := shared.Get(t)
	created := mount(t, cluster).shell("echo kept >f; " + quarry(t, cluster) + " key create reader-$$ --right read --bucket default --json")
	var key struct{ Token string }
	check(t, json.Unmarshal([]byte(created), &key))
	t.Setenv("QUARRY_TOKEN", key.Token)
	mount(t, cluster).want("(echo lost >>f) 2>/dev/null || cat f", "kept\n")
}

func TestAFolderOutlastsItsExpiredFiles(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	mount(t, cluster).shell(quarry(t, cluster) + " bucket rule default/" + t.Name() + "/ --ttl 3s; mkdir d; : >>d/f; while test -e d/f; do sleep 0.2; done")
	mount(t, cluster).want("find .", ".\n./d\n")
}

func TestKeysThatAreNoPathsAreLeftAlone(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	for _, key := range []string{"a", "a/hidden", "odd//x", "odd/../x", "odd/.", "plain/deep/x"} {
		cluster.File(t, t.Name()+"/"+key).Put([]byte("kept"))
	}
	h := mount(t, cluster)
	h.want("find . | sort | xargs", ". ./a ./odd ./plain ./plain/deep ./plain/deep/x\n")
	h.want("rm -r plain; rm -r odd 2>/dev/null || ls", "a\nodd\n")
	cluster.File(t, t.Name()+"/odd//x").WantContent([]byte("kept"))
}
