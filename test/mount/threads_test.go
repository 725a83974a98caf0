//go:build tools

package mount_test

import (
	"bytes"
	"fmt"
	"os"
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
