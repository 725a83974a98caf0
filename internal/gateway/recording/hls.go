package recording

import (
	"bytes"
	"net/url"
	"path"
	"strings"
)

// gap takes the place of a segment's address. The tag is HLS's own for one that is missing, and keeps the others' numbers and times.
const gap = "#EXT-X-GAP\ngap"

// listedFile is one that an HLS playlist needs.
type listedFile struct {
	name string
	// isSegment is false of another playlist, and of what a tag names, such as the header of all segments.
	isSegment bool
	// start and end are where a segment's address lies in the playlist.
	start, end int
}

// listedFiles returns those of a playlist, in its order.
func listedFiles(name string, text []byte) (files []listedFile) {
	offset, folder, isSegment := 0, path.Dir(name), false
	for line := range bytes.Lines(text) {
		address := bytes.TrimRight(line, "\r\n")
		if bytes.HasPrefix(line, []byte("#")) {
			isSegment = isSegment || bytes.HasPrefix(line, []byte("#EXTINF"))
			if _, rest, found := bytes.Cut(line, []byte(`URI="`)); found {
				address, _, _ = bytes.Cut(rest, []byte(`"`))
				files = append(files, listedFile{name: resolve(folder, string(address))})
			}
		} else if len(address) > 0 {
			files, isSegment = append(files, listedFile{resolve(folder, string(address)), isSegment, offset, offset + len(address)}), false
		}
		offset += len(line)
	}
	return files
}

// resolve returns the name of the file at an address. One on another host, as with -hls_base_url, is taken to mirror the playlist's folder.
func resolve(folder, address string) string {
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

// withGaps returns a playlist without some of its segments.
func withGaps(text []byte, gaps []listedFile) []byte {
	if gaps == nil {
		return text
	}
	var changed []byte
	copied := 0
	for _, file := range gaps {
		changed, copied = append(append(changed, text[copied:file.start]...), gap...), file.end
	}
	return append(changed, text[copied:]...)
}
