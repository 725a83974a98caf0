package client

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"
)

// Info describes one version of a file.
type Info struct {
	// FileID is never reused. It survives renames, links and replaced content.
	FileID string `json:"file_id"`
	// Version rises with each change by a user. A repack changes nothing here but Extents.
	Version int64 `json:"version"`
	// RewriteVersion is the last version that changed the content other than by an append, or zero.
	// A recovery of the cluster from a backup counts as such a change, and can leave it above Version.
	RewriteVersion int64     `json:"rewrite_version,omitempty"`
	ETag           string    `json:"etag"`
	Size           int64     `json:"size"`
	Modified       time.Time `json:"modified"`
	// Mtime is the time that a client has set for this content, or zero. Only reads report it.
	Mtime time.Time `json:"mtime,omitzero"`
	// Expires is zero for a permanent file.
	Expires time.Time `json:"expires,omitzero"`
	// RetainedUntil is when the retention ends, or has ended. It is zero for a file without one. See [Rule.RetainSeconds].
	RetainedUntil time.Time `json:"retained_until,omitzero"`
	// OtherNames counts the file's further links. Only reads report it.
	OtherNames int `json:"other_names,omitempty"`
	// NamedAt is when a link or a rename gave the file the name that was asked for, or zero. Only reads report it.
	NamedAt time.Time `json:"named_at,omitzero"`
	// ChangedAt is Modified with fractions of a second. WrittenAt is the last change of content if a link or a rename
	// has come since, or else zero. Only reads report them.
	ChangedAt time.Time `json:"changed_at,omitzero"`
	WrittenAt time.Time `json:"written_at,omitzero"`
	// Extents is how many separately stored pieces the file has. Only reads report it.
	Extents int64 `json:"extents,omitempty"`
	// Only reads report the headers that the file was written with. Its bytes are read as
	// they are stored, so undoing a ContentEncoding is left to the caller.
	ContentType        string `json:"content_type,omitempty"`
	ContentEncoding    string `json:"content_encoding,omitempty"`
	CacheControl       string `json:"cache_control,omitempty"`
	ContentDisposition string `json:"content_disposition,omitempty"`
}

// Extends reports whether this is the earlier version of the same file, with at most some appends.
func (i Info) Extends(earlier Info) bool {
	return i.FileID == earlier.FileID && i.RewriteVersion == earlier.RewriteVersion && i.Size >= earlier.Size
}

func (i Info) sameContent(other Info) bool { return i.FileID == other.FileID && i.ETag == other.ETag }

func parseInfo(header http.Header) (Info, error) {
	info := Info{FileID: header.Get("Quarry-File-Id"), ETag: header.Get("ETag")}
	info.ContentEncoding, info.CacheControl = header.Get(encodingHeader), header.Get("Cache-Control")
	info.ContentDisposition = header.Get("Content-Disposition")
	if mediaType := header.Get("Content-Type"); mediaType != "application/octet-stream" { // That is what a file without one gets.
		info.ContentType = mediaType
	}
	var errs [12]error
	info.Version, errs[0] = strconv.ParseInt(header.Get("Quarry-Version"), 10, 64)
	info.Size, errs[1] = strconv.ParseInt(header.Get("Quarry-Size"), 10, 64)
	info.Modified, errs[2] = http.ParseTime(header.Get("Last-Modified"))
	if expires := header.Get("Quarry-Expires-At"); expires != "" {
		info.Expires, errs[3] = time.Parse(time.RFC3339Nano, expires)
	}
	if until := header.Get("Quarry-Retained-Until"); until != "" {
		info.RetainedUntil, errs[9] = time.Parse(time.RFC3339Nano, until)
	}
	if extents := header.Get("Quarry-Extents"); extents != "" {
		info.Extents, errs[4] = strconv.ParseInt(extents, 10, 64)
	}
	if rewritten := header.Get("Quarry-Rewrite-Version"); rewritten != "" {
		info.RewriteVersion, errs[5] = strconv.ParseInt(rewritten, 10, 64)
	}
	if others := header.Get("Quarry-Other-Names"); others != "" {
		info.OtherNames, errs[7] = strconv.Atoi(others)
	}
	if named := header.Get("Quarry-Named-At"); named != "" {
		info.NamedAt, errs[8] = time.Parse(time.RFC3339Nano, named)
	}
	if changed := header.Get("Quarry-Changed-At"); changed != "" {
		info.ChangedAt, errs[10] = time.Parse(time.RFC3339Nano, changed)
	}
	if written := header.Get("Quarry-Written-At"); written != "" {
		info.WrittenAt, errs[11] = time.Parse(time.RFC3339Nano, written)
	}
	if mtime := header.Get(mtimeHeader); mtime != "" {
		info.Mtime, errs[6] = time.Parse(time.RFC3339Nano, mtime)
	}
	if err := errors.Join(errs[:]...); err != nil {
		return Info{}, fmt.Errorf("the answer does not describe a file: %w", err)
	}
	return info, nil
}
