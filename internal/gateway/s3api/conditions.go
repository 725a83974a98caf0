package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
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
	case x.r.Method == http.MethodGet || x.r.Method == http.MethodHead || !httpheader.Asks(name, x.r.Header.Values(name)) || strings.HasPrefix(name, userPrefix):
		return nil
	case strings.HasSuffix(name, "if-none-match"):
		return httpheader.CheckNoneMatch(x.r.Header.Values(name))
	case strings.HasSuffix(name, "modified-since"):
		if httpheader.ParseTime(x.header(name)) == nil {
			return badArgument(name, x.header(name), "%s is not a time", name)
		}
	}
	return nil
}

// errUnmet is the failure of the condition in a header.
func errUnmet(header string) error { return withFields(files.ErrConditionFailed, "Condition", header) }

// unmetByWrite returns the header whose condition has refused a write, or "" if it may have been one of several.
func (x *exchange) unmetByWrite(err error) string {
	suspects := []string{"If-Match", "If-None-Match", "x-amz-if-match-size", "x-amz-rename-source-If-Match", "x-amz-rename-source-If-None-Match"}
	suspects = slices.DeleteFunc(suspects, func(name string) bool { return !x.has(name) })
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && x.has("If-Match") && !x.has("X-Amz-Rename-Source") {
		if !(&catalog.Conditions{Match: x.conditions("").Match}).Met(unmet.Found) {
			return "If-Match"
		}
		suspects = suspects[1:]
	}
	if len(suspects) != 1 {
		return ""
	}
	return suspects[0]
}

// explainCondition follows S3, where an If-Match that finds no object is a missing key.
func explainCondition(c *catalog.Conditions, err error) error {
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && unmet.Found == nil && len(c.Match) > 0 {
		return files.ErrNotFound
	}
	return err
}

// statedConditions is for a copy or a completion, whose commit has other conditions than the client's. It is empty without an id or a condition.
func (x *exchange) statedConditions() string {
	if x.idempotencyKey() == "" || !x.hasConditions() {
		return ""
	}
	stated := fmt.Sprintf("%q %q", x.idempotencyKey(), x.header("X-Amz-Copy-Source"))
	for name := range strings.FieldsSeq(matchHeaders + sourceHeaders) {
		stated += fmt.Sprintf(" %q", x.r.Header.Values(name))
	}
	return stated
}

// bindRefusal passes on the error of a copy that has not come to its commit. If its cause may end, the shard must know of it first.
// The part is zero unless the copy is one.
func (x *exchange) bindRefusal(err error, part int64) error {
	switch request := *x.request(catalog.Verb_VERB_PUT); {
	case errors.Is(err, files.ErrConditionFailed):
		return cmp.Or(x.Files.Refuse(x.ctx, request, x.uploadID(), part), err)
	case errors.Is(err, files.ErrNotFound), errors.Is(err, files.ErrNoSuchBucket):
		return cmp.Or(x.Files.NoteRefusal(x.ctx, request, x.uploadID(), part), err)
	}
	return err
}
