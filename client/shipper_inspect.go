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
	id                   string
	size, rewriteVersion int64
}

func endOf(info Info) fileEnd { return fileEnd{info.FileID, info.Size, info.RewriteVersion} }

// inspect learns where the file ends, and whether an attempt without an answer can have landed.
func (p *shipment) inspect(ctx context.Context, began time.Time) error {
	info, readable, err := p.describe(ctx)
	if err != nil {
		return err
	}
	if p.end != nil {
		possible, err := p.mayHaveLanded(ctx, info, readable)
		if err != nil {
			return err
		}
		p.Repeated = p.Repeated || possible
	}
	if p.end = new(endOf(info)); p.doubt.raised {
		p.doubt.since = began // An attempt may still land after this look, and its receipt is then no older.
	}
	return nil
}

// mayHaveLanded is false only if the file has kept all that was appended to it, and the data is not among that.
func (p *shipment) mayHaveLanded(ctx context.Context, now Info, readable bool) (bool, error) {
	before := p.end
	switch {
	case len(p.Data) == 0:
		return false, nil
	case before.id == "" || before.id != now.FileID || now.RewriteVersion != before.rewriteVersion:
		return true, nil // The data may have left with another file, or with the old content.
	case p.File.change("", "", p.Options).header.Get(encodingHeader) != "":
		return now.Size > before.size, nil // The file gets other bytes than those that are sent.
	case now.Size-before.size < int64(len(p.Data)):
		return false, nil
	case !readable:
		return true, nil
	}
	return p.File.mayContain(ctx, p.Data, before.size, now)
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
	probe.header.Del(encodingHeader)    // An empty body is valid in no encoding.
	info, err = p.File.describe(ctx, probe)
	return info, false, err
}

// mayContain searches a version of the file from an offset on. It is also true if that version is gone.
func (f File) mayContain(ctx context.Context, data []byte, from int64, version Info) (bool, error) {
	reader, err := f.OpenAt(ctx, from)
	if errors.Is(err, ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer reader.Close()
	if !reader.Info().Extends(version) {
		return true, nil
	}
	var window bytes.Buffer
	for unread := version.Size - from; unread > 0; {
		read, err := io.CopyN(&window, reader, min(unread, int64(len(data)+searchBytes)))
		if err != nil {
			return false, errors.Join(ErrUnavailable, err) // The next look sees what has become of the file.
		}
		if bytes.Contains(window.Bytes(), data) {
			return true, nil
		}
		unread -= read
		window.Next(max(0, window.Len()-len(data)))
	}
	return false, nil
}
