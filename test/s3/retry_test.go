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
