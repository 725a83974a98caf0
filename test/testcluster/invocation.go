package testcluster

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// An Invocation is a command of the program that runs beside the test.
type Invocation struct {
	process *process
	logPath string
}

// Invoke starts the program with these arguments. It is killed when the test ends.
func Invoke(t testing.TB, arguments ...string) *Invocation {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "output")
	p, err := startProcess(append([]string{Binary(t)}, arguments...), logPath)
	if err != nil {
		t.Fatal(err)
	}
	invocation := &Invocation{p, logPath}
	t.Cleanup(func() { invocation.Kill(t) })
	return invocation
}

// EndsWithin waits for the command's end, and reports whether it came in time.
func (i *Invocation) EndsWithin(limit time.Duration) bool {
	select {
	case <-i.process.done:
	case <-time.After(limit):
	}
	return i.process.ended()
}

// Succeeds waits for the command's end, and reports whether its exit code is 0.
func (i *Invocation) Succeeds() bool { return i.EndsWithin(Timeout) && i.process.exit == nil }

// Must fails the test unless the command succeeds.
func (i *Invocation) Must(t testing.TB) {
	t.Helper()
	if !i.EndsWithin(Timeout) {
		t.Fatalf("the command has not ended: %s", i.Output())
	} else if i.process.exit != nil {
		t.Fatalf("the command did not succeed (%v): %s", i.process.exit, i.Output())
	}
}

// Output is what the command has printed so far, complaints included.
func (i *Invocation) Output() string {
	output, _ := os.ReadFile(i.logPath) // Invoke has created it.
	return string(output)
}

// Kill is kill -9. It returns once the process is gone.
func (i *Invocation) Kill(t testing.TB) {
	t.Helper()
	i.end(t, syscall.SIGKILL)
}

// Terminate is Kill with SIGTERM.
func (i *Invocation) Terminate(t testing.TB) {
	t.Helper()
	i.end(t, syscall.SIGTERM)
}

func (i *Invocation) end(t testing.TB, signal syscall.Signal) {
	t.Helper()
	if err := errors.Join(i.process.signal(signal), i.process.awaitEnd()); err != nil {
		t.Error(err)
	}
}
