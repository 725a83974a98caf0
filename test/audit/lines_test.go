package audit

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"fernhill.example/quarry/test/testcluster"
)

const anImport = `"size": 1, "created": "2027-01-01T00:00:00Z", "modified": "2027-01-01T00:00:00Z"}` + "\nx"

func TestEachChangeOverHTTPHasItsLines(t *testing.T) {
	s := newSite(t, 2)
	s.Admin(0).Do(t, "PUT", "/v1/buckets/logs", []byte(`{"trash_seconds": 1000}`)).Want(t, 200)
	user, key := s.newKey("admin")
	s.quarry(0, "audit", "--to", "trail")
	for i, c := range []struct {
		request, body, header, line string
		status                      int
	}{
		{"DELETE /v1/files/F", "", "", "delete F", 204},
		{"PUT /v1/files/F", "other", "", "put F", 200},
		{"PUT /v1/files/F", strings.Repeat("long", 1<<20), "", "put F", 200},
		{"PATCH /v1/files/F?offset=6", "100", "", "overwrite F", 200},
		{"POST /v1/files/F?truncate=2", "", "", "truncate F", 200},
		{"POST /v1/files/F?expiry", "", "Quarry-TTL: 100", "expiry F", 200},
		{"POST /v1/files/F?rename=F-new", "", "", "rename F F-new", 200},
		{"POST /v1/files/F?link=F-new", "", "", "link F F-new", 200},
		{"PUT /v1/files/F?import", `{"replace": true, ` + anImport, "", "import F", 200},
		{"POST /v1/imports", `{"name": "F", "replace": true, ` + anImport, "", "import_batch F", 200},
		{"PUT /v1/buckets/logs", `{"rules": [{"prefix": "x/", "ttl_seconds": 9}]}`, "", "create_bucket logs", 200},
		{"POST /v1/keys", `{"name": "n", "right": "read"}`, "", "create_key ", 200},
	} {
		named := strings.NewReplacer("F", fmt.Sprint("logs/", i)).Replace
		user.Do(t, "PUT", named("/v1/files/F"), []byte("wired 900")).Want(t, 200)
		method, target, _ := strings.Cut(c.request, " ")
		user.Do(t, method, named(target), []byte(named(c.body)), slices.DeleteFunc([]string{c.header}, func(h string) bool { return h == "" })...).Want(t, c.status)
		if l := s.wantChange(named(c.line), c.status); l.Key != key.ID || l.KeyName != "alice" || l.Address != "127.0.0.1" {
			t.Errorf("%s has the line %#v", c.request, l)
		}
	}
	user.Do(t, "GET", "/v1/keys", nil).Want(t, 200)
	user.Do(t, "GET", "/v1/buckets/logs", nil).Want(t, 200)
	s.quarry(0, "backup", t.TempDir())
	for _, read := range []string{"list_keys  200", "get_bucket logs 200", "export  200"} {
		s.await("trail", read)
	}
	user.Do(t, "POST", "/v1/repack/pause", nil).Want(t, 200)
	s.awaitRepair("pause ", 200)
	user.Do(t, "POST", "/v1/nodes/store-99?drain", nil).Want(t, 404)
	s.awaitRepair("change_node store-99", 404)
	if l := s.lines("trail"); !slices.ContainsFunc(l, func(l line) bool { return bytes.Contains(l.Detail, []byte(`"ttl_seconds":9}`)) }) {
		t.Errorf("no line tells of the new rule: %v", l)
	}
	if l := s.await("trail", "truncate logs/4 200"); l.Parameter != "truncate=2" {
		t.Errorf("a truncation has the parameter %q", l.Parameter)
	}

	var trash struct{ Files []struct{ ID, Key string } }
	user.Do(t, "GET", "/v1/trash/logs", nil).Want(t, 200).Decode(t, &trash)
	user.Do(t, "POST", "/v1/trash/logs/"+trash.Files[0].ID+"?restore", nil).Want(t, 200)
	s.wantChange("undelete logs/"+trash.Files[0].Key, 200)
	user.Do(t, "DELETE", "/v1/trash/logs/"+trash.Files[1].ID, nil).Want(t, 204)
	s.wantChange("purge logs/"+trash.Files[1].Key, 204)

	user.Do(t, "PUT", "/v1/files/logs/typed", nil, "Content-Type: application/pdf").Want(t, 200)
	user.Do(t, "POST", "/v1/files/logs/typed?mtime", nil, "Quarry-Mtime: 2001-01-01T00:00:00Z", "Quarry-Type-Hint: image/png").Want(t, 200)
	s.wantChange("mtime logs/typed", 200)

	user.Do(t, "PUT", "/v1/files/logs/plain", []byte("new")).Want(t, 200)
	user.Do(t, "POST", "/v1/files/logs/plain?append", []byte("more")).Want(t, 200)
	user.Do(t, "POST", "/v1/ingest/logs?key=plain", []byte("more\n")).Want(t, 200)
	user.Do(t, "GET", "/v1/files/logs/plain", nil).Want(t, 200)
	user.Do(t, "DELETE", "/v1/files/logs/plain", nil, `If-Match: "other"`).Want(t, 412)
	user.Do(t, "DELETE", "/v1/files/logs/plain-missing", nil).Want(t, 404)
	user.Do(t, "DELETE", "/v1/audit", nil).Want(t, 200)
	s.awaitRepair("stop_audit ", 200)
	s.Admin(0).Do(t, "DELETE", "/v1/files/logs/plain", nil).Want(t, 204)
	if text := s.trailText("trail"); bytes.Contains(text, []byte("logs/plain")) {
		t.Errorf("the trail has what it should leave out:\n%s", text)
	}
	if found := s.quarry(0, "grep", "--field", "operation=overwrite", "logs/3", "trail/audit/"); strings.Count(found, "\n") < 2 {
		t.Errorf("a search of the trail finds:\n%s", found)
	}
}

func TestEachChangeOverS3HasItsLines(t *testing.T) {
	s := newSite(t, 2)
	c, ctx, logs := s.s3(s.S3.AccessKey, s.S3.SecretKey), t.Context(), new("logs")
	put := func(key string) {
		must(c.PutObject(ctx, &s3.PutObjectInput{Bucket: logs, Key: &key, Body: strings.NewReader("wired 900")}))(t)
	}
	upload := func(key string) {
		id := must(c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: logs, Key: &key}))(t).UploadId
		part := must(c.UploadPart(ctx, &s3.UploadPartInput{Bucket: logs, Key: &key, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("part")}))(t)
		parts := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{ETag: part.ETag, PartNumber: new(int32(1))}}}
		must(c.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: logs, Key: &key, UploadId: id, MultipartUpload: parts}))(t)
	}
	s.quarry(0, "audit", "--to", "trail")
	for key := range strings.FieldsSeq("plain a b c d e f g h") {
		put(key)
	}
	upload("plain-upload")
	must(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: logs, Key: new("plain-copy"), CopySource: new("logs/plain")}))(t)

	put("a")
	s.wantChange("put logs/a", 200)
	upload("b")
	s.wantChange("complete_upload logs/b", 200)
	must(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: logs, Key: new("c"), CopySource: new("logs/plain")}))(t)
	s.wantChange("copy logs/c", 200)
	must(c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: logs, Key: new("d"), CopySource: new("logs/d"), MetadataDirective: "REPLACE"}))(t)
	s.wantChange("copy logs/d", 200)
	must(c.RenameObject(ctx, &s3.RenameObjectInput{Bucket: logs, Key: new("a"), RenameSource: new("e")}))(t)
	s.wantChange("rename logs/e logs/a", 200)
	must(c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: logs, Key: new("f")}))(t)
	s.wantChange("delete logs/f", 204)
	objects := []types.ObjectIdentifier{{Key: new("g")}, {Key: new("h")}, {Key: new("plain-missing")}}
	must(c.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: logs, Delete: &types.Delete{Objects: objects}}))(t)
	s.wantChange("delete_many logs/g", 200)
	s.wantChange("delete_many logs/h", 200)

	rule := types.LifecycleRule{Status: "Enabled", Filter: &types.LifecycleRuleFilter{Prefix: new("x/")}, Expiration: &types.LifecycleExpiration{Days: new(int32(9))}}
	lifecycle := &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}}
	must(c.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{Bucket: logs, LifecycleConfiguration: lifecycle}))(t)
	s.wantChange("put_lifecycle logs", 200)
	must(c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("brief")}))(t)
	must(c.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: new("brief")}))(t)
	s.wantChange("delete_bucket brief", 204)
	if text := s.trailText("trail"); bytes.Contains(text, []byte("logs/plain")) {
		t.Errorf("the trail has what it should leave out:\n%s", text)
	}

	if _, err := s.s3(s.S3.AccessKey, "wrong").DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: logs, Key: new("a")}); err == nil {
		t.Fatal("a wrong secret was taken")
	}
	if l := s.await("trail", "authenticate logs/a 403"); l.Key != "" {
		t.Errorf("a request without the secret is laid at the door of %q", l.Key)
	}
}

func TestRefusalsAreRecordedAndSummedUp(t *testing.T) {
	s := newSite(t, 2)
	reader, key := s.newKey("read")
	appender, _ := s.newKey("append")
	s.quarry(0, "audit", "--to", "trail")
	reader.Do(t, "POST", "/v1/files/logs/one?append", []byte("x")).Want(t, 403)
	if l := s.await("trail", "append logs/one 403"); l.Key != key.ID || l.Code != "forbidden" || l.Count != 1 {
		t.Errorf("a refusal has the line %#v", l)
	}
	appender.Do(t, "POST", "/v1/appends", []byte("logs/two 1\nQuarry-TTL: 9\n\nx")).Want(t, 200)
	s.await("trail", "batch logs/two 403")

	const flood = 3000
	testcluster.Concurrently(t, 8, flood, func(i int) error {
		_, err := reader.Try(t.Context(), "DELETE", fmt.Sprint("/v1/files/logs/flood-", i), nil)
		return err
	})
	testcluster.Eventually(t, 2*testcluster.Timeout, func() error {
		lines, refusals := 0, 0
		for _, l := range s.lines("trail") {
			if l.Operation == "delete" {
				lines, refusals = lines+1, refusals+l.Count
			}
		}
		if refusals != flood || lines > flood/10 {
			return fmt.Errorf("%d lines tell of %d refusals", lines, refusals)
		}
		return nil
	})
}

func TestNoLineHasASecretAndNoneIsForged(t *testing.T) {
	s := newSite(t, 1)
	writer, _ := s.newKey("write")
	planted := []byte(`{"time":"2027-01-01T00:00:00Z","operation":"delete","name":"planted","status":204}` + "\n")
	const plantedFile = "trail/audit/9999-01-01/00-planted-0123456789abcdef.log" // A file with another kind of name keeps the trail from starting.
	writer.Do(t, "PUT", "/v1/files/"+plantedFile, planted).Want(t, 200)
	s.Admin(0).Do(t, "PUT", "/v1/buckets/trail", []byte(`{"quota_bytes": 1}`)).Want(t, 200)
	s.quarry(3, "audit", "--to", "missing")
	s.quarry(0, "audit", "--to", "trail")
	s.await("trail", "start_audit  200")

	odd := "logs/a\"}\n" + string(planted)
	writer.Do(t, "PUT", "/v1/files/"+testcluster.Escape(odd), []byte("x")).Want(t, 200)
	var shared struct{ Path string }
	writer.Do(t, "POST", "/v1/shares/logs/a", nil).Want(t, 200).Decode(t, &shared)
	testcluster.Endpoint{URL: writer.URL}.Do(t, "DELETE", shared.Path, nil).Want(t, 403)
	testcluster.Endpoint{URL: writer.URL}.Do(t, "GET", "/v1/files"+shared.Path, nil).Want(t, 401)
	testcluster.Endpoint{URL: *s.s3("", "").Options().BaseEndpoint}.Do(t, "GET", shared.Path, nil).Want(t, 403)
	lender, _, _ := strings.Cut(shared.Path[1:], ".")
	s.await("trail", "authenticate "+lender+".…/logs/a 401")
	s.await("trail", "authenticate "+lender+".…/logs/a 403")
	writer.Do(t, "DELETE", "/v1/files/"+testcluster.Escape(odd), nil).Want(t, 204)
	s.wantChange("delete "+odd, 204)

	_, key := s.newKey("read")
	writer.Do(t, "DELETE", "/v1/keys/"+s.Token, nil).Want(t, 403)
	s.Admin(0).Do(t, "DELETE", "/v1/keys/"+key.Token, nil).Want(t, 404)
	s.await("trail", "revoke_key "+key.ID+" 404")
	s.await("trail", "revoke_key  403")
	for _, secret := range []string{key.Secret, writer.Token, s.Token, s.AdminToken, strings.Split(shared.Path, "/")[3]} {
		if text := s.trailText("trail"); bytes.Contains(text, []byte(secret)) {
			t.Errorf("the trail has the secret %q:\n%s", secret, text)
		}
	}

	own := s.trailFiles("trail")[0]
	writer.Do(t, "PUT", "/v1/files/logs/f", planted).Want(t, 200)
	for _, request := range []string{
		"POST /v1/files/OWN?append", "PUT /v1/files/OWN", "PATCH /v1/files/OWN?offset=0", "POST /v1/files/OWN?truncate=0", "PUT /v1/files/trail/audit/new",
		"POST /v1/files/OWN?link=logs/out", "POST /v1/files/OWN?rename=logs/out", "POST /v1/files/logs/f?rename=OWN", "POST /v1/files/logs/f?link=trail/audit/new",
	} {
		method, target, _ := strings.Cut(strings.ReplaceAll(request, "OWN", own), " ")
		writer.Do(t, method, target, planted).WantError(t, 403, "forbidden")
		s.Admin(0).Do(t, method, target, planted).WantError(t, 403, "forbidden")
	}
	writer.Do(t, "POST", "/v1/ingest/trail?key=audit/new", planted).Want(t, 400)
	writer.Do(t, "DELETE", "/v1/files/"+own, nil).Want(t, 403)
	s.await("trail", "delete "+own+" 403")
	s.await("trail", "ingest trail 403")

	if report := s.quarry(8, "audit", "--verify", "trail"); !strings.Contains(report, plantedFile) || strings.Contains(report, own) {
		t.Errorf("the check says:\n%s", report)
	}
	s.Admin(0).Do(t, "DELETE", "/v1/files/"+plantedFile, nil).Want(t, 204)
	s.wantChange("delete "+plantedFile, 204)
	s.quarry(0, "audit", "--verify", "trail")

	s.Admin(0).Do(t, "PUT", "/v1/buckets/trail", []byte(`{"quota_bytes": 0}`)).Want(t, 200)
	s.quarry(0, "audit", "--to", "logs")
	s.await("logs", "start_audit  200")
	s.awaitRepair("start_audit ", 200)
	text := s.Admin(0).Do(t, "GET", "/v1/files/"+own, nil).Body
	all := [][]byte{bytes.Replace(text, []byte(`"time":"2`), []byte(`"time":"1`), 1), slices.Concat(text, text), text[:len(text)-1]}
	if _, rest, _ := bytes.Cut(text, []byte("\n")); len(rest) > 0 {
		all = append(all, rest)
	}
	for _, spoilt := range all {
		testcluster.Eventually(t, testcluster.Timeout, func() error { // The shards take a moment to learn that the bucket has room.
			if answer := writer.Do(t, "PUT", "/v1/files/"+own, spoilt); answer.Status != 200 {
				return fmt.Errorf("spoiling a file: %v", answer)
			}
			return nil
		})
		s.quarry(8, "audit", "--verify", "trail")
	}
}

func TestRefusalsForARetentionAreRecordedAndARetainedTrailGrows(t *testing.T) {
	s := newSite(t, 1)
	s.quarry(0, "bucket", "rule", "logs/", "--retain", "1h", "--yes")
	s.quarry(0, "bucket", "rule", "trail/", "--retain", "1h", "--yes")
	s.quarry(0, "audit", "--to", "trail")
	s.Gateway(0).Do(t, "POST", "/v1/files/logs/a?append", []byte("wired 900")).Want(t, 200)
	s.Gateway(0).Do(t, "PATCH", "/v1/files/logs/a?offset=6", []byte("100")).WantError(t, 403, "retained")
	deletion := &s3.DeleteObjectsInput{Bucket: new("logs"), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("a")}}}}
	must(s.s3(s.S3.AccessKey, s.S3.SecretKey).DeleteObjects(t.Context(), deletion))(t)
	s.await("trail", "start_audit  200")
	own := s.trailFiles("trail")[0]
	s.Admin(0).Do(t, "DELETE", "/v1/files/"+own, nil).WantError(t, 403, "retained")
	for _, refusal := range []string{"overwrite logs/a 403", "delete_many logs/a 403", "delete " + own + " 403"} {
		if l := s.await("trail", refusal); l.Code != "retained" || l.Count != 1 {
			t.Errorf("%s has the line %#v", refusal, l)
		}
	}
	if slices.ContainsFunc(s.lines("trail"), func(l line) bool { return l.Status == begun && l.Operation != "start_audit" }) {
		t.Errorf("a refusal has a line that is not summed up: %v", s.lines("trail"))
	}
}
