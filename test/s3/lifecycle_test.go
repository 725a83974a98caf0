package s3

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (b bucket) lifecycle() *s3.GetBucketLifecycleConfigurationOutput {
	return must(b.GetBucketLifecycleConfiguration(b.t.Context(), &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name}))(b.t)
}

func (b bucket) deleteLifecycle() {
	must(b.DeleteBucketLifecycle(b.t.Context(), &s3.DeleteBucketLifecycleInput{Bucket: b.name}))(b.t)
}

func TestObjectsFollowTheirLifecycle(t *testing.T) {
	disabled := expireAfter("", 1)
	disabled.Status = types.ExpirationStatusDisabled
	for name, end := range map[string]func(bucket){
		"deleted": bucket.deleteLifecycle,
		"disabled": func(b bucket) {
			must(b.setRules(disabled))(b.t)
			equal(b.t, "the status", b.lifecycle().Rules[0].Status, disabled.Status)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b, keys := newBucket(t), []string{"put", "parts", "copy"}
			must(b.setRules(expireAfter("", 1)))(t)
			b.put("put", nil)
			id := b.begin("parts", "", "")
			must(b.CompleteMultipartUpload(t.Context(), b.completion("parts", id, b.part("parts", id, 1, nil, ""))))(t)
			must(b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: new("copy"), CopySource: new(*b.name + "/put")}))(t)
			must(b.setRules(expireAfter("", 3)))(t)
			must(b.setRules(expireAfter("", 2)))(t)
			for _, key := range keys {
				equal(t, "the life of "+key, time.Until(b.native("HEAD", key, nil).Expiry(t)).Round(time.Hour), 72*time.Hour)
			}
			end(b)
			b.put("later", nil)
			for _, key := range append(keys, "later") {
				equal(t, "the expiry of "+key, must(b.head(key))(t).Expiration, nil)
			}
		})
	}
}

func TestNoLifecycleEndsANeverThatItCannotSee(t *testing.T) {
	b := newBucket(t)
	const rules = `{"rules":[{"prefix":"audit/","never_expires":true},{"prefix":"","ttl_seconds":86400,"ttl_anchor":"modified"},` +
		`{"prefix":"old/","never_expires":true,"cold_after_seconds":86400},{"prefix":"long/","ttl_seconds":864000,"ttl_anchor":"modified","never_cold":true}]}` + "\n"
	admin, path := b.cluster.Admin(0), "/v1/buckets/"+*b.name
	admin.Do(t, "PUT", path, []byte(rules)).Want(t, http.StatusOK)
	must(b.setRules(b.lifecycle().Rules...))(t)
	admin.Do(t, "GET", path, nil).WithoutUsage().WantBody(t, []byte(rules))

	b.deleteLifecycle()
	must(b.setRules(expireAfter("", 2), expireAfter("old/", 1)))(t)
	for key, expires := range map[string]bool{"audit/a": false, "old/a": true, "a": true} {
		equal(t, "whether "+key+" expires", b.put(key, nil).Expiration != nil, expires)
	}
}

func TestALifecycleMayAskForWhatChangesNothing(t *testing.T) {
	b, rule := newBucket(t), expireAfter("", 1)
	rule.Filter = &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{Prefix: new("tmp/")}}
	rule.NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1))}
	markers := types.LifecycleRule{
		Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{},
		Expiration: &types.LifecycleExpiration{Days: new(int32(0)), ExpiredObjectDeleteMarker: new(true)},
	}
	const smallest = types.TransitionDefaultMinimumObjectSizeAllStorageClasses128k
	must(b.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: b.name, TransitionDefaultMinimumObjectSize: smallest,
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule, markers}},
	}))(t)
	equal(t, "the smallest size", b.lifecycle().TransitionDefaultMinimumObjectSize, smallest)
	equal(t, "whether only the prefix expires", b.put("tmp/a", nil).Expiration != nil && b.put("kept", nil).Expiration == nil, true)
}
