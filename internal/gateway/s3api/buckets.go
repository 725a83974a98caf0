package s3api

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/roster"
)

// call names a change to the path's bucket. Putting and deleting its lifecycle both set
// its rules, so the method tells their ids apart.
func (x *exchange) call() buckets.Call {
	call := buckets.Call{Bucket: x.bucket}
	call.Sent = fmt.Appendf(nil, "%q %q %q %x", x.query.Encode(), x.header(ownershipHeader), x.header(smallestColdHeader), x.documentHash)
	if id := x.idempotencyKey(); id != "" {
		call.IdempotencyKey = x.r.Method + " " + id
	}
	return call
}

func (x *exchange) changeSettings(change *entry.BucketSettings) error {
	call := x.call()
	call.Settings = change
	x.audit.Describe(change)
	return x.Buckets.ChangeSettings(x.ctx, call)
}

func (x *exchange) createBucket() error {
	var configuration struct {
		// LocationConstraint may be anything, as a signature's region may.
		LocationConstraint string
		Tags               noTags
		Unknown            unknown `xml:",any"`
	}
	if err := x.readDocument(&configuration); err != nil {
		return err
	}
	if err := cmp.Or(configuration.Unknown.refuse(), configuration.Tags.Unknown.refuse()); err != nil {
		return err
	}
	call := x.call()
	var controls ownership
	if controls.Rule.ObjectOwnership = x.header(ownershipHeader); controls != (ownership{}) { // Any but S3's has been refused.
		call.Settings = &entry.BucketSettings{S3Documents: []*entry.Field{documentChange(buckets.OwnershipDocument, controls)}}
		x.audit.Describe(call.Settings)
	}
	x.w.Header().Set("Location", "/"+x.bucket)
	return x.Buckets.Create(x.ctx, call)
}

func (x *exchange) deleteBucket() error {
	if err := x.Buckets.Delete(x.ctx, x.call()); err != nil {
		return err
	}
	x.answer(http.StatusNoContent)
	return nil
}

// headBucket says that the bucket is in whatever region the client has signed for.
func (x *exchange) headBucket() error {
	x.w.Header().Set("X-Amz-Bucket-Region", x.region())
	return x.Buckets.FindUnlessCutOff(x.ctx, x.bucket)
}

func (x *exchange) region() string { return strings.Split(x.signature.scope, "/")[1] }

// getLocation agrees with headBucket, so a client reads back the location that it made the bucket with.
func (x *exchange) getLocation() error {
	if err := x.headBucket(); err != nil {
		return err
	}
	location := x.region()
	if location == "us-east-1" { // S3 spells it so.
		location = ""
	}
	return x.answerDocument("LocationConstraint", location)
}

// listedBucketBytes is about the memory of a bucket in an answer.
const listedBucketBytes = 128

func (x *exchange) listBuckets() error {
	limit, err := x.number("max-buckets", roster.MaxBuckets)
	if err != nil || limit < 1 || limit > roster.MaxBuckets {
		return badArgument("max-buckets", x.query.Get("max-buckets"), "max-buckets is from 1 to %d", roster.MaxBuckets)
	}
	names, err := x.Buckets.List(x.ctx)
	if err != nil {
		return err
	}
	type bucket struct{ Name, CreationDate string }
	var result struct {
		Owner                     *owner
		Buckets                   struct{ Bucket []bucket }
		Prefix, ContinuationToken string `xml:",omitempty"`
	}
	result.Owner, result.Prefix = theOwner(), x.query.Get("prefix")
	listed := &result.Buckets.Bucket
	for _, name := range names {
		if !x.caller.Covers(name) || !strings.HasPrefix(name, result.Prefix) || name <= x.query.Get("continuation-token") {
			continue
		}
		if len(*listed) == int(limit) {
			result.ContinuationToken = (*listed)[limit-1].Name
			break
		}
		if err := httpserver.Reserve(x.r, listedBucketBytes); err != nil {
			return err
		}
		*listed = append(*listed, bucket{name, timestamp(0)}) // Clients need a date, and Quarry keeps none.
	}
	return x.answerDocument("ListAllMyBucketsResult", result)
}
