package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
)

type trashPageJSON struct {
	Files []trashedJSON `json:"files"`
	Next  string        `json:"next"`
}

type trashedJSON struct {
	ID      uint64 `json:"id,string"`
	Key     string `json:"key"`
	Size    int64  `json:"size"`
	Deleted string `json:"deleted"`
	Expires string `json:"expires,omitempty"`
}

func (x *exchange) listTrash() error {
	bucket, rest, _ := strings.Cut(x.name, "/")
	if rest != "" {
		return invalid("a file in the trash cannot be read: list /v1/trash/%.80s?prefix=, or restore it", bucket)
	}
	limit, err := x.number("limit", usualPage)
	if err != nil {
		return err
	}
	trashed, next, err := x.Files.BrowseTrash(x.ctx, files.Listing{
		Bucket: bucket, Prefix: x.query.Get("prefix"), After: x.query.Get("after"), Limit: int(min(limit, files.MaxListed)),
	})
	if err != nil {
		return err
	}
	page, bytes := trashPageJSON{Files: make([]trashedJSON, len(trashed)), Next: next}, int64(0)
	for i, t := range trashed {
		page.Files[i] = trashedJSON{ID: t.ID, Key: t.Key, Size: t.Size, Deleted: formatTime(t.DeletedAt)}
		if t.ExpiresAt != 0 {
			page.Files[i].Expires = formatTime(t.ExpiresAt)
		}
		bytes += files.ListedBytes([]files.Listed{{Key: t.Key}})
	}
	if err := httpserver.Reserve(x.r, bytes); err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, page)
}

func (x *exchange) trashCall() (call files.TrashCall, err error) {
	var id string
	call.Bucket, id, _ = strings.Cut(x.name, "/")
	call.IdempotencyKey, _ = x.header(keyHeader)
	if id == "" {
		return call, invalid("give the id of one file in the trash, as in /v1/trash/BUCKET/ID")
	}
	if call.ID, err = strconv.ParseUint(id, 10, 64); err != nil {
		return call, problem.New(http.StatusNotFound, "not_found", "%.80q is no id from a listing of the trash", id)
	}
	return call, nil
}

func (x *exchange) undelete() error {
	call, err := x.trashCall()
	if err != nil {
		return err
	}
	destination := x.query.Get("restore")
	if isSet(destination) {
		names := []string{x.name, x.Files.FormerName(x.ctx, call)}
		httpserver.NameWrites(x.r, len(names), func(i int) string { return cmp.Or(names[i], x.name) })
		destination = ""
	} else if err := x.caller.Allow(keyring.Admin, destination); err != nil {
		return err
	}
	info, err := x.Files.Undelete(x.ctx, call, destination)
	if err == nil {
		x.showVersion(info)
	}
	return err
}

func (x *exchange) purge() error {
	call, err := x.trashCall()
	if err == nil {
		err = x.Files.Purge(x.ctx, call)
	}
	if err == nil {
		x.answerNoContent()
	}
	return err
}
