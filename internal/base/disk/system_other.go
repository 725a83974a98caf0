//go:build !linux

package disk

import "syscall"

func (f systemFile) Punch(offset, length int64) error { return f.writeZeros(offset, length) }

func blockBytesOf(status *syscall.Statfs_t) uint64 { return uint64(status.Bsize) }

func withinQuotas(_ int, space Space) Space { return space }
