package s3

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

func (b bucket) setNatively(settings string) testcluster.Answer {
	return b.cluster.Admin(1).Do(b.t, "PUT", "/v1/buckets/"+*b.name, []byte(settings))
}

func same[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s is %+v, want %+v", what, got, want)
	}
}

func TestEachSwitchOfAPublicAccessBlockIsObeyed(t *testing.T) {
	b := newBucket(t)
	const opening = `{"public_prefixes": ["open/"]}`
	get := &s3.GetPublicAccessBlockInput{Bucket: b.name}
	for on := range 4 {
		put := &s3.PutPublicAccessBlockInput{Bucket: b.name, PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{
			BlockPublicAcls: new(on == 0), IgnorePublicAcls: new(on == 1), BlockPublicPolicy: new(on == 2), RestrictPublicBuckets: new(on == 3),
		}}
		b.setNatively(opening).Want(t, http.StatusOK)
		equal(t, "whether it is public", *must(b.GetBucketPolicyStatus(t.Context(), &s3.GetBucketPolicyStatusInput{Bucket: b.name}))(t).PolicyStatus.IsPublic, true)
		b.refused("NotImplemented")(b.PutPublicAccessBlock(t.Context(), put))
		b.refused("NoSuchPublicAccessBlockConfiguration")(b.GetPublicAccessBlock(t.Context(), get))

		b.setNatively(`{"public_prefixes": []}`).Want(t, http.StatusOK)
		must(b.PutPublicAccessBlock(t.Context(), put))(t)
		wantIn(t, b.sendByHand("PUT", "?publicAccessBlock", ""), "MalformedXML")
		same(t, "the block", must(b.via(1).GetPublicAccessBlock(t.Context(), get))(t).PublicAccessBlockConfiguration, put.PublicAccessBlockConfiguration)
		b.setNatively(opening).Want(t, http.StatusConflict)
		must(b.DeletePublicAccessBlock(t.Context(), &s3.DeletePublicAccessBlockInput{Bucket: b.name}))(t)
	}
	wantIn(t, b.sendByHand("PUT", "?publicAccessBlock", "<PublicAccessBlockConfiguration/>"), "200 OK")
	b.setNatively(opening).Want(t, http.StatusOK)
	wantIn(t, b.sendByHand("GET", "?publicAccessBlock", ""), "<BlockPublicPolicy>false<")
}

func TestCORSRulesReadBackAndAreObeyed(t *testing.T) {
	b := newBucket(t)
	rules := []types.CORSRule{
		{AllowedOrigins: []string{"*"}, AllowedMethods: []string{"GET"}},
		{
			ID: new("uploads"), AllowedOrigins: []string{"https://App.example.com"}, AllowedMethods: []string{"PUT", "POST"},
			AllowedHeaders: []string{"Content-Type", "x-amz-*"}, ExposeHeaders: []string{"ETag"}, MaxAgeSeconds: new(int32(0)),
		},
	}
	must(b.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: b.name, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}}))(t)
	same(t, "the rules", must(b.via(1).GetBucketCors(t.Context(), &s3.GetBucketCorsInput{Bucket: b.name}))(t).CORSRules, rules)
	ask := func(origin, method, headers string, want int) {
		t.Helper()
		for _, url := range []string{"http://" + b.address(1) + "/", b.cluster.Gateways[1] + "/v1/files/"} {
			r := must(http.NewRequestWithContext(t.Context(), http.MethodOptions, url+*b.name+"/a", nil))(t)
			r.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {method}, "Access-Control-Request-Headers": {headers}}
			answer := must(http.DefaultClient.Do(r))(t)
			answer.Body.Close()
			equal(t, fmt.Sprint("the answer to ", url, r.Header), answer.StatusCode/100, want/100)
		}
	}
	ask("https://other.example", "GET", "", http.StatusOK)
	ask("https://other.example", "PUT", "", http.StatusForbidden)
	ask("https://app.example.com", "PUT", "content-type, x-amz-date", http.StatusOK)
	ask("https://app.example.com", "PUT", "authorization", http.StatusForbidden)
	ask("https://app.example.com", "DELETE", "", http.StatusForbidden)

	b.setNatively(`{"cors_rules": []}`).Want(t, http.StatusBadRequest)
	b.setNatively(`{"cors_origins": ["https://app.example.com"], "cors_rules": []}`).Want(t, http.StatusOK)
	ask("https://app.example.com", "DELETE", "authorization", http.StatusOK)
	ask("https://other.example", "GET", "", http.StatusForbidden)
}

func TestASettingThatChangesNothingReadsBack(t *testing.T) {
	b := newBucket(t)
	settings := map[string][2]string{
		"versioning":        {"VersioningConfiguration", "<Status>Suspended</Status><MfaDelete>Disabled</MfaDelete>"},
		"accelerate":        {"AccelerateConfiguration", "<Status>Suspended</Status>"},
		"ownershipControls": {"OwnershipControls", "<Rule><ObjectOwnership>ObjectWriter</ObjectOwnership></Rule>"},
	}
	for parameter, s := range settings {
		wantIn(t, b.sendByHand("PUT", "?"+parameter, fmt.Sprintf("<%s>%s</%[1]s>", s[0], s[1])), "200 OK")
	}
	for parameter, s := range settings {
		wantIn(t, b.via(1).sendByHand("GET", "?"+parameter, ""), s[1])
	}
	wantIn(t, b.sendByHand("DELETE", "?ownershipControls", ""), "204")
	wantIn(t, b.sendByHand("GET", "?ownershipControls", ""), "OwnershipControlsNotFoundError")

	b = b.via(0, func(o *s3.Options) { o.Region = "eu-west-1" })
	b.name = new(*b.name + "-european")
	must(b.CreateBucket(t.Context(), &s3.CreateBucketInput{
		Bucket: b.name, ObjectOwnership: types.ObjectOwnershipBucketOwnerPreferred,
		CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-west-1"},
	}))(t)
	equal(t, "the location", must(b.GetBucketLocation(t.Context(), &s3.GetBucketLocationInput{Bucket: b.name}))(t).LocationConstraint, "eu-west-1")
	wantIn(t, b.sendByHand("GET", "?ownershipControls", ""), "BucketOwnerPreferred")
}

func TestNoRequestPassesForHavingEndedPublicAccess(t *testing.T) {
	b := newBucket(t)
	b.put("open/a", nil)
	b.put("closed", nil)
	for prefixes, public := range map[string]bool{`["open/"]`: true, `[]`: false} {
		b.setNatively(`{"public_prefixes": `+prefixes+`}`).Want(t, http.StatusOK)
		for _, request := range [][2]string{{"DELETE", "?policy"}, {"PUT", "?acl"}, {"PUT", "open/a?acl"}} {
			answer := b.sendByHand(request[0], request[1], "", "X-Amz-Acl: private")
			equal(t, fmt.Sprint("whether this is refused: ", request, answer), strings.Contains(answer, "NotImplemented"), public)
		}
		wantIn(t, b.sendByHand("PUT", "closed?acl", "", "X-Amz-Acl: private"), "200 OK")
	}
}
