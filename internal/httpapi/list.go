package httpapi

import (
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/files"
)

func (x *exchange) list() error {
	bucket, key, _ := strings.Cut(x.name, "/")
	if key != "" {
		return invalid("?list takes a bucket; give the start of the keys as prefix")
	}
	limit, err := x.number("limit", 1000)
	if err != nil {
		return err
	}
	var page struct {
		Files []files.Listed `json:"files"`
		Next  string         `json:"next"`
	}
	page.Files, page.Next, err = x.Files.List(x.r.Context(), bucket, x.query.Get("prefix"), x.query.Get("after"), int(min(limit, files.MaxListed)))
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, page)
}
