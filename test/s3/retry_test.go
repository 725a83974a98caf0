package s3

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// asOneCall makes all of a client's requests attempts at the same call.
func asOneCall(o *s3.Options) {
	name := middleware.FinalizeMiddlewareFunc("one call", func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		in.Request.(*smithyhttp.Request).Header.Set("Amz-Sdk-Invocation-Id", "the same")
		return next.HandleFinalize(ctx, in)
	})
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error { return stack.Finalize.Insert(name, "Signing", middleware.Before) })
}

func TestALateAttemptAtDeletingNothingDeletesNothing(t *testing.T) {
	b := newBucket(t)
	deleteAll := func(via bucket) {
		must(via.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("one")}))(t)
		many := &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("many")}}}
		deleted := must(via.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: b.name, Delete: many}))(t)
		equal(t, "what a batch deleted", len(deleted.Deleted), 1)
	}
	deleteAll(b.via(0, asOneCall))
	b.put("one", []byte("new"))
	b.put("many", []byte("new"))
	deleteAll(b.via(1, asOneCall))
	b.want("one", []byte("new"))
	b.want("many", []byte("new"))

	deleteAll(b)
	b.refused("NotFound")(b.head("one"))
}

func TestAnAppendAtZeroNeverMissesItsObject(t *testing.T) {
	b := newBucket(t)
	var racers sync.WaitGroup
	for i := range 16 {
		racers.Go(func() {
			key := fmt.Sprint(i % 2)
			for range 40 {
				_, err := b.appendAt(key, 0, []byte("x"))
				if err == nil {
					_, err = b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
				}
				if err != nil && codeOf(err) != "InvalidWriteOffset" {
					t.Error(err)
					return
				}
			}
		})
	}
	racers.Wait()
}

func TestARefusedDeleteDoesNotUseUpItsID(t *testing.T) {
	b := newBucket(t)
	remove := func() (*s3.DeleteObjectOutput, error) {
		return b.via(0, asOneCall).DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("key"), IfMatch: new("*")})
	}
	b.refused("NoSuchKey")(remove())
	b.put("key", []byte("new"))
	must(remove())(t)
	b.refused("NotFound")(b.head("key"))
}

func TestAttemptsAtBeginningAnUploadBeginOne(t *testing.T) {
	b := newBucket(t)
	begin := func(gateway int) string {
		input := &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("key")}
		return *must(b.via(gateway, asOneCall).CreateMultipartUpload(t.Context(), input))(t).UploadId
	}
	uploads := func() int {
		return len(must(b.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: b.name}))(t).Uploads)
	}
	id := begin(0)
	equal(t, "the second id", begin(1), id)
	equal(t, "the number of uploads", uploads(), 1)
	must(b.AbortMultipartUpload(t.Context(), &s3.AbortMultipartUploadInput{Bucket: b.name, Key: new("key"), UploadId: &id}))(t)
	equal(t, "the id after an abort", begin(1), id)
	equal(t, "the number of uploads after an abort", uploads(), 0)
}

func TestLateAttemptsAtABucketChangeNothing(t *testing.T) {
	b := newBucket(t)
	ctx, late := t.Context(), b.via(1, asOneCall)
	create, remove, head := &s3.CreateBucketInput{Bucket: b.name}, &s3.DeleteBucketInput{Bucket: b.name}, &s3.HeadBucketInput{Bucket: b.name}
	must(late.DeleteBucket(ctx, remove))(t)
	must(late.CreateBucket(ctx, create))(t)
	must(late.CreateBucket(ctx, create))(t)
	must(late.DeleteBucket(ctx, remove))(t)
	must(b.HeadBucket(ctx, head))(t)

	must(b.DeleteBucket(ctx, remove))(t)
	must(late.CreateBucket(ctx, create))(t)
	b.refused("NotFound")(b.HeadBucket(ctx, head))
}

func TestLateAttemptsLeaveNewerRulesAlone(t *testing.T) {
	b := newBucket(t)
	expireAfter := func(via bucket, days int32) {
		rule := types.LifecycleRule{Status: "Enabled", Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: &days}}
		lifecycle := &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}}
		must(via.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{Bucket: b.name, LifecycleConfiguration: lifecycle}))(t)
	}
	for api, attempt := range map[string]func(){
		"a put": func() { expireAfter(b.via(1, asOneCall), 1) },
		"a delete": func() {
			must(b.via(1, asOneCall).DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: b.name}))(t)
		},
		"the other door": func() {
			answer := b.cluster.Gateway(0).Do(t, "PUT", "/v1/buckets/"+*b.name, []byte(`{"rules": []}`),
				"Authorization: Bearer "+b.cluster.AdminToken, "Idempotency-Key: k")
			equal(t, "the status", answer.Status, 200)
		},
	} {
		attempt()
		expireAfter(b, 30)
		attempt()
		rules := must(b.GetBucketLifecycleConfiguration(t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name}))(t).Rules
		equal(t, "the expiry after "+api, *rules[0].Expiration.Days, 30)
	}
}
