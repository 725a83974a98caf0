package mount

import (
	"encoding/binary"
	"strconv"
	"strings"
	"time"
)

// Linux's RWF_APPEND and RWF_NOAPPEND, and the most that it reads or writes in one call.
const (
	flagAppend, flagNoAppend = 0x10, 0x20
	longestCallBytes         = 0x7ffff000
)

// callForm is how a system call that reads or writes takes its arguments.
type callForm int

const (
	unknownForm callForm = iota
	oneBuffer
	manyBuffers
	manyBuffersAndFlags
)

// arguments are those of the call in which a thread waits for the mount. They tell what FUSE leaves out: the length of the whole
// call, and whether it has asked to append. Seeing them takes the right to trace the thread. Without that, the form is unknown.
type arguments struct {
	thread uint32
	form   callForm
	// address and count are those of the buffer, or of the list of buffers.
	address, count, flags uint64
}

func (t *threads) argumentsOf(thread uint32) arguments {
	const quickLooks = 20
	text := t.read(thread, "syscall")
	// The kernel shows them once the thread has fallen asleep, which it does just after handing over its request.
	for looks, began := 0, time.Now(); text == "running\n" && time.Since(began) < stallWait; looks++ {
		if looks > quickLooks {
			time.Sleep(watchInterval / 10)
		}
		text = t.read(thread, "syscall")
	}
	var numbers [7]uint64 // The call's own, and its six arguments.
	fields := strings.Fields(text)
	if len(fields) < len(numbers) {
		return arguments{}
	}
	for i := range numbers {
		var err error
		if numbers[i], err = strconv.ParseUint(fields[i], 0, 64); err != nil {
			return arguments{}
		}
	}
	found := arguments{thread: thread, form: callForms[numbers[0]], address: numbers[2], count: numbers[3]}
	if found.form == manyBuffersAndFlags {
		found.flags = numbers[6]
	}
	return found
}

// span is a range of a thread's memory.
type span struct{ Address, Length uint64 }

// buffers returns none if they are not known.
func (a arguments) buffers() []span {
	const mostBuffers = 1024
	switch {
	case a.form == oneBuffer:
		return []span{{a.address, a.count}}
	case a.form == unknownForm || a.count > mostBuffers || strconv.IntSize != 64:
		return nil
	}
	list := make([]span, a.count)
	encoded := readMemory(a.thread, []span{{a.address, uint64(binary.Size(list))}}, int64(binary.Size(list)))
	if _, err := binary.Decode(encoded, binary.NativeEndian, list); err != nil {
		return nil
	}
	return list
}

// length is that of the whole call, or zero if that is not known.
func (a arguments) length() int64 {
	var sum uint64
	for _, buffer := range a.buffers() {
		sum += buffer.Length
	}
	return int64(min(sum, longestCallBytes))
}

// content returns a range of the bytes that the call writes. Like the kernel, it stops at a bad address.
func (a arguments) content(from, length int64) []byte {
	buffers, skipped := a.buffers(), uint64(from)
	for len(buffers) > 0 && buffers[0].Length <= skipped {
		buffers, skipped = buffers[1:], skipped-buffers[0].Length
	}
	if len(buffers) == 0 || length <= 0 {
		return nil
	}
	buffers[0] = span{buffers[0].Address + skipped, buffers[0].Length - skipped}
	return readMemory(a.thread, buffers, length)
}
