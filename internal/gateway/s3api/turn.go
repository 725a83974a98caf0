package s3api

import "fernhill.example/quarry/internal/gateway/httpserver"

// write says what a request changes, if it changes anything. A source that cannot be read is refused later.
func (x *exchange) write(r route) httpserver.Write {
	names := []string{x.name()}
	switch r.name {
	case "delete_many":
		return httpserver.Write{Batch: true}
	case "put_part", "copy_part": // A client needs their answers before it can complete the upload.
		return httpserver.Write{}
	case "append":
		said, _, _ := x.attributesSaid() // The handler refuses those that are wrong.
		return httpserver.Write{Names: names, Partial: true, Append: said == nil}
	case "rename":
		source, _ := x.renameSource()
		names = append(names, source)
	case "copy":
		source, _ := x.copySource()
		names = append(names, source)
	}
	return httpserver.Write{Names: names}
}
