//go:build tools

// Package mount_test uses real mounts of real clusters. Each mount stands for a host.
package mount_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// host is a running "quarry mount" of the prefix that has the test's name.
type host struct {
	t   testing.TB
	dir string
	// stop sends SIGTERM, and returns how the process has ended.
	stop    func() error
	process *os.Process
}

func mount(t testing.TB, cluster *testcluster.Cluster, flags ...string) host {
	t.Helper()
	return mountAs(t, testcluster.Binary(t), cluster, nil, flags...)
}

// mountHidden runs in a PID namespace of its own, from where it sees no caller.
func mountHidden(t testing.TB, cluster *testcluster.Cluster) host {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("a PID namespace needs root")
	}
	return mountAs(t, testcluster.Binary(t), cluster, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID})
}

func mountAs(t testing.TB, program string, cluster *testcluster.Cluster, attributes *syscall.SysProcAttr, flags ...string) host {
	t.Helper()
	h := host{t: t, dir: t.TempDir()}
	command := exec.Command(program, append([]string{"--cluster", cluster.Dir, "mount", "default/" + t.Name(), h.dir}, flags...)...)
	command.SysProcAttr = attributes
	pipe, err := command.StderrPipe()
	check(t, err)
	check(t, command.Start())
	h.process = command.Process
	messages := bufio.NewReader(pipe)
	if first, _ := messages.ReadString('\n'); !strings.HasPrefix(first, "mounted") {
		rest, _ := io.ReadAll(messages)
		if err := command.Wait(); !strings.Contains(first+string(rest), "needs /dev/fuse") {
			t.Fatalf("%v: %s%s", err, first, rest)
		}
		t.Skipf("this machine has no FUSE: %s%s", first, rest)
	}
	rest := make(chan []byte, 1)
	go func() {
		all, _ := io.ReadAll(messages)
		rest <- all
	}()
	h.stop = sync.OnceValue(func() error {
		_ = command.Process.Signal(syscall.SIGTERM)
		said := string(<-rest)
		if t.Logf("the mount has said: %s", said); strings.Contains(said, "panic in FS handler") || strings.Contains(said, "panic: ") { // The library recovers, and answers EIO.
			t.Error("the mount has panicked")
		}
		return command.Wait()
	})
	t.Cleanup(func() { _ = h.stop() })
	return h
}

// quarry is the command, for a script.
func quarry(t testing.TB, cluster *testcluster.Cluster) string {
	t.Helper()
	return testcluster.Binary(t) + " --cluster " + cluster.Dir
}

// pause stops the mount. That also stops any child of the tests as it closes the files that it has inherited, so it is for tests that run alone.
func (h host) pause() (resume func()) {
	check(h.t, h.process.Signal(syscall.SIGSTOP))
	return func() { check(h.t, h.process.Signal(syscall.SIGCONT)) }
}

func (h host) path(name string) string { return filepath.Join(h.dir, name) }

func (h host) open(name string, flags int) *os.File {
	h.t.Helper()
	file, err := os.OpenFile(h.path(name), flags, 0o644)
	check(h.t, err)
	h.t.Cleanup(func() { _ = file.Close() })
	return file
}

func (h host) appender(name string) *os.File {
	return h.open(name, os.O_RDWR|os.O_CREATE|os.O_APPEND)
}

func (h host) command(script string) *exec.Cmd {
	command := exec.CommandContext(h.t.Context(), "bash", "-eo", "pipefail", "-c", script)
	command.Dir = h.dir
	return command
}

func (h host) shell(script string) string {
	h.t.Helper()
	output, err := h.command(script).CombinedOutput()
	if err != nil {
		h.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

func (h host) want(script, output string) {
	h.t.Helper()
	if got := h.shell(script); got != output {
		h.t.Fatalf("%s prints %.300q, want %.300q", script, got, output)
	}
}

func write(t testing.TB, file *os.File, text string) {
	t.Helper()
	_, err := file.WriteString(text)
	check(t, err)
}
