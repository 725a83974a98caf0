package httpapi

import "fernhill.example/quarry/internal/gateway/httpserver"

// nameWrites tells the server what a request is about to change. A batch does so itself, once it has read its body.
func (x *exchange) nameWrites(r *route) {
	switch r.name {
	case "link", "import_link", "rename", "import_rename", "undelete":
		if other := x.query.Get(r.parameter); !isSet(other) {
			httpserver.NameWrite(x.r, x.name, other)
		}
	case "batch", "import_batch", "ingest", "ingest_otlp", "ingest_loki", "ingest_bulk":
	case "repack", "fsck", "share", "share_file", "export":
	default:
		httpserver.NameWrite(x.r, x.name)
	}
}
