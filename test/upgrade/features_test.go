package upgrade

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

// guarded is a bucket with the kinds of state that 01c5657 lacks.
const guarded = "guarded"

func (a *archive) fillGuarded() {
	a.administer("PUT", "/v1/buckets/"+guarded, `{"trash_seconds": 86400, "quota_bytes": 1000000000, "public_prefixes": ["site/"], "ingest_key": "logs/app",
		"rules": [{"prefix": "logs/", "ttl_seconds": 86400}]}`)
	for _, key := range []string{"site/page", "private", "deleted"} {
		a.administer("PUT", "/v1/files/"+guarded+"/"+key, key)
	}
	a.administer("DELETE", "/v1/files/"+guarded+"/deleted", "")
	a.administer("POST", "/v1/ingest/"+guarded, `{"message": "ingested"}`)
	a.administer("POST", "/v1/keys", `{"name": "limited", "right": "create", "buckets": ["guarded"], "prefix": "team/"}`)
	a.administer("PUT", testcluster.FilePath("tagged"), "")
	a.must(tag(a.t, a.Cluster, "tagged"))
}

func (a *archive) checkGuarded() {
	anyone := testcluster.Endpoint{URL: a.Gateways[0]}
	a.ask(anyone, "GET", "/v1/files/"+guarded+"/site/page", nil).Want(a.t, http.StatusOK).WantBody(a.t, []byte("site/page"))
	a.ask(anyone, "GET", "/v1/files/"+guarded+"/private", nil).Want(a.t, http.StatusUnauthorized)
	wantOutput(a.t, a.Cluster, 0, "1 restored", "trash", "restore", guarded+"/deleted")
	wantOutput(a.t, a.Cluster, 0, "deleted", "cat", guarded+"/deleted")
	wantOutput(a.t, a.Cluster, 0, "ingested", "cat", guarded+"/logs/app")
	wantOutput(a.t, a.Cluster, 0, "team/", "key", "list")
	wantTag(a.t, a.Cluster, "tagged")
	if settings := a.administer("GET", "/v1/buckets/"+guarded, "").Body; !strings.Contains(string(settings), "1000000000") {
		a.t.Fatalf("the quota is not in %s", settings)
	}
}

// tryWhatIsNew sends the requests that use the newest versions' features. Each may be refused before the finish, but must get its answer.
func (a *archive) tryWhatIsNew() {
	for gateway := range a.Gateways {
		try := func(method, target, body string, headers ...string) {
			a.t.Helper()
			if answer := a.ask(a.Admin(gateway), method, target, []byte(body), append(headers, newIdempotencyKey())...); answer.Status >= 500 {
				a.t.Fatal(answer)
			}
		}
		try("PUT", "/v1/buckets/tried", `{"rules": [{"prefix": "", "ttl_seconds": 86400}, {"prefix": "fixed/", "ttl_seconds": 86400, "ttl_anchor": "created"}]}`)
		for i := range 8 { // Some files for each shard.
			log := fmt.Sprint("/v1/files/tried/", []string{"", "fixed/"}[i%2], i)
			try("POST", log+"?append", "line\n")
			try("POST", log+"?append", "line\n", "Quarry-If-Size: 1")
			try("PUT", log, "line\n", "If-None-Match: *")
			try("POST", log+"?rename=tried/rotated", "", "Quarry-If-Size: 1")
			try("POST", log+"?link=tried/link"+fmt.Sprint(i), "")
		}
		try("POST", "/v1/files/missing/log?append", "line\n")
		try("POST", "/v1/files/tried/missing?rename=tried/rotated", "")
		try("POST", "/v1/ingest/tried/_bulk?pipeline=mask", "{\"index\": {\"_id\": \"1\"}}\n{\"message\": \"bulk\"}\n")
		try("POST", "/v1/ingest/tried", `{"message": "`+strings.Repeat(`\n`, 600_000)+`"}`)
		try("POST", "/v1/appends", strings.Repeat("tried/pieces 1\n\nx", 600)) // Its layout is long, and so is read by a scan.
		try("GET", "/v1/files/tried/pieces", "")
		try("GET", "/v1/files/tried/?grep=line", "")
		try("PUT", "/v1/buckets/indexed", `{"rules": [{"prefix": "", "index": true}]}`)
		try("POST", "/v1/ingest/tried?key=long.log", strings.Repeat("a line that is worth an index\n", 10_000))
		try("POST", "/v1/files/tried/long.log?repack", "")
		try("GET", "/v1/files/tried/?grep=&field=level=error&by=event&since=2020-01-01", "")
		try("GET", "/v1/files/tried/?changes", "")
		try("DELETE", "/v1/files/tried/link0", "")
		try("PUT", "/v1/buckets/tried", `{"ignore_pipelines": true}`)
		try("PUT", "/v1/buckets/retained", `{"rules": [{"prefix": "", "retain_seconds": 86400}]}`)
		try("PUT", "/v1/files/retained/log", "line\n")
		try("DELETE", "/v1/files/retained/log", "")
		try("PATCH", "/v1/files/retained/log?import-offset=0&lost", `{"size": 5}`+"\nline\n")
		try("PUT", "/v1/files/retained/folder/", "")
		try("DELETE", "/v1/files/retained/folder/", "")
		const dates = `"created": "2020-01-01T00:00:00Z", "modified": "2020-01-01T00:00:00Z"`
		try("PUT", "/v1/files/tried/carried?import", `{"size": 1, "lifetime": {"retention_nanoseconds": 1000}, `+dates+"}\nx")
		try("PUT", "/v1/files/tried/guest?import", `{"size": 1, "trash_as": "retained/guest", "trash_as_guest": true, `+dates+"}\nx")
		try("PUT", "/v1/files/tried/link1?import", `{"size": 6, "after": 5, "replace": true, `+dates+"}\nx")
		try("DELETE", "/v1/files/tried/link1", "")
		try("PUT", "/v1/replicas?count=3", "")
		try("POST", "/v1/reclaim", "")
		try("GET", "/v1/reclaim", "")
	}
	a.moveAGrowingLog()
	a.appendBusily()
	a.appendInRows()
	_, _ = a.s3().PutBucketCors(a.t.Context(), &s3.PutBucketCorsInput{
		Bucket: new("tried"), CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{{AllowedMethods: []string{"PUT"}, AllowedOrigins: []string{"https://a.example"}}}},
	})
	_, _ = a.s3().PutPublicAccessBlock(a.t.Context(), &s3.PutPublicAccessBlockInput{
		Bucket: new("tried"), PublicAccessBlockConfiguration: &types.PublicAccessBlockConfiguration{BlockPublicPolicy: new(true), RestrictPublicBuckets: new(true)},
	})
}

// moveAGrowingLog does what "aws s3 mv" does. Whether the delete is refused depends on the version.
func (a *archive) moveAGrowingLog() {
	door, ctx, in, key := a.s3(), a.t.Context(), new("tried"), new("growing")
	a.administer("POST", "/v1/files/tried/growing?append", "line\n")
	head, err := door.HeadObject(ctx, &s3.HeadObjectInput{Bucket: in, Key: key})
	a.must(err)
	a.administer("POST", "/v1/files/tried/growing?append", "line\n")
	object, err := door.GetObject(ctx, &s3.GetObjectInput{Bucket: in, Key: key, IfMatch: head.ETag, Range: new("bytes=0-4")})
	a.must(err)
	a.must(object.Body.Close())
	_, _ = door.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: in, Key: key})
}
