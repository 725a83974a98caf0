package mount

import (
	"strconv"
	"strings"
	"time"
)

// Linux's RWF_APPEND.
const flagAppend = 0x10

// writeKind is what /proc shows of the system call in which a thread waits for the mount.
type writeKind int

const (
	// hiddenWrite is by a thread that the mount may not trace.
	hiddenWrite writeKind = iota
	// otherWrite is none of the usual calls, but one such as io_submit. Its flags do not show, and it may not be counted.
	otherWrite
	plainWrite
	// appendingWrite has RWF_APPEND, which FUSE does not pass on.
	appendingWrite
)

func (t *threads) kindOfWrite(thread uint32) writeKind {
	const quickLooks, flagsField = 20, 6
	text := t.read(thread, "syscall")
	// The kernel shows the call once the thread has fallen asleep, which it does just after handing over its request.
	for looks, began := 0, time.Now(); text == "running\n" && time.Since(began) < stallWait; looks++ {
		if looks > quickLooks {
			time.Sleep(watchInterval / 10)
		}
		text = t.read(thread, "syscall")
	}
	fields := strings.Fields(text)
	if len(fields) <= flagsField {
		return hiddenWrite
	}
	hasFlags, usual := writeCalls[fields[0]]
	if !usual {
		return otherWrite
	}
	if flags, _ := strconv.ParseUint(fields[flagsField], 0, 64); hasFlags && flags&flagAppend != 0 {
		return appendingWrite
	}
	return plainWrite
}
