package httpapi

import (
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

const usualPage = 1000

type pageJSON struct {
	Files []listedJSON `json:"files"`
	Next  string       `json:"next"`
}

type listedJSON struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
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
	listed, more, err := x.Files.Browse(x.ctx, files.Listing{
		Bucket: bucket, Prefix: x.query.Get("prefix"), After: x.query.Get("after"), Limit: int(min(limit, files.MaxListed)),
	})
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, files.ListedBytes(listed)); err != nil {
		return err
	}
	page := pageJSON{Files: make([]listedJSON, len(listed))}
	for i, file := range listed {
		page.Files[i] = listedJSON{file.Key, file.Size}
	}
	if more {
		page.Next = listed[len(listed)-1].Key
	}
	return x.answerJSON(http.StatusOK, page)
}
