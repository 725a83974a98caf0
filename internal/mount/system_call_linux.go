package mount

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// writeCalls has the numbers of the usual calls that write, and whether each takes flags.
var writeCalls = map[string]bool{
	strconv.Itoa(unix.SYS_WRITE): false, strconv.Itoa(unix.SYS_PWRITE64): false,
	strconv.Itoa(unix.SYS_WRITEV): false, strconv.Itoa(unix.SYS_PWRITEV): false, strconv.Itoa(unix.SYS_PWRITEV2): true,
}
