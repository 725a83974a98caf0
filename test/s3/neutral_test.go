package s3

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func TestASettingIsRefusedOnlyIfItAsksForSomething(t *testing.T) {
	b := newBucket(t)
	for name, values := range map[string]struct{ neutral, asking string }{
		"Tagging-Directive": {"COPY", "MERGE"}, "Acl": {"bucket-owner-read", "public-read"}, "Grant-Read": {"", "id=other"},
		"Object-Lock-Legal-Hold": {"OFF", "ON"}, "Object-Lock-Mode": {"", "COMPLIANCE"}, "Bucket-Object-Lock-Enabled": {"False", "true"},
		"Server-Side-Encryption": {"", "AES256"}, "Server-Side-Encryption-Bucket-Key-Enabled": {"false", "true"},
		"Website-Redirect-Location": {"", "/b"}, "Expected-Bucket-Owner": {"quarry", "111122223333"},
		"Request-Payer": {"requester", "other"}, "Metadata-Directive": {"REPLACE", "COPY"}, "Security-Token": {"", "token"},
	} {
		wantIn(t, b.sendByHand("PUT", "a", name, "X-Amz-"+name+": "+values.neutral), "200 OK")
		wantIn(t, b.sendByHand("PUT", "a", "refused", "X-Amz-"+name+": "+values.asking), "<Header>x-amz-"+strings.ToLower(name)+"<")
		equal(t, "a read", b.sendByHand("GET", "a", "", "X-Amz-"+name+": "+values.neutral), "200 OK"+name)
	}
	wantIn(t, b.sendByHand("GET", "a", "", "X-Ms-Original-Url: a", "X-Goog-User-Project: a"), "200 OK")
	wantIn(t, b.sendByHand("GET", "?list-type=2&marker=&x-user=me", "", "X-Amz-Optional-Object-Attributes: RestoreStatus", `If-None-Match: "a"`), "<Key>a<")
}

func TestAWriteWithAHeaderOfAnotherStoreIsRefused(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	for _, header := range []string{
		"Quarry-If-Size: 3", "X-Goog-Copy-Source: b", "X-Goog-If-Generation-Match: 0", "X-Ms-Blob-Type: AppendBlob",
		"X-Oss-Forbid-Overwrite: true", "X-Http-Method-Override: PATCH", "Upload-Offset: 3", "X-Copy-From: b",
	} {
		wantIn(t, b.sendByHand("PUT", "a", "two", header), "NotImplemented")
		wantIn(t, b.sendByHand("DELETE", "a", "", header), "NotImplemented")
	}
	const ofOne = "Content-Digest: md5=:+XxdKZQb+xsv2rCHSQargg==:"
	wantIn(t, b.sendByHand("PUT", "a", "two", ofOne), "BadDigest")
	b.want("a", []byte("one"))
	for range 2 {
		wantIn(t, b.sendByHand("PUT", "a", "one", ofOne, "X-Amz-Write-Offset-Bytes: 3", "Idempotency-Key: k"), "200 OK")
	}
	b.want("a", []byte("oneone"))
}

func TestEachObjectIsItsOnlyVersion(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	b.wantRead(&s3.GetObjectInput{Key: new("a"), VersionId: new("null")}, []byte("one"))
	wantIn(t, b.sendByHand("DELETE", "a?versionId=3", ""), "NotImplemented")
	wantIn(t, b.sendByHand("POST", "?delete", "<Delete><Object><Key>a</Key><VersionId>3</VersionId></Object></Delete>"), "NotImplemented")
	wantIn(t, b.sendByHand("PUT", "b", "", "X-Amz-Copy-Source: "+*b.name+"/a?versionId=null"), "200 OK")
	var all []types.ObjectIdentifier
	for pages := s3.NewListObjectVersionsPaginator(b, &s3.ListObjectVersionsInput{Bucket: b.name, MaxKeys: new(int32(1))}); pages.HasMorePages(); {
		for _, version := range must(pages.NextPage(t.Context()))(t).Versions {
			all = append(all, types.ObjectIdentifier{Key: version.Key, VersionId: version.VersionId})
		}
	}
	equal(t, "the number of versions", len(all), 2)
	must(b.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: b.name, Delete: &types.Delete{Objects: all}}))(t)
	b.refused("NotFound")(b.head("a"))
	b.refused("NotFound")(b.head("b"))
}

func TestAFeatureThatQuarryLacksIsOffAndCannotBeTurnedOn(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	acl := must(b.GetObjectAcl(t.Context(), &s3.GetObjectAclInput{Bucket: b.name, Key: new("a")}))(t)
	equal(t, "the grantee's type", acl.Grants[0].Grantee.Type, types.TypeCanonicalUser)
	back := &s3.PutObjectAclInput{Bucket: b.name, Key: new("a"), AccessControlPolicy: &types.AccessControlPolicy{Owner: acl.Owner, Grants: acl.Grants}}
	must(b.PutObjectAcl(t.Context(), back))(t)
	acl.Grants[0].Grantee.ID = new("other")
	b.refused("NotImplemented")(b.PutObjectAcl(t.Context(), back))
	for _, c := range []struct{ method, target, body, want string }{
		{"PUT", "a?tagging", "<Tagging><TagSet/></Tagging>", "200 OK"},
		{"PUT", "?tagging", "<Tagging><TagSet><Tag><Key>a</Key></Tag></TagSet></Tagging>", "NotImplemented"},
		{"DELETE", "a?tagging", "", "204 No Content"},
		{"DELETE", "missing?tagging", "", "NoSuchKey"},
		{"PUT", "a?legal-hold", "<LegalHold><Status>OFF</Status></LegalHold>", "200 OK"},
		{"PUT", "a?legal-hold", "<LegalHold><Status>ON</Status></LegalHold>", "NotImplemented"},
		{"PUT", "?versioning", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>", "200 OK"},
		{"PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", "NotImplemented"},
		{"PUT", "?logging", "<BucketLoggingStatus><LoggingEnabled/></BucketLoggingStatus>", "NotImplemented"},
		{"PUT", "?requestPayment", "<RequestPaymentConfiguration><Payer>BucketOwner</Payer></RequestPaymentConfiguration>", "200 OK"},
		{"PUT", "?requestPayment", "<RequestPaymentConfiguration><Payer>Requester</Payer></RequestPaymentConfiguration>", "NotImplemented"},
		{"PUT", "?ownershipControls", "<OwnershipControls><Rule><ObjectOwnership>BucketOwnerEnforced</ObjectOwnership></Rule></OwnershipControls>", "200 OK"},
		{"PUT", "?publicAccessBlock", "<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>", "200 OK"},
		{"PUT", "?cors", "<CORSConfiguration/>", "200 OK"},
		{"PUT", "?cors", "<CORSConfiguration><CORSRule/></CORSConfiguration>", "MalformedXML"},
		{"GET", "?policy", "", "NoSuchBucketPolicy"},
		{"PUT", "?policy", "{}", "NotImplemented"},
		{"GET", "?object-lock", "", "ObjectLockConfigurationNotFoundError"},
		{"DELETE", "?cors", "", "204 No Content"},
		{"DELETE", "a?acl", "", "NotImplemented"},
	} {
		wantIn(t, b.sendByHand(c.method, c.target, c.body), c.want)
		b.want("a", []byte("one"))
	}
}

func TestOnlyAReadIgnoresAnUnknownParameter(t *testing.T) {
	b := newBucket(t)
	b.put("a", []byte("one"))
	for target, want := range map[string]string{
		"?list-type=2&metadata=true": "<Key>a<", "?versions&metadata=true": "<Key>a<", "?lifecycle&withUpdatedAt=true": "NoSuchLifecycleConfiguration",
		"a?v=1&v=2": "200 OKone", "a?torrent": "NotImplemented", "a?versionId=3": "NotImplemented", "?inventory": "NotImplemented", "?events=s3": "NotImplemented",
	} {
		wantIn(t, b.sendByHand("GET", target, ""), want)
	}
	wantIn(t, b.sendByHand("GET", "a", "", "X-Amz-Tagging-Directive: ACCESS"), "200 OKone")
	wantIn(t, b.sendByHand("PUT", "a?append", "two"), "NotImplemented")
	b.want("a", []byte("one"))
}
