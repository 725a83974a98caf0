package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The commands, kinds and unit of quotactl(2).
const (
	getQuotaFormat, getQuota = 0x800004, 0x800007
	userQuota, groupQuota    = 0, 1
	quotaBlockBytes          = 1024
)

// A quota is the kernel's if_dqblk.
type quota struct {
	hardBlocks, softBlocks, usedBytes uint64
	_                                 [6]uint64
}

var quotaOwners = []struct{ kind, id int }{{userQuota, os.Geteuid()}, {groupQuota, os.Getegid()}}

// withinQuotas cuts a disk's space down to what this process's user and group may have of it. Statfs shows only a project's quota.
func withinQuotas(folder int, space Space) Space {
	for _, owner := range quotaOwners {
		var answer quota
		// Asking for a quota waits for a frozen file system, even one that has none. Asking for the format does not.
		if answer.ask(folder, getQuotaFormat, owner.kind, 0) && answer.ask(folder, getQuota, owner.kind, owner.id) {
			space = answer.limit(space)
		}
	}
	return space
}

// ask reports false where there are no such quotas.
func (q *quota) ask(folder int, command uintptr, kind, id int) bool {
	_, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(folder), command<<8|uintptr(kind), uintptr(id), uintptr(unsafe.Pointer(q)), 0, 0)
	return errno == 0
}

// limit counts a soft limit too, as it turns hard after its grace period.
func (q *quota) limit(space Space) Space {
	for _, blocks := range []uint64{q.hardBlocks, q.softBlocks} {
		if allowed := int64(blocks * quotaBlockBytes); allowed > 0 {
			space.TotalBytes = min(space.TotalBytes, allowed)
			space.FreeBytes = min(space.FreeBytes, max(0, allowed-int64(q.usedBytes)))
		}
	}
	return space
}
