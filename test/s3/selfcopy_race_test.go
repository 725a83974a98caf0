package s3

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// partialCopy is an upload that is put together from copied parts, one step at a time.
type partialCopy struct {
	bucket
	key   string
	id    *string
	parts []types.CompletedPart
}

func (b bucket) beginPartialCopy(key string) *partialCopy {
	return &partialCopy{bucket: b, key: key, id: must(b.CreateMultipartUpload(b.t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: &key}))(b.t).UploadId}
}

func (c *partialCopy) add(source, span string, ifMatch *string) {
	input := &s3.UploadPartCopyInput{
		Bucket: c.name, Key: &c.key, UploadId: c.id, PartNumber: new(int32(len(c.parts) + 1)),
		CopySource: new(*c.name + "/" + source), CopySourceRange: &span, CopySourceIfMatch: ifMatch,
	}
	c.parts = append(c.parts, types.CompletedPart{PartNumber: input.PartNumber, ETag: must(c.UploadPartCopy(c.t.Context(), input))(c.t).CopyPartResult.ETag})
}

func (c *partialCopy) complete() (*s3.CompleteMultipartUploadOutput, error) {
	return c.CompleteMultipartUpload(c.t.Context(), c.completion(c.key, c.id, c.parts...))
}

func TestACopyOntoItselfInPartsUndoesNoWrite(t *testing.T) {
	content := random(5<<20 + 10)
	for name, c := range map[string]struct {
		source, method, query string
		afterParts            int
	}{
		"an append before the first part": {"log", "POST", "?append", 0},
		"an append between the parts":     {"log", "POST", "?append", 1},
		"an append after the last part":   {"log", "POST", "?append", 2},
		"an append, copying from a link":  {"link", "POST", "?append", 2},
		"an overwrite between the parts":  {"log", "PATCH", "?offset=0", 1},
		"a put":                           {"log", "PUT", "", 2},
		"a deletion":                      {"log", "DELETE", "", 2},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t)
			b.native("POST", "log?append", content).Want(t, http.StatusOK)
			b.native("POST", "log?link="+*b.name+"/link", nil).Want(t, http.StatusOK)
			upload, spans := b.beginPartialCopy("log"), []string{"bytes=0-5242879", "bytes=5242880-5242889"}
			for _, span := range spans[:c.afterParts] {
				upload.add(c.source, span, nil)
			}
			equal(t, "the class of the write's status", b.native(c.method, "log"+c.query, []byte("line")).Status/100, 2)
			written := b.native("GET", "log", nil)
			for _, span := range spans[c.afterParts:] {
				upload.add(c.source, span, nil)
			}
			b.refused("ConditionalRequestConflict")(upload.complete())
			equal(t, "whether the write is kept", bytes.Equal(b.native("GET", "log", nil).Body, written.Body), true)
		})
	}
}

func TestACopyInPartsShortensAnObjectThatItHasSeen(t *testing.T) {
	b := newBucket(t)
	seen := b.put("a", []byte("0123456789")).ETag
	upload := b.beginPartialCopy("a")
	upload.add("a", "bytes=0-4", seen)
	conditional := b.completion("a", upload.id, upload.parts...)
	conditional.IfNoneMatch = new("*")
	b.refused("PreconditionFailed")(b.CompleteMultipartUpload(t.Context(), conditional))
	for range 2 { // The repeat gets the first answer.
		must(upload.complete())(t)
	}
	b.want("a", []byte("01234"))

	// A copy of another object loses nothing if that one grows.
	upload = b.beginPartialCopy("b")
	upload.add("a", "bytes=0-2", nil)
	b.native("POST", "a?append", []byte("x")).Want(t, http.StatusOK)
	must(upload.complete())(t)
	b.want("b", []byte("012"))
}

func TestACompletionThatNamesTheETagMayShorten(t *testing.T) {
	b := newBucket(t)
	seen := b.put("a", []byte("0123456789")).ETag
	upload := b.beginPartialCopy("a")
	upload.add("a", "bytes=0-4", nil)
	completion := b.completion("a", upload.id, upload.parts...)
	completion.IfMatch = new("*")
	b.refused("ConditionalRequestConflict")(b.CompleteMultipartUpload(t.Context(), completion))
	completion.IfMatch = seen
	for range 2 {
		must(b.CompleteMultipartUpload(t.Context(), completion))(t)
	}
	b.want("a", []byte("01234"))
}

// The link is meant to fall into the copy, but the append must stay in any order.
func TestACopyUndoesNoAppendToItsSource(t *testing.T) {
	b := newBucket(t)
	b.native("PUT", "log", random(48<<20)).Want(t, http.StatusOK)
	for _, delay := range []time.Duration{20 * time.Millisecond, 60 * time.Millisecond, 180 * time.Millisecond} {
		key, copied := delay.String(), make(chan error)
		go func() {
			_, err := b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: &key, CopySource: new(*b.name + "/log")})
			copied <- err
		}()
		time.Sleep(delay)
		b.native("POST", "log?link="+*b.name+"/"+key, nil)
		b.native("POST", "log?append", []byte(key)).Want(t, http.StatusOK)
		if err := <-copied; err != nil {
			equal(t, "the copy's refusal", codeOf(err), "ConditionalRequestConflict")
		}
		equal(t, "whether the append is kept", bytes.HasSuffix(b.native("GET", "log", nil).Body, []byte(key)), true)
	}
}

func TestACopyInPartsUndoesNoAppendAfterItsSourceTookTheName(t *testing.T) {
	for _, verb := range []string{"rename", "link"} {
		t.Run(verb, func(t *testing.T) {
			b := newBucket(t)
			b.put("other", random(5<<20))
			b.put("a", []byte("one"))
			upload := b.beginPartialCopy("b")
			upload.add("other", "bytes=0-5242879", nil)
			upload.add("a", "bytes=0-2", nil)
			b.native("POST", "a?"+verb+"="+*b.name+"/b", nil).Want(t, http.StatusOK)
			b.native("POST", "b?append", []byte("two")).Want(t, http.StatusOK)
			b.refused("ConditionalRequestConflict")(upload.complete())
			b.want("b", []byte("onetwo"))
		})
	}
}
