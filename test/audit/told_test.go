package audit

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

// What the lines say. The subtests share a cluster, as starting one costs more than they do.
func TestTheTrailTellsWhatHappened(t *testing.T) {
	s := newSite(t, 1)
	t.Run("it takes over no folder", func(t *testing.T) { site{s.Cluster, t}.keepsUsersFolder() })
	s.quarry(0, "audit", "--to", "trail")
	t.Run("decoys hide no delete", func(t *testing.T) { site{s.Cluster, t}.deletesAmongDecoys() })
	t.Run("mangled URLs leave no secret", func(t *testing.T) { site{s.Cluster, t}.sendsMangledURLs() })
	t.Run("settings", func(t *testing.T) { site{s.Cluster, t}.changesSettings() })
	t.Run("refusals have all names", func(t *testing.T) { site{s.Cluster, t}.isRefusedWithTwoNames() })
}

func (s site) keepsUsersFolder() {
	t, admin := s.t, s.Admin(0)
	ship := func() {
		admin.Do(t, "POST", "/v1/ingest/logs", []byte(`{"service": "audit", "message": "shipped"}`+"\n"), "Content-Type: application/x-ndjson").Want(t, 200)
	}
	admin.Do(t, "PUT", "/v1/buckets/logs", []byte(`{"ingest_key": "{service}/all.log"}`)).Want(t, 200)
	ship()
	if answer := admin.Do(t, "PUT", "/v1/audit", []byte(`{"bucket": "logs"}`)); answer.Status/100 != 4 || !bytes.Contains(answer.Body, []byte("audit/all.log")) {
		t.Fatalf("beside a user's file: %v", answer)
	}
	admin.Do(t, "DELETE", "/v1/files/logs/audit/all.log", nil).Want(t, 204)
	s.quarry(0, "audit", "--to", "logs")
	ship()
	admin.Do(t, "GET", "/v1/files/"+testcluster.Escape("logs/%61udit/all.log"), nil).Want(t, 200)
}

func (s site) deletesAmongDecoys() {
	s.Gateway(0).Do(s.t, "PUT", "/v1/files/logs/evidence", []byte("line")).Want(s.t, 200)
	decoys := slices.Repeat([]types.ObjectIdentifier{{Key: new("evidence"), ETag: new(`"wrong"`)}}, 100)
	objects := append([]types.ObjectIdentifier{{Key: new("evidence")}}, decoys...)
	must(s.s3(s.S3.AccessKey, s.S3.SecretKey).DeleteObjects(s.t.Context(), &s3.DeleteObjectsInput{Bucket: new("logs"), Delete: &types.Delete{Objects: objects}}))(s.t)
	s.wantChange("delete_many logs/evidence", 200)
}

func (s site) sendsMangledURLs() {
	t, c := s.t, s.s3(s.S3.AccessKey, s.S3.SecretKey)
	_, key := s.newKey("read")
	presigned := must(url.Parse(must(s3.NewPresignClient(c).PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: new("logs"), Key: new("private")}))(t).URL))(t)
	const oldSignature = "vjbyPxybdZaNmGa%2ByT272YEAiv4"
	mangled := []string{presigned.RawQuery, url.QueryEscape(presigned.RawQuery), "Signature=" + oldSignature + "%3D", "token=" + s.AdminToken, "token%3D" + s.Token, key.Secret}
	for i, rest := range mangled {
		name := fmt.Sprint("logs/mangled-", i, "?", rest)
		testcluster.Endpoint{URL: s.Gateways[0]}.Do(t, "GET", "/v1/files/"+testcluster.Escape(name), nil, "X-Forwarded-For: "+s.AdminToken).Want(t, 401)
		s.Gateway(0).Do(t, "PUT", "/v1/files/"+testcluster.Escape(name), nil).Want(t, 200)
		s.Gateway(0).Do(t, "DELETE", "/v1/files/"+testcluster.Escape(name), nil).Want(t, 204)
	}
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if lines := slices.DeleteFunc(s.lines("trail"), func(l line) bool { return !strings.HasPrefix(l.Name, "logs/mangled-") }); len(lines) != 3*len(mangled) {
			return fmt.Errorf("the trail has only %v", lines)
		}
		return nil
	})
	for _, secret := range []string{presigned.Query().Get("X-Amz-Signature"), oldSignature, s.AdminToken, s.Token, key.Secret} {
		if text := s.trailText("trail"); bytes.Contains(text, []byte(secret)) {
			t.Errorf("the trail has the secret %q:\n%s", secret, text)
		}
	}
}

func (s site) awaitDetail(text string) {
	s.t.Helper()
	testcluster.Eventually(s.t, testcluster.Timeout, func() error {
		if !slices.ContainsFunc(s.lines("trail"), func(l line) bool { return bytes.Contains(l.Detail, []byte(text)) }) {
			return fmt.Errorf("no line has the detail %s", text)
		}
		return nil
	})
}

func (s site) changesSettings() {
	t, c, logs := s.t, s.s3(s.S3.AccessKey, s.S3.SecretKey), new("logs")
	for _, on := range []bool{true, false} {
		block := &types.PublicAccessBlockConfiguration{BlockPublicPolicy: &on}
		must(c.PutPublicAccessBlock(t.Context(), &s3.PutPublicAccessBlockInput{Bucket: logs, PublicAccessBlockConfiguration: block}))(t)
		s.awaitDetail(fmt.Sprintf(`"block_public_policy":%t`, on))
	}
	rules := []types.CORSRule{{AllowedMethods: []string{"GET"}, AllowedOrigins: []string{"https://viewer.example"}}}
	must(c.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: logs, CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}}))(t)
	s.awaitDetail("https://viewer.example")

	s.Gateway(0).Do(t, "PUT", "/v1/files/logs/lasting", nil, "Quarry-TTL: 1000").Want(t, 200)
	s.Gateway(0).Do(t, "POST", "/v1/files/logs/lasting?expiry", nil, "Quarry-TTL: 2000", "Quarry-TTL-Anchor: same").Want(t, 200)
	s.awaitDetail(`"ttl_anchor":"same"`)

	var many []string
	for i := range 100 {
		many = append(many, fmt.Sprintf(`{"prefix": "%0200d/", "ttl_seconds": 86400}`, i))
	}
	s.Admin(0).Do(t, "PUT", "/v1/buckets/many", []byte(`{"rules": [`+strings.Join(many, ",")+`]}`)).Want(t, 200)
	s.quarry(0, "bucket", "rule", "many/the-last/", "--ttl", "1h")
	s.awaitDetail("the-last/")
}

func (s site) isRefusedWithTwoNames() {
	t := s.t
	appender, key := s.newKey("append")
	appender.Do(t, "POST", "/v1/files/logs/from?rename=logs/to", nil).Want(t, 403)
	s.await("trail", "rename logs/from logs/to 403")
	appender.Do(t, "GET", "/v1/files/logs/?grep=x&prefix=payments/", nil).Want(t, 403)
	s.await("trail", "search logs/payments/ 403")
	if _, err := s.s3(key.ID, key.Secret).CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: new("logs"), Key: new("copy"), CopySource: new("logs/original")}); err == nil {
		t.Fatal("an append key has copied")
	}
	if l := s.await("trail", "copy logs/copy 403"); l.Source != "logs/original" {
		t.Errorf("a refused copy has the line %#v", l)
	}
	appender.Do(t, "OPTIONS", "/v1/files/trail/page", nil, "Origin: https://other.example", "Access-Control-Request-Method: GET").Want(t, 403)
	s.await("trail", "preflight trail/page 403")
}
