package s3

import (
	"fmt"
	"testing"
)

// Each request is refused until "key" has new content, and "taken" is free.
func TestAFailedConditionBindsItsID(t *testing.T) {
	type request struct {
		method, path, body string
		headers            []string
	}
	source := func(b bucket, key string) string { return "X-Amz-Copy-Source: " + *b.name + "/" + key }
	taken, isNew := "If-None-Match: *", "If-Match: "+md5Tag([]byte("new"))
	for name, prepare := range map[string]func(b bucket) request{
		"a put":     func(bucket) request { return request{"PUT", "taken", "x", []string{taken}} },
		"an append": func(bucket) request { return request{"PUT", "key", "x", []string{"X-Amz-Write-Offset-Bytes: 3"}} },
		"a delete":  func(bucket) request { return request{"DELETE", "key", "", []string{"X-Amz-If-Match-Size: 3"}} },
		"a copy":    func(b bucket) request { return request{"PUT", "taken", "", []string{source(b, "key"), taken}} },
		"a source": func(b bucket) request {
			return request{"PUT", "copy", "", []string{source(b, "key"), "X-Amz-Copy-Source-" + isNew}}
		},
		"a rename": func(bucket) request {
			return request{"PUT", "taken?renameObject", "", []string{"X-Amz-Rename-Source: key", taken}}
		},
		"a copy onto itself": func(b bucket) request {
			return request{"PUT", "key", "", []string{source(b, "key"), "X-Amz-Metadata-Directive: REPLACE", isNew}}
		},
		"a part": func(b bucket) request {
			return request{"PUT", "copy?partNumber=1&uploadId=" + *b.begin("copy", "", ""), "", []string{source(b, "key"), "X-Amz-Copy-Source-" + isNew}}
		},
		"a completion": func(b bucket) request {
			id := b.begin("taken", "", "")
			parts := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *b.part("taken", id, 1, []byte("x"), "").ETag)
			return request{"POST", "taken?uploadId=" + *id, parts, []string{taken}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t)
			b.put("key", []byte("older"))
			b.put("taken", nil)
			r, refusal := prepare(b), "<Code>PreconditionFailed<"
			if name == "an append" {
				refusal = "<Code>InvalidWriteOffset<"
			}
			attempt := func(id string) string {
				return b.sendByHand(r.method, r.path, r.body, append(r.headers, "Amz-Sdk-Invocation-Id: "+id)...)
			}
			wantIn(t, attempt("one"), refusal)
			b.put("key", []byte("new"))
			b.native("DELETE", "taken", nil).Want(t, 204)
			wantIn(t, attempt("one"), refusal)
			equal(t, "the status of a new call", attempt("another")[:2], "20")
		})
	}
}
