package s3

import (
	"fmt"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// origins are the ways in which the object "log" can come to hold ten digits.
var origins = map[string]func(b bucket){
	"an append": func(b bucket) { b.grow("0123456789") },
	"appends":   func(b bucket) { b.put("log", []byte("012")); b.grow("345"); b.grow("6789") },
	"a put":     func(b bucket) { b.native("PUT", "log", []byte("0123456789")).Want(b.t, 200) },
	"an S3 put": func(b bucket) { b.put("log", []byte("0123456789")) },
	"a cut":     func(b bucket) { b.grow("0123456789abc"); b.native("POST", "log?truncate=10", nil).Want(b.t, 200) },
	"parts":     func(b bucket) { b.put("source", []byte("0123456789")); b.copyInOnePart("source") },
	"a relabel": func(b bucket) { b.grow("0123456789"); b.copyInOnePart("log") },
}

func (b bucket) grow(text string) { b.native("POST", "log?append", []byte(text)).Want(b.t, 200) }

func (b bucket) copyInOnePart(source string) {
	upload := b.beginPartialCopy("log")
	upload.add(source, "bytes=0-9", nil)
	must(upload.complete())(b.t)
}

func forEachGrownLog(t *testing.T, test func(t *testing.T, b bucket, tag *string)) {
	for name, create := range origins {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t)
			create(b)
			tag := must(b.head("log"))(t).ETag
			b.grow("more")
			b.native("POST", "log?repack", nil).Want(t, 200)
			b.grow("and more")
			test(t, b, tag)
		})
	}
}

func TestARangeUnderAnEarlierETagComesFromThatVersion(t *testing.T) {
	forEachGrownLog(t, func(t *testing.T, b bucket, tag *string) {
		for span, want := range map[string]string{"2-4": "234", "7-": "789", "8-12": "89", "-3": "789", "-50": "0123456789"} {
			got := b.wantRead(&s3.GetObjectInput{Key: new("log"), IfMatch: tag, Range: new("bytes=" + span)}, []byte(want))
			equal(t, "the range", *got.ContentRange, fmt.Sprintf("bytes %c-%c/10", want[0], want[len(want)-1]))
			equal(t, "the ETag", *got.ETag, *tag)
		}
		wantIn(t, b.sendByHand("GET", "log", "", "If-Match: "+*tag, "Range: bytes=10-"), "<ActualObjectSize>10<")

		upload := b.beginPartialCopy("copy")
		upload.add("log", "bytes=1-9", tag)
		must(upload.complete())(t)
		b.want("copy", []byte("123456789"))
		part := "copy?partNumber=1&uploadId=" + *b.begin("copy", "", "")
		source := []string{"X-Amz-Copy-Source: " + *b.name + "/log", "X-Amz-Copy-Source-If-Match: " + *tag}
		wantIn(t, b.sendByHand("PUT", part, "", source...), strings.Trim(md5Tag([]byte("0123456789")), `"`))
		wantIn(t, b.sendByHand("PUT", part, "", append(source, "X-Amz-Copy-Source-Range: bytes=0-10")...), "only 10 bytes")
	})
}

func TestAnEarlierETagServesNothingButRangesAndParts(t *testing.T) {
	forEachGrownLog(t, func(t *testing.T, b bucket, tag *string) {
		match := "If-Match: " + *tag
		for _, request := range [][]string{
			{"GET", match}, {"GET", match, "Range: bytes=0-1,4-5"}, {"GET", match, "Range: bytes=0-1", `If-Range: "other"`},
			{"GET", "If-Match: W/" + *tag, "Range: bytes=0-1"}, {"GET", strings.TrimSuffix(match, `"`) + `0"`, "Range: bytes=0-1"},
			{"HEAD", match, "Range: bytes=0-1"}, {"PUT", match}, {"DELETE", match}, {"PUT", match, "X-Amz-Write-Offset-Bytes: 22"},
			{"PUT", "X-Amz-Copy-Source: " + *b.name + "/log", "X-Amz-Copy-Source-" + match},
		} {
			wantIn(t, b.sendByHand(request[0], "log", "", request[1:]...), "412 Precondition Failed")
		}
		b.want("log", []byte("0123456789moreand more"))
	})
}

func TestAnyChangeButAnAppendEndsTheEarlierVersions(t *testing.T) {
	for name, change := range map[string]func(b bucket){
		"an overwrite": func(b bucket) { b.native("PATCH", "log?offset=1", []byte("x")).Want(b.t, 200) },
		"a truncation": func(b bucket) { b.native("POST", "log?truncate=1", nil).Want(b.t, 200) },
		"a put":        func(b bucket) { b.put("log", []byte("abcdefghij")) },
		"a deletion":   func(b bucket) { b.native("DELETE", "log", nil).Want(b.t, 204) },
		"a rotation":   func(b bucket) { b.native("POST", "log?rename="+*b.name+"/log.1", nil).Want(b.t, 200) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachGrownLog(t, func(t *testing.T, b bucket, tag *string) {
				change(b)
				for range 4 {
					b.grow("abcdefghij")
					wantIn(t, b.sendByHand("GET", "log", "", "If-Match: "+*tag, "Range: bytes=0-4"), "412 Precondition Failed")
				}
			})
		})
	}
}

func TestACopyOfAnEarlierVersionOntoItselfUndoesNoAppend(t *testing.T) {
	forEachGrownLog(t, func(_ *testing.T, b bucket, tag *string) {
		upload := b.beginPartialCopy("log")
		upload.add("log", "bytes=0-9", tag)
		b.refused("ConditionalRequestConflict")(upload.complete())
		b.want("log", []byte("0123456789moreand more"))
	})
}
