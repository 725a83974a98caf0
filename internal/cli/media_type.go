package cli

import (
	"path"
	"strings"
)

// mediaTypes has the extensions of each type. Package mime would read the machine's own
// lists, by which a .ts file is a video on one machine and a translation on the next.
var mediaTypes = map[string]string{
	"application/vnd.apple.mpegurl": "m3u8", "application/dash+xml": "mpd", "video/mp2t": "ts m2ts", "video/iso.segment": "m4s",
	"video/mp4": "mp4 m4v cmfv", "video/webm": "webm", "video/x-matroska": "mkv", "video/quicktime": "mov", "video/x-msvideo": "avi",
	"video/mpeg": "mpg mpeg", "video/ogg": "ogv", "video/x-flv": "flv", "application/mxf": "mxf",
	"audio/mp4": "m4a cmfa", "audio/mpeg": "mp3", "audio/aac": "aac", "audio/ogg": "ogg oga opus", "audio/flac": "flac", "audio/wav": "wav", "audio/webm": "weba",
	"text/vtt": "vtt", "application/x-subrip": "srt",
	"image/jpeg": "jpg jpeg", "image/png": "png", "image/gif": "gif", "image/webp": "webp", "image/avif": "avif", "image/heic": "heic",
	"image/svg+xml": "svg", "image/tiff": "tif tiff", "image/bmp": "bmp", "image/x-icon": "ico",
	"text/plain; charset=utf-8": "txt log", "text/markdown; charset=utf-8": "md", "text/csv": "csv", "text/tab-separated-values": "tsv",
	"text/html": "html htm", "text/css": "css", "text/javascript": "js mjs", "application/wasm": "wasm", "font/woff": "woff", "font/woff2": "woff2",
	"application/json": "json", "application/x-ndjson": "ndjson jsonl", "application/xml": "xml", "application/yaml": "yaml yml",
	"application/pdf": "pdf", "application/vnd.apache.parquet": "parquet",
	"application/zip": "zip", "application/x-tar": "tar", "application/gzip": "gz tgz", "application/zstd": "zst", "application/x-xz": "xz", "application/x-bzip2": "bz2",
}

var mediaTypeOfExtension = func() map[string]string {
	types := map[string]string{}
	for mediaType, extensions := range mediaTypes {
		for extension := range strings.FieldsSeq(extensions) {
			types["."+extension] = mediaType
		}
	}
	return types
}()

// mediaTypeOf returns the type that a name's extension stands for, or "".
func mediaTypeOf(name string) string { return mediaTypeOfExtension[strings.ToLower(path.Ext(name))] }
