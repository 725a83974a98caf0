package s3

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (b bucket) isListed() bool {
	all := must(b.ListBuckets(b.t.Context(), &s3.ListBucketsInput{}))(b.t).Buckets
	return slices.ContainsFunc(all, func(listed types.Bucket) bool { return *listed.Name == *b.name })
}

func (b bucket) setRules(rules ...types.LifecycleRule) (any, error) {
	return b.PutBucketLifecycleConfiguration(b.t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: b.name, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	})
}

func expireAfter(prefix string, days int32) types.LifecycleRule {
	return types.LifecycleRule{
		ID: new("rule for " + prefix), Status: types.ExpirationStatusEnabled,
		Filter: &types.LifecycleRuleFilter{Prefix: &prefix}, Expiration: &types.LifecycleExpiration{Days: &days},
	}
}

func TestDeletedBucketLeavesNothing(t *testing.T) {
	b := newBucket(t)
	b.refused("BucketAlreadyOwnedByYou")(b.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: b.name}))
	must(b.setRules(expireAfter("", 1)))(t)
	b.begin("unfinished", "", "")
	b.via(1).put("a", nil)
	b.refused("BucketNotEmpty")(b.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: b.name}))
	equal(t, "whether it is listed", b.isListed(), true)

	must(b.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: b.name, Key: new("a")}))(t)
	must(b.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: b.name}))(t)
	// The other gateway has had no time to hear of it.
	b.refused("NoSuchBucket")(b.via(1).PutObject(t.Context(), &s3.PutObjectInput{Bucket: b.name, Key: new("a"), Body: bytes.NewReader([]byte("late"))}))
	equal(t, "whether it is listed", b.isListed(), false)

	must(b.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: b.name}))(t)
	equal(t, "the uploads", len(must(b.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: b.name}))(t).Uploads), 0)
	equal(t, "the expiry", b.put("a", nil).Expiration, nil)
}

func TestLifecycleBecomesTheBucketsRules(t *testing.T) {
	b, rule := newBucket(t), expireAfter("logs/", 30)
	rule.Transitions = []types.Transition{{Days: new(int32(7)), StorageClass: types.TransitionStorageClassStandardIa}}
	rule.AbortIncompleteMultipartUpload = &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))}
	must(b.setRules(rule))(t)
	get := &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name}
	equal(t, "whether it comes back", reflect.DeepEqual(must(b.via(1).GetBucketLifecycleConfiguration(t.Context(), get))(t).Rules, []types.LifecycleRule{rule}), true)
	b.cluster.Admin(0).Do(t, "GET", "/v1/buckets/"+*b.name, nil).Want(t, http.StatusOK).WithoutUsage().WantBody(t, []byte(
		`{"rules":[{"name":"rule for logs/","prefix":"logs/","ttl_seconds":2592000,"ttl_anchor":"modified","cold_after_seconds":604800,"abort_after_seconds":86400}]}`+"\n"))

	b.put("logs/put", nil)
	id := b.begin("logs/parts", "", "")
	must(b.CompleteMultipartUpload(t.Context(), b.completion("logs/parts", id, b.part("logs/parts", id, 1, nil, ""))))(t)
	for _, key := range []string{"logs/put", "logs/parts"} {
		equal(t, "the life of "+key, time.Until(b.native("HEAD", key, nil).Expiry(t)).Round(time.Hour), 30*24*time.Hour)
		equal(t, "whether S3 shows it", must(b.head(key))(t).Expiration != nil, true)
	}
	equal(t, "the expiry of another", b.put("other", nil).Expiration, nil)

	tagged, sized := expireAfter("", 1), expireAfter("", 1)
	tagged.Filter = &types.LifecycleRuleFilter{Tag: &types.Tag{Key: new("a"), Value: new("b")}}
	sized.Filter = &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{ObjectSizeGreaterThan: new(int64(0))}}
	for _, rules := range [][]types.LifecycleRule{{tagged}, {sized}, {rule, expireAfter("", 1)}} {
		b.refused("NotImplemented")(b.setRules(rules...))
	}
	must(b.DeleteBucketLifecycle(t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: b.name}))(t)
	b.refused("NoSuchLifecycleConfiguration")(b.GetBucketLifecycleConfiguration(t.Context(), get))
}
