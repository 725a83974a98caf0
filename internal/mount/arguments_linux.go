package mount

import (
	"math"

	"golang.org/x/sys/unix"
)

var callForms = map[uint64]callForm{
	unix.SYS_READ: oneBuffer, unix.SYS_PREAD64: oneBuffer, unix.SYS_WRITE: oneBuffer, unix.SYS_PWRITE64: oneBuffer,
	unix.SYS_READV: manyBuffers, unix.SYS_PREADV: manyBuffers, unix.SYS_WRITEV: manyBuffers, unix.SYS_PWRITEV: manyBuffers,
	unix.SYS_PREADV2: manyBuffersAndFlags, unix.SYS_PWRITEV2: manyBuffersAndFlags,
}

// readMemory returns as much of the first length bytes as can be read.
func readMemory(thread uint32, spans []span, length int64) []byte {
	if length == 0 {
		return nil
	}
	content, remote := make([]byte, length), make([]unix.RemoteIovec, len(spans))
	for i, s := range spans {
		remote[i] = unix.RemoteIovec{Base: uintptr(s.Address), Len: int(s.Length)}
	}
	local := unix.Iovec{Base: &content[0]}
	local.SetLen(len(content))
	n, err := unix.ProcessVMReadv(int(thread), []unix.Iovec{local}, remote, 0)
	if err != nil {
		return nil
	}
	return content[:n]
}

// fileSizeLimit is the offset at which the kernel cuts a thread's writes short.
func fileSizeLimit(thread uint32) int64 {
	var limit unix.Rlimit
	if unix.Prlimit(int(thread), unix.RLIMIT_FSIZE, nil, &limit) != nil {
		return math.MaxInt64
	}
	return int64(min(limit.Cur, math.MaxInt64))
}
