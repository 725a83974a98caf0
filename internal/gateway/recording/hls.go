package recording

import (
	"bytes"
	"net/url"
	"path"
	"strings"
)

// listedFiles returns the names that an HLS playlist needs, in its order: segments, other playlists, and what a tag names, such as the header of all segments.
func listedFiles(name string, text []byte) (names []string) {
	folder := path.Dir(name)
	for line := range bytes.Lines(text) {
		address := bytes.TrimRight(line, "\r\n")
		if bytes.HasPrefix(line, []byte("#")) {
			_, rest, _ := bytes.Cut(line, []byte(`URI="`))
			address, _, _ = bytes.Cut(rest, []byte(`"`))
		}
		if len(address) > 0 {
			names = append(names, resolve(folder, string(address)))
		}
	}
	return names
}

// resolve returns the name of the file at an address. One on another host, as with -hls_base_url, is taken to mirror the playlist's folder.
func resolve(folder, address string) string {
	if !strings.HasPrefix(address, "/") && !strings.Contains(address, "://") {
		address = "./" + address // Or a colon, as in a time of day, would end a scheme.
	}
	parsed, err := url.Parse(address)
	if err != nil {
		return ""
	}
	if name, isOurs := strings.CutPrefix(parsed.Path, "/v1/files/"); isOurs {
		return name
	} else if path.IsAbs(name) {
		return path.Join(folder, path.Base(name))
	}
	return path.Join(folder, parsed.Path)
}
