package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

const searchBytes = 1 << 20

// fileEnd is where a file was seen to end. A missing file has no id.
type fileEnd struct {
	id   string
	size int64
	// shared says that others have been seen to write to it.
	shared bool
}

// inspect learns where the file ends, and whether an attempt without an answer has landed.
func (p *shipment) inspect(ctx context.Context) error {
	info, readable, err := p.describe(ctx)
	if err != nil {
		return err
	}
	now, before := fileEnd{id: info.FileID, size: info.Size}, p.end
	if before == nil {
		p.end = &now
		return nil
	}
	gained, length, landedAt := now.size-before.size, int64(len(p.Data)), int64(-1)
	switch {
	case before.id != "" && before.id != now.id || gained < 0: // The bytes may have left with the old content.
		p.Repeated = true
	case gained < length:
	case readable:
		if landedAt, err = p.File.find(ctx, p.Data, before.size, now.size); err != nil {
			return err
		}
	case gained == length && !before.shared:
		landedAt = before.size
	default:
		p.Repeated = true
	}
	if landedAt >= 0 {
		p.Appended, p.finished = Appended{info, landedAt}, true
		return nil
	}
	now.shared = before.shared || gained != 0
	p.end, p.doubtedSince = &now, time.Time{}
	return nil
}

// describe asks with an empty append if the key may not read.
func (p *shipment) describe(ctx context.Context) (info Info, readable bool, err error) {
	switch info, err = p.File.Stat(ctx); {
	case errors.Is(err, ErrNotFound):
		return Info{}, true, nil
	case err == nil || Temporary(err):
		return info, true, err
	}
	probe := p.File.change(http.MethodPost, "append", p.Options)
	probe.header.Del(idempotencyHeader) // Whether it was made does not matter.
	info, err = p.File.describe(ctx, probe)
	return info, false, err
}

// find returns the first offset of data within a span of the file, or -1.
func (f File) find(ctx context.Context, data []byte, from, to int64) (int64, error) {
	if len(data) == 0 {
		return -1, nil
	}
	reader, err := f.OpenAt(ctx, from)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	var window bytes.Buffer
	for unread := to - from; unread > 0; {
		read, err := io.CopyN(&window, reader, min(unread, int64(len(data)+searchBytes)))
		if err != nil {
			return 0, errors.Join(ErrUnavailable, err) // The next look sees what has become of the file.
		}
		if at := bytes.Index(window.Bytes(), data); at >= 0 {
			return from + int64(at), nil
		}
		unread -= read
		from += int64(len(window.Next(max(0, window.Len()-len(data)))))
	}
	return -1, nil
}
