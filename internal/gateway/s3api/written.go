package s3api

import "fernhill.example/quarry/internal/gateway/httpserver"

// nameWrites tells the server what a request is about to change. A batch does so itself, once it has read its body.
func (x *exchange) nameWrites(r route) {
	switch r.name {
	case "delete_many":
	case "put_part", "copy_part": // They leave the object alone.
	case "rename":
		source, _ := x.renameSource() // One that cannot be read is refused later.
		httpserver.NameWrite(x.r, x.name(), source)
	default:
		httpserver.NameWrite(x.r, x.name())
	}
}
