package httpapi

import "fernhill.example/quarry/internal/gateway/httpserver"

// write says what a request changes, if it changes anything.
func (x *exchange) write(r *route) httpserver.Write {
	switch r.name {
	case "batch", "import_batch", "ingest", "ingest_otlp", "ingest_loki", "ingest_bulk":
		return httpserver.Write{Batch: true, Partial: true}
	case "append", "append_stream", "overwrite", "import_range":
		return httpserver.Write{Names: []string{x.name}, Partial: true, Append: r.name == "append"}
	case "link", "import_link", "rename", "import_rename":
		return httpserver.Write{Names: []string{x.name, x.query.Get(r.parameter)}}
	case "undelete":
		if destination := x.query.Get(r.parameter); !isSet(destination) {
			return httpserver.Write{Names: []string{x.name, destination}}
		}
		return httpserver.Write{Batch: true} // Its name is yet to be looked up.
	case "repack", "fsck", "share", "share_file", "export": // Nothing waits for these.
		return httpserver.Write{}
	}
	return httpserver.Write{Names: []string{x.name}}
}
