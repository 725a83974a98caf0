package httpapi

import (
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

const usualPage = 1000

type pageJSON struct {
	Files []listedJSON `json:"files"`
	// Prefixes is there only if the request has a delimiter.
	Prefixes []string `json:"prefixes,omitzero"`
	Next     string   `json:"next"`
}

type listedJSON struct {
	Key            string `json:"key"`
	Size           int64  `json:"size"`
	Modified       string `json:"modified"`
	Mtime          string `json:"mtime,omitempty"`
	Expires        string `json:"expires,omitempty"`
	RetainedUntil  string `json:"retained_until,omitempty"`
	FileID         uint64 `json:"file_id,string,omitempty"`
	RewriteVersion uint64 `json:"rewrite_version,omitempty"`
	OtherNames     uint32 `json:"other_names,omitempty"`
	NamedAt        string `json:"named_at,omitempty"`
	WrittenAt      string `json:"written_at,omitempty"`
	Private        bool   `json:"private,omitempty"`
}

func (x *exchange) list() error {
	bucket, key, _ := strings.Cut(x.name, "/")
	if key != "" {
		return invalid("?list takes a bucket; give the start of the keys as prefix")
	}
	limit, err := x.number("limit", usualPage)
	if err != nil {
		return err
	}
	listed, next, err := x.Files.BrowsePage(x.ctx, files.Listing{
		Bucket: bucket, Prefix: x.query.Get("prefix"), Delimiter: x.query.Get("delimiter"), After: x.query.Get("after"),
		Limit: int(min(limit, files.MaxListed)),
	})
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, files.ListedBytes(listed)); err != nil {
		return err
	}
	page := pageJSON{Files: make([]listedJSON, 0, len(listed)), Next: next}
	if x.query.Has("delimiter") {
		page.Prefixes = []string{}
	}
	for _, item := range listed {
		if item.Info == nil {
			page.Prefixes = append(page.Prefixes, item.Key)
			continue
		}
		page.Files = append(page.Files, describeListed(item))
	}
	return x.answerJSON(http.StatusOK, page)
}

func describeListed(item files.Listed) listedJSON {
	file := listedJSON{Key: item.Key, Size: item.Size, Modified: formatTime(item.Info.ChangedAt()), Mtime: formatMtime(item.Info.Attributes)}
	file.FileID, file.RewriteVersion, file.OtherNames = item.Info.File, item.Info.RewriteVersion, item.Info.OtherNames
	file.Private = entry.IsPrivateType(item.Info.Attributes.Field(entry.TypeField))
	if item.Info.ModifiedAt != item.Info.ChangedAt() {
		file.WrittenAt = formatTime(item.Info.ModifiedAt)
	}
	if item.Info.NamedAt != 0 {
		file.NamedAt = formatTime(item.Info.NamedAt)
	}
	if item.Info.ExpiresAt != 0 {
		file.Expires = formatTime(item.Info.ExpiresAt)
	}
	if item.Info.RetainedUntil != 0 {
		file.RetainedUntil = formatTime(item.Info.RetainedUntil)
	}
	return file
}
