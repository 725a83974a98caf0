package s3

import (
	"io"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/test/knownbug"
)

// A reader that asks by the time of the version it has must learn that the name has other content now.
func TestConditionsOnTimeNoticeANewFileUnderTheName(t *testing.T) {
	knownbug.Open(t, "rename-sets-last-modified-back")
	for how, replace := range map[string]func(b bucket){
		"by a put, as a control": func(b bucket) { b.put("current", []byte("NEW CONTENT")) },
		"by a rename": func(b bucket) {
			must(b.RenameObject(b.t.Context(), &s3.RenameObjectInput{Bucket: b.name, Key: new("current"), RenameSource: new("/" + *b.name + "/prepared")}))(b.t)
		},
	} {
		t.Run(how, func(t *testing.T) {
			b := newBucket(t)
			b.put("prepared", []byte("NEW CONTENT"))
			b.put("current", []byte("old content"))
			seen := b.want("current", []byte("old content")).LastModified
			time.Sleep(2 * time.Second) // Times are in whole seconds.
			replace(b)
			b.want("current", []byte("NEW CONTENT"))

			if answer, err := b.GetObject(t.Context(), &s3.GetObjectInput{Bucket: b.name, Key: new("current"), IfModifiedSince: seen}); err != nil {
				t.Errorf("If-Modified-Since with the old content's time gets %s", codeOf(err))
			} else {
				answer.Body.Close()
			}
			resumed := &s3.GetObjectInput{Bucket: b.name, Key: new("current"), IfUnmodifiedSince: seen, Range: new("bytes=4-")}
			if answer, err := b.GetObject(t.Context(), resumed); err == nil {
				defer answer.Body.Close()
				t.Errorf("a download that resumes with If-Unmodified-Since ends up with %q", "old "+string(must(io.ReadAll(answer.Body))(t)))
			}
		})
	}
}
