package httpapi

import (
	"cmp"
	"io"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
)

func (x *exchange) follow() error {
	part, err := x.followed()
	if err != nil {
		return err
	}
	ctx, header, contentType, out := x.ctx, x.w.Header(), defaultType, io.Writer(flushing{x.w})
	var reason string
	if accepted, _ := x.header("Accept"); strings.Contains(accepted, framesType) {
		framed := &frames{w: x.w}
		defer func() { framed.end(reason) }()
		contentType, out = framesType, framed
	}
	end, err := x.Files.FollowFrom(ctx, x.name, part, func(info *catalog.Info, from int64) error {
		if err := x.admitRead(info); err != nil {
			return err
		}
		header.Set("Content-Type", contentType)
		header.Set("Quarry-Offset", strconv.FormatInt(from, 10))
		httpheader.ForbidScript(header)
		forbidBuffering(header)
		header.Set("Trailer", "Quarry-Follow-End")
		x.answering = true
		_, err := out.Write(nil)
		return err
	}, out)
	// HTTP/1.0 has no trailer to tell a stop from the file's end, so without frames it breaks the connection.
	if x.answering && httpserver.Stopping(ctx) && (x.r.ProtoAtLeast(1, 1) || contentType == framesType) {
		err, end = nil, cmp.Or(end, "shutdown")
	}
	if err == nil {
		reason = string(end)
		header.Set("Quarry-Follow-End", reason)
	}
	return err
}

func (x *exchange) followed() (files.Selection, error) {
	if x.query.Has("since") {
		return x.period()
	}
	from, err := x.number("from", 0)
	return files.Range{From: min(from, entry.MaxSize), To: entry.MaxSize}, err
}

// forbidBuffering is for a stream. A proxy that stores, compresses or buffers it would hold its last bytes back.
func forbidBuffering(header http.Header) {
	header.Set("Cache-Control", "no-store, no-transform")
	header.Set("X-Accel-Buffering", "no")
}

// flushing sends each write at once.
type flushing struct{ w http.ResponseWriter }

func (f flushing) Write(data []byte) (int, error) {
	count, err := f.w.Write(data)
	return count, cmp.Or(err, http.NewResponseController(f.w).Flush())
}
