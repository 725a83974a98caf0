package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
)

type prefixChangesJSON struct {
	Files []changedJSON `json:"files"`
	Next  string        `json:"next"`
	More  bool          `json:"more,omitempty"`
	List  bool          `json:"list,omitempty"`
	Gap   bool          `json:"gap,omitempty"`
}

type changedJSON struct {
	listedJSON
	Gone       bool     `json:"gone,omitempty"`
	FormerKeys []string `json:"former_keys,omitempty"`
}

func (x *exchange) prefixChanges() error {
	bucket, key, _ := strings.Cut(x.name, "/")
	if key != "" {
		return invalid("?changes takes a bucket; give the start of the keys as prefix")
	}
	after, err := files.ParseFeedPlace(x.query.Get("after"))
	if err != nil {
		return err
	}
	feed, err := x.Files.PrefixChanges(x.ctx, bucket, x.query.Get("prefix"), after)
	if err != nil {
		return err
	}
	page := prefixChangesJSON{Files: []changedJSON{}, Next: feed.Next.String(), More: feed.More, List: feed.Partial || feed.Next.IsZero(), Gap: feed.Gap}
	var bytes int64
	for _, file := range feed.Files {
		page.Files = append(page.Files, changedJSON{describeListed(file.Listed), file.Gone, file.FormerKeys})
		bytes += files.ListedBytes([]files.Listed{file.Listed})
		for _, former := range file.FormerKeys {
			bytes += files.ListedBytes([]files.Listed{{Key: former}})
		}
	}
	if err := httpserver.Reserve(x.r, bytes); err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, page)
}

// listByID answers with a listing of one file or none.
func (x *exchange) listByID() error {
	bucket, key, _ := strings.Cut(x.name, "/")
	file, err := x.fileID()
	if err != nil {
		return err
	} else if key != "" {
		return invalid("?list takes a bucket; give the start of the keys as prefix")
	}
	page := pageJSON{Files: []listedJSON{}}
	if listed, err := x.Files.FindByID(x.ctx, bucket, x.query.Get("prefix"), file); err == nil {
		page.Files = append(page.Files, describeListed(listed))
	} else if !errors.Is(err, files.ErrNotFound) {
		return err
	}
	return x.answerJSON(http.StatusOK, page)
}

// fileID returns zero if the request names none.
func (x *exchange) fileID() (uint64, error) {
	file, err := strconv.ParseUint(x.query.Get("file"), 10, 64)
	if x.query.Has("file") && (err != nil || file == 0) {
		return 0, invalid("file must be the file_id of a listing, not %.80q", x.query.Get("file"))
	}
	return file, nil
}
