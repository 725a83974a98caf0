//go:build !linux

package mirror

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

type flushes struct{}

func (*flushes) writeBack(file *os.File, _ time.Time) bool { return unix.Fsync(int(file.Fd())) == nil }

func cleansPages(*os.File) bool { return true }
