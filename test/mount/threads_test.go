//go:build tools

package mount_test

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"
)

func TestThreadsThatShareADescriptorEachReadOneVersion(t *testing.T) {
	t.Parallel()
	const size = 4 << 20
	stored := shared.Get(t).File(t, t.Name()+"/f")
	stored.Put(make([]byte, size))
	descriptor := int(mount(t, shared.Get(t)).open("f", os.O_RDONLY).Fd())
	repeatDuring(t, func() {
		for version := range byte(10) {
			stored.Put(bytes.Repeat([]byte{version + 1}, size))
		}
	}, func() error {
		got := make([]byte, size)
		n, err := syscall.Pread(descriptor, got, 0)
		if err == nil && (bytes.Count(got[:n], got[:1]) != n || n < size) {
			return fmt.Errorf("a read has %d bytes, of which %d are of its first version", n, bytes.Count(got[:n], got[:1]))
		}
		return err
	})
}

// The kernel does not count these calls, so none of them seems to return.
func TestThreadsThatSubmitReadsInTurnKeepOneVersion(t *testing.T) {
	t.Parallel()
	const readCommand, steps, step = 0, 16, 64 << 10
	stored := shared.Get(t).File(t, t.Name()+"/f")
	stored.Put(bytes.Repeat([]byte("a"), steps*step))
	file, got := mount(t, shared.Get(t)).open("f", os.O_RDONLY), make([]byte, step)
	turns, results := []chan uint64{make(chan uint64), make(chan uint64)}, make(chan error)
	for _, offsets := range turns {
		t.Cleanup(func() { close(offsets) })
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for offset := range offsets {
				results <- submit(t, readCommand, file, got, offset)
			}
		}()
	}
	for i := range uint64(steps) {
		if i == steps/2 {
			stored.Put(bytes.Repeat([]byte("b"), steps*step))
		}
		turns[i%2] <- i * step
		if err := <-results; err != nil || got[0] != 'a' {
			t.Fatalf("read %d begins with %q: %v", i, got[0], err)
		}
	}
}
