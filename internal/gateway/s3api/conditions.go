package s3api

import (
	"errors"
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// conditions reads the If-Match and If-None-Match headers whose names begin with a prefix.
func (x *exchange) conditions(prefix string) *catalog.Conditions {
	tags := func(name string) []string { return httpheader.ParseTags(x.r.Header.Values(prefix + name)) }
	return &catalog.Conditions{Match: tags("if-match"), NoneMatch: tags("if-none-match")}
}

// checkCondition refuses a header of a write that is a condition, but would be taken for none.
func (x *exchange) checkCondition(name string) error {
	switch {
	case x.r.Method == http.MethodGet || x.r.Method == http.MethodHead || !hasMeaning(name) || strings.HasPrefix(name, userPrefix):
		return nil
	case strings.HasSuffix(name, "if-none-match"):
		return httpheader.CheckNoneMatch(x.r.Header.Values(name))
	case strings.HasSuffix(name, "modified-since"):
		if _, err := http.ParseTime(x.header(name)); err != nil {
			return invalidArgument("%s is not a time", name)
		}
	}
	return nil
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
	// The reader's copy may be an earlier content from the same second. In that doubt a read is answered, and a copy is refused.
	return err == nil && (at.Before(since) || at.Equal(since) && x.r.Method == http.MethodPut), nil
}

// explainCondition follows S3, where an If-Match that finds no object is a missing key.
func explainCondition(c *catalog.Conditions, err error) error {
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && unmet.Found == nil && len(c.Match) > 0 {
		return files.ErrNotFound
	}
	return err
}
