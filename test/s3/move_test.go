package s3

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const unread = "ConditionalRequestConflict"

// removeLog goes through the other gateway than all reads.
func (b bucket) removeLog(tag *string) (*s3.DeleteObjectOutput, error) {
	return b.via(1).DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("log"), IfMatch: tag})
}

func (b bucket) readRange(span string, tag *string, want string) {
	b.wantRead(&s3.GetObjectInput{Key: new("log"), IfMatch: tag, Range: new("bytes=" + span)}, []byte(want))
}

// beginMove returns the present ETag of a log whose first line was read under an earlier one.
func (b bucket) beginMove() *string {
	b.grow("one\n")
	tag := must(b.head("log"))(b.t).ETag
	b.grow("two\n")
	b.readRange("0-3", tag, "one\n")
	return must(b.head("log"))(b.t).ETag
}

func TestAMoveOfAnEarlierVersionCannotDelete(t *testing.T) {
	for name, read := range map[string]func(b bucket, tag *string){
		"a download": func(b bucket, tag *string) { b.readRange("0-9", tag, "0123456789") },
		"a copy":     func(b bucket, tag *string) { b.beginPartialCopy("copy").add("log", "bytes=0-9", tag) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachGrownLog(t, func(t *testing.T, b bucket, tag *string) {
				read(b, tag)
				b.refused(unread)(b.removeLog(nil))
				b.refused(unread)(b.removeLog(new("*")))
				batch := must(b.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("log")}}}}))(t)
				equal(t, "the errors of a batch", len(batch.Errors), 1)
				b.want("log", []byte("0123456789moreand more"))
				must(b.removeLog(nil))(t)
			})
		})
	}
}

func TestOnlyAReadOfThePresentVersionFreesTheDeletion(t *testing.T) {
	for name, read := range map[string]func(b bucket, tag *string){
		"its last range": func(b bucket, tag *string) { b.readRange("4-7", tag, "two\n") },
		"its last part":  func(b bucket, tag *string) { b.beginPartialCopy("copy").add("log", "bytes=4-7", tag) },
		"a copy": func(b bucket, _ *string) {
			wantIn(b.t, b.sendByHand("PUT", "copy", "", "X-Amz-Copy-Source: "+*b.name+"/log"), "200 OK")
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t)
			tag := b.beginMove()
			b.readRange("0-3", tag, "one\n")
			b.readRange("-4", nil, "two\n")
			wantIn(t, b.sendByHand("GET", "log", "", "If-None-Match: "+*tag), "304")
			wantIn(t, b.sendByHand("PUT", "log", "", "X-Amz-Copy-Source: "+*b.name+"/log", "X-Amz-Metadata-Directive: REPLACE"), "200 OK")
			b.refused(unread)(b.removeLog(nil))
			read(b, tag)
			must(b.removeLog(nil))(t)
		})
	}
}

// Most of these successors lie in another shard than the name.
func TestAMoveSparesTheSuccessorOfItsLog(t *testing.T) {
	b := newBucket(t)
	for i := range 6 {
		b.beginMove()
		b.put(fmt.Sprint(i), []byte("new\n"))
		b.native("POST", fmt.Sprint(i, "?rename=", *b.name, "/log"), nil).Want(t, 200)
		b.refused(unread)(b.removeLog(nil))
		b.want("log", []byte("new\n"))
		must(b.removeLog(nil))(t)
	}
}

func TestAMoveHoldsUpNoOtherDeletion(t *testing.T) {
	b := newBucket(t)
	must(b.removeLog(b.beginMove()))(t)
	b.beginMove()
	b.native("DELETE", "log", nil).Want(t, 204)
	must(b.removeLog(nil))(t)

	var key struct{ ID, Secret string }
	b.cluster.Admin(0).Do(t, "POST", "/v1/keys", fmt.Appendf(nil, `{"name": "cleaner", "right": "write", "buckets": [%q]}`, *b.name)).Want(t, 200).Decode(t, &key)
	other := b.via(0, func(o *s3.Options) { o.Credentials = credentials.NewStaticCredentialsProvider(key.ID, key.Secret, "") })
	b.beginMove()
	must(other.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("log")}))(t)
}

func TestAMoveWithoutAnETagCannotDeleteLinesThatItLacks(t *testing.T) {
	for name, read := range map[string]func(b bucket, want string){
		"a download":  func(b bucket, want string) { b.want("log", []byte(want)) },
		"open ranges": func(b bucket, want string) { b.readRange("2-", nil, want[2:]); b.readRange("0-1", nil, want[:2]) },
		"a whole copy": func(b bucket, _ string) {
			wantIn(b.t, b.sendByHand("PUT", "copy", "", "X-Amz-Copy-Source: "+*b.name+"/log"), "200 OK")
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBucket(t)
			for i := range 6 { // A renamed log mostly lies in another shard than its name.
				first := []string{"log", fmt.Sprint(i)}[min(i, 1)]
				b.native("POST", first+"?append", []byte("one\n")).Want(t, 200)
				b.native("POST", first+"?rename="+*b.name+"/log", nil).Want(t, 200)
				read(b, "one\n")
				b.grow("two\n")
				b.refused(unread)(b.removeLog(nil))
				read(b, "one\ntwo\n")
				must(b.removeLog(nil))(t)
			}
		})
	}
}

func TestAReadHoldsUpNoDeletionOfWhatHasNotGrown(t *testing.T) {
	b := newBucket(t)
	b.put("log", []byte("put"))
	b.want("log", []byte("put"))
	b.put("log", []byte("replaced"))
	must(b.removeLog(nil))(t)
	b.grow("a log\n")
	b.readRange("0-0", nil, "a")
	must(b.removeLog(nil))(t)
	b.grow("its successor\n")
	must(b.removeLog(nil))(t)
}
