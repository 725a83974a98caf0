package s3

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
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

func TestALifecycleReadsBackAsItWasPut(t *testing.T) {
	b := newBucket(t)
	both, onlyVersions, whole := expireAfter("", 1), expireAfter("old/", 1), expireAfter("", 9)
	both.Filter = &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{Prefix: new("tmp/")}}
	both.ID, both.Expiration.ExpiredObjectDeleteMarker = new("both"), new(false)
	both.NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7)), NewerNoncurrentVersions: new(int32(2))}
	onlyVersions.Expiration = &types.LifecycleExpiration{ExpiredObjectDeleteMarker: new(true)}
	whole.Filter = &types.LifecycleRuleFilter{}
	rules := []types.LifecycleRule{onlyVersions, both, whole}
	const smallest = types.TransitionDefaultMinimumObjectSizeVariesByStorageClass
	must(b.PutBucketLifecycleConfiguration(t.Context(), &s3.PutBucketLifecycleConfigurationInput{
		Bucket: b.name, TransitionDefaultMinimumObjectSize: smallest, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))(t)
	same(t, "the rules", b.via(1).lifecycle().Rules, rules)
	equal(t, "the smallest size", b.lifecycle().TransitionDefaultMinimumObjectSize, smallest)
	b.deleteLifecycle()
	b.cluster.Admin(0).Do(t, "GET", "/v1/buckets/"+*b.name, nil).WithoutUsage().WantBody(t, []byte(`{"rules":[]}`+"\n"))
}

func TestATransitionMayTakeNoDays(t *testing.T) {
	b, rule := newBucket(t), expireAfter("masters/", 9)
	rule.Transitions = []types.Transition{{Days: new(int32(0)), StorageClass: types.TransitionStorageClassStandardIa}}
	must(b.setRules(rule))(t)
	same(t, "the rules", b.lifecycle().Rules, []types.LifecycleRule{rule})
	b.put("masters/a", []byte("one"))
	testcluster.Eventually(t, time.Minute, func() error {
		if must(b.head("masters/a"))(t).StorageClass != types.StorageClassStandardIa {
			return errors.New("the object is still hot")
		}
		return nil
	})
}

func TestEachAnswerSaysWhichRuleWillEndAnObjectOrUpload(t *testing.T) {
	b, rule := newBucket(t), expireAfter("", 3)
	rule.ID, rule.AbortIncompleteMultipartUpload = new(`"three" days`), &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))}
	const id = "%22three%22%20days"
	must(b.setRules(rule))(t)
	begun := must(b.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: b.name, Key: new("parts")}))(t)
	listed := must(b.ListParts(t.Context(), &s3.ListPartsInput{Bucket: b.name, Key: new("parts"), UploadId: begun.UploadId}))(t)
	equal(t, "the rules that end the upload", aws.ToString(begun.AbortRuleId)+aws.ToString(listed.AbortRuleId), id+id)
	equal(t, "the upload's life", time.Until(*begun.AbortDate).Round(time.Hour), 24*time.Hour)
	equal(t, "the listed end", *listed.AbortDate, *begun.AbortDate)
	copyTo := func(key string) *string {
		return must(b.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: b.name, Key: &key, CopySource: new(*b.name + "/put"), MetadataDirective: "REPLACE"}))(t).Expiration
	}
	for _, answer := range []struct {
		key        string
		expiration *string
	}{
		{"put", b.put("put", nil).Expiration}, {"copy", copyTo("copy")}, {"put", copyTo("put")}, {"copy", b.want("copy", nil).Expiration},
		{"parts", must(b.CompleteMultipartUpload(t.Context(), b.completion("parts", begun.UploadId, b.part("parts", begun.UploadId, 1, nil, ""))))(t).Expiration},
	} {
		date := b.native("HEAD", answer.key, nil).Expiry(t).UTC().Format(http.TimeFormat)
		equal(t, "the expiration of "+answer.key, aws.ToString(answer.expiration), `expiry-date="`+date+`", rule-id="`+id+`"`)
	}
	b.native("PUT", "own", nil, "Quarry-TTL: 60").Want(t, http.StatusOK)
	wantIn(t, *must(b.head("own"))(t).Expiration, `rule-id=""`)
}
