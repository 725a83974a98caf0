package s3api

import (
	"encoding/xml"
	"net/http"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/buckets"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/problem"
)

type publicAccessBlock struct {
	// XMLName keeps another document from passing for one with every switch off.
	XMLName xml.Name `xml:"PublicAccessBlockConfiguration"`

	BlockPublicAcls, IgnorePublicAcls, BlockPublicPolicy, RestrictPublicBuckets bool
}

func (x *exchange) putBlock() error {
	var block *publicAccessBlock
	if err := x.readDocument(&block); err != nil {
		return err
	} else if block == nil { // It would lift the block.
		return malformedXML("the body needs a PublicAccessBlockConfiguration")
	}
	return x.changeSettings(&entry.BucketSettings{PublicAccessBlock: &entry.PublicAccessBlock{
		BlockPublicAcls: &block.BlockPublicAcls, IgnorePublicAcls: &block.IgnorePublicAcls,
		BlockPublicPolicy: &block.BlockPublicPolicy, RestrictPublicBuckets: &block.RestrictPublicBuckets,
	}})
}

func (x *exchange) getBlock() error {
	_, settings, err := x.Buckets.Describe(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	block := settings.GetPublicAccessBlock()
	if block.SizeVT() == 0 {
		return problem.New(http.StatusNotFound, "NoSuchPublicAccessBlockConfiguration", "the bucket has no block on public access")
	}
	return x.answerDocument("PublicAccessBlockConfiguration", publicAccessBlock{
		BlockPublicAcls: block.GetBlockPublicAcls(), IgnorePublicAcls: block.GetIgnorePublicAcls(),
		BlockPublicPolicy: block.GetBlockPublicPolicy(), RestrictPublicBuckets: block.GetRestrictPublicBuckets(),
	})
}

func (x *exchange) deleteBlock() error {
	err := x.changeSettings(&entry.BucketSettings{PublicAccessBlock: &entry.PublicAccessBlock{}})
	if err == nil {
		x.answer(http.StatusNoContent)
	}
	return err
}

// getPolicyStatus is how an audit asks whether a bucket is public.
func (x *exchange) getPolicyStatus() error {
	_, settings, err := x.Buckets.Describe(x.ctx, x.bucket)
	if err != nil {
		return err
	}
	if !buckets.HasPublicPrefix(settings) {
		return problem.New(http.StatusNotFound, "NoSuchBucketPolicy", "the bucket has no public prefix")
	}
	return x.answerDocument("PolicyStatus", struct{ IsPublic bool }{true})
}

// checkNotPublic is for a request by which a user means to end public access to the path's bucket or object. It must not pass for having done so.
func (x *exchange) checkNotPublic() (err error) {
	bucket, names := x.bucket, []string(nil)
	if x.key != "" { // Any name in the file's own bucket can open it, and none in another.
		if bucket, names, err = x.Files.OwnNames(x.ctx, x.name()); err != nil {
			return err
		}
	}
	_, settings, err := x.Buckets.Describe(x.ctx, bucket)
	if err == nil && (buckets.OpensAny(settings, bucket, names) || x.key == "" && buckets.HasPublicPrefix(settings)) {
		return notImplemented(`ending public access in this way: close the prefix with "quarry bucket settings %s --public-prefix"`, bucket)
	}
	return err
}

// checkPrivateWrite refuses a write with a private ACL if anyone could then read its bytes.
func (x *exchange) checkPrivateWrite() error {
	if !httpheader.AsksForPrivacy(x.r.Header) && !httpheader.AsksForPrivacy(x.query) {
		return nil
	}
	public, err := x.Buckets.WouldBePublic(x.ctx, x.name())
	if public {
		return notImplemented("a private ACL on an object under a public prefix, where anyone could read it: choose another key. " +
			"If it is meant to be public, send no ACL, or bucket-owner-full-control, as rclone does with --s3-acl")
	}
	return err
}
