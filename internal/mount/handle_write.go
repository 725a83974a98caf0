package mount

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
)

// refusalWait bounds how long a handle's first write waits to hear whether the cluster takes it.
const refusalWait = 2 * time.Second

// Write takes a piece of a call. The kernel locks the file for the whole call, so pieces come one at a time.
func (f *file) Write(ctx context.Context, opened fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	h := opened.(*handle)
	asked := f.m.threads.argumentsOf(threadOf(ctx))
	piece := run{offset: offset, data: data, kernelEnd: offset + int64(len(data))}
	declined := asked.flags&flagNoAppend != 0 || asked.form == unknownForm && f.m.pieces.has(ctx, flagWithinFile)
	mayBeAtEnd := !declined && h.advanceEnd(offset, int64(len(data)), f.seen.Load().Size)
	if asked.flags&flagAppend != 0 || f.m.pieces.has(ctx, syscall.O_APPEND) && !declined {
		piece.offset = atEnd
	} else {
		piece.mayBeAppend = mayBeAtEnd && asked.form == unknownForm
	}
	taken, err := h.take(ctx, piece, asked)
	if err != nil {
		h.file.writes.fail(&h.writer, err)
	} else if h.syncedByKernel() {
		h.file.pages.dropAppended(&f.Inode, offset, int64(len(data)))
	}
	if taken > 0 {
		return uint32(taken), 0
	}
	return 0, f.m.errno(err)
}

// take returns how much of a piece counts as written.
func (h *handle) take(ctx context.Context, piece run, asked arguments) (int, error) {
	writes, from := h.file.writes, h.callOf(threadOf(ctx), piece, asked)
	left := h.bytesLeft(from, asked, len(piece.data))
	durable := !h.syncedByKernel() && h.file.m.pieces.has(ctx, syscall.O_DSYNC)
	if durable && from.thread != 0 {
		return h.storeAhead(piece, from, asked, left)
	}
	err := writes.add(&h.writer, piece, from)
	if err != nil {
		return 0, err
	}
	if left == 0 || durable { // Waiting for the call's return will not do: it may wait for a page whose reader waits for these bytes.
		writes.noteNoCall()
	}
	switch first := !h.written.Swap(true); {
	case h.syncedByKernel():
	case durable:
		err = h.settle()
	case first && len(piece.data) < longPieceBytes && !writes.inCall():
		err = h.awaitRefusal()
	}
	if err != nil {
		return 0, err
	}
	return len(piece.data), nil
}

// awaitRefusal is for programs that write once and ignore the result of close, as a shell does with "echo >>log".
func (h *handle) awaitRefusal() error {
	h.file.writes.settleWithin(refusalWait)
	if err := h.failure(); isDenial(err) {
		return err
	}
	return nil
}

// storeAhead stores a piece of a durable append together with the left bytes that are still in the writer's memory. Holding the piece
// back for those will not do: if they fail, the kernel returns the count of the pieces that were answered, and no error.
func (h *handle) storeAhead(piece run, from call, asked arguments, left int64) (int, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	length, missing := len(piece.data), min(len(piece.data), int(h.callBytes-h.storedBytes))
	if missing <= 0 {
		return length, nil
	}
	ahead := asked.content(h.callBytes, min(left, wholeBytes, fileSizeLimit(from.thread)-piece.kernelEnd))
	if lines := bytes.LastIndexByte(ahead, '\n') + 1; lines > 0 && left > wholeBytes {
		ahead = ahead[:lines]
	}
	piece.data, piece.kernelEnd = slices.Concat(piece.data[length-missing:], ahead), piece.kernelEnd+int64(len(ahead))
	err := h.file.writes.add(&h.writer, piece, from)
	if err == nil {
		h.file.writes.noteNoCall()
		err = h.settle()
	}
	if err != nil {
		return length - missing, err
	}
	h.storedBytes = h.callBytes + int64(len(ahead))
	return length, nil
}

// advanceEnd takes note of a piece, and reports whether the kernel may have taken its offset for the file's end.
func (h *handle) advanceEnd(offset, length, lastSize int64) (mayBeAtEnd bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	mayBeAtEnd = offset >= h.end || offset == lastSize
	if mayBeAtEnd || offset+length > h.end {
		h.end = offset + length
	}
	return mayBeAtEnd
}

// callOf spares a short append the look at its thread.
func (h *handle) callOf(thread uint32, piece run, asked arguments) call {
	h.mu.Lock()
	last, storedAhead := h.call, h.call.thread == thread && h.storedBytes > h.callBytes
	h.mu.Unlock()
	mayBeLong := piece.offset == atEnd && (len(piece.data) >= piecePages || h.file.writes.mayBeInCall())
	if !mayBeLong && !storedAhead && !h.syncedByKernel() {
		return call{}
	}
	present := h.file.m.threads.presentCall(thread) // Even a call that ends in an fsync needs it, as a writer that is killed sends none.
	if storedAhead && present.thread == 0 {
		return last
	}
	present.endsInFsync = h.syncedByKernel()
	present.uncounted = present.thread != 0 && asked.thread != 0 && asked.form == unknownForm
	return present
}

// bytesLeft counts a piece of an append, and returns how much of its call is still to come. That is negative if it is not known.
func (h *handle) bytesLeft(from call, asked arguments, length int) int64 {
	if from.thread == 0 {
		return -1
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if from != h.call {
		h.call, h.callBytes, h.storedBytes = from, 0, 0
	}
	h.callBytes += int64(length)
	return asked.length() - h.callBytes
}
