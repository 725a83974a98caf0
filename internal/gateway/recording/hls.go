package recording

import (
	"bytes"
	"net/url"
	"path"
	"strings"
)

const (
	// discontinuity takes the place of the segments that are left out. It tells a player that the times jump.
	discontinuity = "#EXT-X-DISCONTINUITY\n"
	// shortWindow is how many segments a live playlist may have to be rid of a refused one soon.
	shortWindow = 16
)

// listedFile is one that an HLS playlist needs.
type listedFile struct {
	name string
	// isSegment is false of another playlist, and of what a tag names, such as the header of all segments.
	isSegment bool
	// start and end are where a segment's lines lie in the playlist.
	start, end int
}

// listedFiles returns those of a playlist, in its order.
func listedFiles(name string, text []byte) (files []listedFile) {
	folder, offset, start := path.Dir(name), 0, -1
	for line := range bytes.Lines(text) {
		address := bytes.TrimRight(line, "\r\n")
		if bytes.HasPrefix(line, []byte("#")) {
			if bytes.HasPrefix(line, []byte("#EXTINF")) {
				start = offset
			} else if _, rest, found := bytes.Cut(line, []byte(`URI="`)); found {
				address, _, _ = bytes.Cut(rest, []byte(`"`))
				files = append(files, listedFile{name: resolve(folder, string(address))})
			}
		} else if len(address) > 0 {
			files, start = append(files, listedFile{resolve(folder, string(address)), start >= 0, start, offset + len(line)}), -1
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

// healsSoon reports whether a playlist is a short window that slides. Leaving a segment out of that would change the numbers of the
// others once it has slid out, which costs its viewers more than the wait.
func healsSoon(text []byte) bool {
	return bytes.Count(text, []byte("#EXTINF")) <= shortWindow && !bytes.Contains(text, []byte("#EXT-X-PLAYLIST-TYPE")) && !bytes.Contains(text, []byte("#EXT-X-ENDLIST"))
}

// without returns a playlist that lacks some of its segments.
func without(text []byte, segments []listedFile) []byte {
	if segments == nil {
		return text
	}
	var changed []byte
	copied := 0
	for _, file := range segments {
		if changed, copied = append(changed, text[copied:file.start]...), file.end; !bytes.HasSuffix(changed, []byte(discontinuity)) {
			changed = append(changed, discontinuity...)
		}
	}
	return append(changed, text[copied:]...)
}
