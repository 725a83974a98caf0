package slab

import (
	"errors"
	"io"
	"io/fs"
	"strings"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
)

// An fsync that makes a file longer must also write the file system's metadata, and takes
// about half as long again. So the file of a staging copy is kept longer than the copy,
// and appends overwrite this padding. It consists of zeros, or of what a deleted copy has
// left in a reused file. Neither passes for frames, whose checksums cover their slab's id.
//
//	| frames | padding |
//
// The index knows where the frames end. An empty marker file beside the copy tells a
// restarted engine to look for that place. Sealing cuts off the padding and removes the marker.

const (
	markerSuffix = ".padded"

	// Zeros double what the disk writes, so they are added only if they spare
	// leastAppendsPerPadding appends from growing the file.
	mostZeroBytes          = 256 << 10
	leastAppendsPerPadding = 8

	// mostDamageBytes is how far behind the last sound frame another is looked for at the start.
	// Frames that lie further on can still be read.
	mostDamageBytes = 1 << 20
)

var zeros [mostZeroBytes]byte

func (id ID) markerName() string { return id.FileName() + markerSuffix }

// parseMarkerName reports whether name is that of a marker, and of which copy's.
func parseMarkerName(name string) (ID, bool) {
	fileName, marker := strings.CutSuffix(name, markerSuffix)
	if !marker {
		return ID{}, false
	}
	return parseFileName(fileName)
}

// createPadded makes the file of a new staging copy, out of a spare if one fits.
func (e *Engine) createPadded(h *handle, expectedBytes int64) (err error) {
	if _, err := e.dir.Stat(h.id.FileName()); unlessMissing(err) != nil {
		return err
	} else if err == nil {
		return fs.ErrExist
	}
	defer func() {
		if h.padded = err == nil; err != nil {
			_ = e.remove(h) // Whatever this leaves is empty, and goes with the slab.
		}
	}()
	e.index.grow(h.id, 0)
	marker, err := e.dir.Create(h.id.markerName())
	if err != nil {
		return err
	}
	if err := marker.Close(); err != nil {
		return err
	}
	reused, found := e.spares.takeFitting(expectedBytes)
	if !found {
		return h.open(e.dir.Create)
	}
	// Without its marker, the file would pass for a long copy after a crash.
	if err = e.syncDirectory(); err == nil {
		err = e.dir.Rename(reused.name, h.id.FileName())
	}
	if err != nil {
		e.spares.discard(reused)
		return err
	}
	h.fileBytes = reused.size
	return h.open(e.dir.Open)
}

// pad writes zeros behind an append that has used up the padding, at most as many as
// the copy has bytes.
func (h *handle) pad(offset, end int64) {
	if length := min(end, mostZeroBytes); h.padded && end > h.fileBytes && (end-offset)*leastAppendsPerPadding <= length {
		written, _ := h.file.WriteAt(zeros[:length], end) // Appends need no padding.
		h.fileBytes = end + int64(written)
	}
}

// unpad durably makes an ordinary file of a closed copy's. The caller has the turn.
func (e *Engine) unpad(h *handle) error {
	if _, err := e.dir.Stat(h.id.markerName()); err != nil {
		return fileError(unlessMissing(err))
	}
	if info, err := e.dir.Stat(h.id.FileName()); err == nil {
		held, _ := e.index.find(h.id)
		if err := h.open(e.dir.Open); err != nil {
			return err
		}
		if err := e.freer.cut(h.file, info.SizeBytes, held.framesEnd(info.SizeBytes)); err != nil {
			return fileError(err)
		}
		if err := e.sync(h.file); err != nil {
			return err
		}
	} else if unlessMissing(err) != nil {
		return fileError(err)
	}
	if err := e.dir.Remove(h.id.markerName()); err != nil {
		return fileError(err)
	}
	return e.syncDirectory()
}

// measure records a copy that has a marker, and that the engine did not know. It takes no more appends.
func (e *Engine) measure(id ID) error {
	info, err := e.dir.Stat(id.FileName())
	if errors.Is(err, fs.ErrNotExist) {
		return e.dir.Remove(id.markerName())
	} else if err != nil {
		return err
	}
	var end int64
	file, err := e.dir.Open(id.FileName())
	if err == nil {
		defer file.Close()
		end, err = endOfFrames(file, id)
	}
	if disk.IsShortage(err) {
		return err
	} else if err != nil {
		e.logger.Warn("a copy cannot be read to its end, and is kept whole", "file", id.FileName(), "error", err)
		end = info.SizeBytes
	}
	e.index.record(indexedCopy{id, entry.Interrupted, end})
	return nil
}

// endOfFrames returns where the last sound frame of a padded file ends. It looks past
// damage, because the frames behind it may be ones that the other copies have lost.
func endOfFrames(file disk.File, id ID) (end int64, err error) {
	buffer := make([]byte, mostDamageBytes+fullFrameBytes)
	for {
		count, err := file.ReadAt(buffer, end)
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		sound, skipped := 0, 0
		for ; skipped < min(count, mostDamageBytes); skipped++ {
			if sound = len(SoundPrefix(id.Salt(), end+int64(skipped), buffer[skipped:count])); sound > 0 {
				break
			}
		}
		if sound == 0 {
			return end, nil
		}
		end += int64(skipped + sound)
	}
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
