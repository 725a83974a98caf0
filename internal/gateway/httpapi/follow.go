package httpapi

import (
	"cmp"
	"net/http"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
)

func (x *exchange) follow() error {
	from, err := x.number("from", 0)
	if err != nil {
		return err
	}
	ctx, out := x.ctx, flushing{x.w}
	end, err := x.Files.Follow(ctx, x.name, min(from, entry.MaxSize), func(info *catalog.Info) error {
		if err := x.admitRead(info); err != nil {
			return err
		}
		x.w.Header().Set("Content-Type", defaultType)
		httpheader.ForbidScript(x.w.Header())
		x.w.Header().Set("Trailer", "Quarry-Follow-End")
		x.answering = true
		_, err := out.Write(nil)
		return err
	}, out)
	// HTTP/1.0 has no trailer to tell a stop from the file's end, so there it breaks the connection.
	if x.answering && httpserver.Stopping(ctx) && x.r.ProtoAtLeast(1, 1) {
		err, end = nil, cmp.Or(end, "shutdown")
	}
	if err == nil {
		x.w.Header().Set("Quarry-Follow-End", string(end))
	}
	return err
}

// flushing sends each write at once.
type flushing struct{ w http.ResponseWriter }

func (f flushing) Write(data []byte) (int, error) {
	count, err := f.w.Write(data)
	return count, cmp.Or(err, http.NewResponseController(f.w).Flush())
}
