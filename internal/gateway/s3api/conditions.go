package s3api

import (
	"errors"
	"net/http"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// conditions reads the If-Match and If-None-Match headers whose names begin with a prefix.
func (x *exchange) conditions(prefix string) *catalog.Conditions {
	tags := func(name string) []string { return httpheader.ParseTags(x.r.Header.Values(prefix + name)) }
	return &catalog.Conditions{Match: tags("if-match"), NoneMatch: tags("if-none-match")}
}

// judgeRead weighs the four conditions that have a prefix as HTTP does: a condition
// on the ETag overrules its counterpart on the time, and a malformed time is none.
func (x *exchange) judgeRead(prefix string, info *catalog.Info) (unchanged bool, err error) {
	c, at := x.conditions(prefix), modified(info.ChangedAt())
	if before, err := http.ParseTime(x.header(prefix + "if-unmodified-since")); c.Match == nil && err == nil && at.After(before) ||
		!(&catalog.Conditions{Match: c.Match}).Met(info) {
		return false, files.ErrConditionFailed
	}
	if c.NoneMatch != nil {
		return !(&catalog.Conditions{NoneMatch: c.NoneMatch}).Met(info), nil
	}
	since, err := http.ParseTime(x.header(prefix + "if-modified-since"))
	return err == nil && !at.After(since), nil
}

// explainCondition follows S3, where an If-Match that finds no object is a missing key.
func explainCondition(c *catalog.Conditions, err error) error {
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && unmet.Found == nil && len(c.Match) > 0 {
		return files.ErrNotFound
	}
	return err
}
