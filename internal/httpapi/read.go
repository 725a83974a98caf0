package httpapi

import (
	"net/http"
	"strconv"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/problem"
)

// rangeIsStale reports whether If-Range names another version than this one.
func (x *exchange) rangeIsStale(info *catalog.Info) bool {
	tag, given := x.header("If-Range")
	return given && tag != info.ETag()
}

func (x *exchange) get() error {
	part, partial := files.ParseRange(x.r.Header.Get("Range"))
	reader, err := x.Files.Open(x.r.Context(), x.name, part)
	if err == nil && partial && x.rangeIsStale(reader.Info) {
		reader.Close()
		partial = false
		reader, err = x.Files.Open(x.r.Context(), x.name, files.Whole)
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	var served *files.Range
	if partial {
		served = &reader.Range
	}
	if hasBody, err := x.beginRead(reader.Info, served); !hasBody {
		return err
	}
	_, err = reader.WriteTo(x.w)
	return err
}

func (x *exchange) head() error {
	info, err := x.Files.Stat(x.r.Context(), x.name)
	if err != nil {
		return err
	}
	var served *files.Range
	if part, partial := files.ParseRange(x.r.Header.Get("Range")); partial && !x.rangeIsStale(info) {
		served = new(part.Within(info.Size))
	}
	_, err = x.beginRead(info, served)
	return err
}

// beginRead sends the head of the answer to a read of a part, or with nil of the
// whole, and reports whether the bytes are to follow.
func (x *exchange) beginRead(info *catalog.Info, part *files.Range) (bool, error) {
	conditions, err := x.conditions()
	if err != nil {
		return false, err
	}
	unchanged := &catalog.Conditions{}
	if conditions != nil {
		unchanged.NoneMatch, conditions.NoneMatch = conditions.NoneMatch, nil
	}
	if !conditions.Hold(info) {
		return false, files.ErrConditionFailed
	}
	x.showVersion(info)
	header, status, length := x.w.Header(), http.StatusOK, info.Size
	header.Set("Quarry-Extents", strconv.FormatInt(info.Extents, 10))
	header.Set("Accept-Ranges", "bytes")
	switch {
	case !unchanged.Hold(info):
		x.w.WriteHeader(http.StatusNotModified)
		return false, nil
	case part != nil && part.From >= part.To:
		header.Set("Content-Range", part.ContentRange(info.Size))
		return false, problem.New(http.StatusRequestedRangeNotSatisfiable, "range_not_satisfiable", "the file has %d bytes", info.Size)
	case part != nil:
		header.Set("Content-Range", part.ContentRange(info.Size))
		status, length = http.StatusPartialContent, part.To-part.From
	}
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	x.w.WriteHeader(status)
	x.answering = true
	return true, nil
}
