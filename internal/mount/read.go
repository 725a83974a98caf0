package mount

import (
	"errors"
	"io"
	"math"
	"sync"

	"fernhill.example/quarry/client"
)

// cursor is where a handle reads. Reads that follow each other share a stream, and so a
// version. That is what keeps the pieces of one long call from mixing two.
type cursor struct {
	file *openFile

	mu     sync.Mutex
	stream *client.Reader
	// next is where the last read ended, and end where its stream does.
	next, end int64
	version   client.Info
	// kept is all of that version, if the handle has had it since it was opened. It is read once the file is gone.
	kept []byte
	// midCall says that a read at next may be the rest of the last one's call.
	midCall bool
	// localChanges tells whether this mount has changed the file since the last read.
	localChanges int64
}

func (c *cursor) read(into []byte, offset int64) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if changes := c.file.writes.settle() + c.file.truncations.Load(); changes != c.localChanges || offset != c.next {
		c.localChanges, c.midCall = changes, false
		c.closeStream()
	}
	for {
		n, err := c.readOnce(into, offset)
		if err != nil || offset+int64(n) >= c.end {
			c.closeStream()
		}
		if errors.Is(err, errGone) && c.kept != nil {
			return copy(into, c.kept[min(offset, int64(len(c.kept))):]), nil
		}
		if errors.Is(err, client.ErrChanged) && !c.midCall {
			continue
		}
		c.next, c.midCall = offset+int64(n), n == len(into) && n >= longPieceBytes
		return n, err
	}
}

func (c *cursor) readOnce(into []byte, offset int64) (int, error) {
	if c.stream == nil {
		length, earlier := int64(len(into)), c.version
		if offset == c.next || length >= longPieceBytes {
			length = math.MaxInt64 - offset
		}
		if err := c.openStream(offset, length); err != nil {
			return 0, err
		}
		if c.midCall && !c.version.Extends(earlier) {
			return 0, nil // The earlier version ended just here.
		}
	}
	n, err := io.ReadFull(c.stream, into[:min(int64(len(into)), max(c.end-offset, 0))])
	if err != nil {
		return 0, err
	}
	return n, nil
}

func (c *cursor) openStream(offset, length int64) error {
	return c.file.request(func(name client.File) error {
		stream, err := name.OpenRange(c.file.m.ctx, offset, length)
		if err != nil {
			return err
		}
		if stream.Info().FileID != c.file.id {
			return errors.Join(client.ErrPreconditionFailed, stream.Close())
		}
		if stream.Info().Version != c.version.Version {
			c.kept = nil
		}
		c.stream, c.version, c.end = stream, stream.Info(), min(offset+length, stream.Info().Size)
		return nil
	})
}

func (c *cursor) closeStream() {
	if c.stream != nil {
		_ = c.stream.Close() // Nothing that was read depends on it.
		c.stream = nil
	}
}
