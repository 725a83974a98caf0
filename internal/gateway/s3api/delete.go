package s3api

import (
	"cmp"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	maxDeletions      = 1000
	parallelDeletions = 64
	// maxETagBytes bounds an object's ETag before it is parsed, as each comma in it makes a tag.
	maxETagBytes = 512
	// deletionBytes is about the memory of a deletion that is under way, and outcomeBytes that of one that is over.
	deletionBytes, outcomeBytes = 16 << 10, 256
)

// remove succeeds on a name that is free, unless an ETag was expected of it.
func (x *exchange) remove(item int, key string, conditions *catalog.Conditions) error {
	request := x.request(catalog.Verb_VERB_DELETE)
	request.Name, request.Conditions, request.MayBeMissing = x.bucket+"/"+key, conditions, conditions.Match == nil
	request.SparesUnread, request.Item = !namesAVersion(conditions), item
	_, err := x.Files.Change(x.ctx, request)
	return err
}

func (x *exchange) delete() error {
	conditions := x.conditions("")
	if x.has("X-Amz-If-Match-Size") {
		size, err := parseNumber("x-amz-if-match-size", x.header("X-Amz-If-Match-Size"))
		if err != nil {
			return err
		}
		conditions.Size = &size
	}
	if err := x.remove(0, x.key, conditions); err != nil {
		return err
	}
	x.answer(http.StatusNoContent)
	return nil
}

func (x *exchange) deleteMany() error {
	var request struct {
		Quiet  bool
		Object []struct {
			Key, VersionId string
			ETag           []string
			Size           *int64
			Unknown        unknown `xml:",any"`
		}
	}
	if err := x.readDocument(&request); err != nil {
		return err
	}
	if len(request.Object) == 0 || len(request.Object) > maxDeletions {
		return malformedXML("a request deletes 1 to %d objects", maxDeletions)
	}
	if err := x.Buckets.FindUnlessCutOff(x.ctx, x.bucket); err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, int64(min(len(request.Object), parallelDeletions)*deletionBytes+len(request.Object)*outcomeBytes)); err != nil {
		return err
	}
	keys := make([]string, len(request.Object))
	for i, object := range request.Object {
		keys[i] = object.Key
	}
	httpserver.NameWrites(x.r, len(keys), func(i int) string { return x.bucket + "/" + keys[i] })
	if err := x.Files.BindBatch(x.ctx, x.bucket, x.idempotencyKey(), keys...); err != nil {
		return err
	}
	errs := make([]error, len(request.Object))
	var deletions errgroup.Group
	deletions.SetLimit(parallelDeletions)
	for i, object := range request.Object {
		deletions.Go(func() error {
			if errs[i] = cmp.Or(object.Unknown.refuse(), checkETag(object.ETag), checkVersion(object.VersionId)); errs[i] == nil {
				errs[i] = x.remove(i, object.Key, &catalog.Conditions{Match: httpheader.ParseTags(object.ETag), Size: object.Size})
			}
			x.settleAudit(i, object.Key, errs[i])
			return nil
		})
	}
	_ = deletions.Wait() // Each has its own error.

	type outcome struct {
		Key string
		*problem.Problem
	}
	var result struct{ Deleted, Error []outcome }
	for i, object := range request.Object {
		if errs[i] != nil {
			result.Error = append(result.Error, outcome{object.Key, problemOf(errs[i])})
		} else if !request.Quiet {
			result.Deleted = append(result.Deleted, outcome{Key: object.Key})
		}
	}
	return x.answerDocument("DeleteResult", result)
}

func checkETag(values []string) error {
	if len(strings.Join(values, ",")) > maxETagBytes {
		return invalidArgument("an object's ETag has at most %d bytes", maxETagBytes)
	}
	return nil
}

func checkVersion(id string) error {
	if !isOnlyVersion(id) {
		return notImplemented("versions")
	}
	return nil
}
