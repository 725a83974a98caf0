package s3api

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// An attempt is a request, and the rights that it takes. It meets one/file and two/file,
// an upload to one/file that has a part, a rule of one, and the empty bucket "bare".
type attempt struct{ route, request, header, body, needs string }

const (
	aRule       = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Prefix>%s</Prefix><Expiration><Days>9</Days></Expiration></Rule></LifecycleConfiguration>"
	aCompletion = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>f97c5d29941bfb1b2fdab0874906ab82</ETag></Part></CompleteMultipartUpload>"
)

var attempts = append(settingAttempts(), []attempt{
	{"list_buckets", "GET /", "", "", ""},
	{"put_lifecycle", "PUT /one?lifecycle", "", fmt.Sprintf(aRule, "other"), "admin:one"},
	{"get_lifecycle", "GET /one?lifecycle", "", "", "admin:one"},
	{"delete_lifecycle", "DELETE /one?lifecycle", "", "", "admin:one"},
	{"put_cors", "PUT /one?cors", "", "<CORSConfiguration/>", "admin:one"},
	{"get_cors", "GET /one?cors", "", "", "any:one"},
	{"delete_cors", "DELETE /one?cors", "", "", "admin:one"},
	{"put_setting", "PUT /one?publicAccessBlock", "", "<PublicAccessBlockConfiguration/>", "admin:one"},
	{"put_setting", "PUT /one?ownershipControls", "", "<OwnershipControls><Rule><ObjectOwnership>ObjectWriter</ObjectOwnership></Rule></OwnershipControls>", "admin:one"},
	{"create_bucket", "PUT /new", "", "", "admin:new"},
	{"delete_bucket", "DELETE /bare", "", "", "admin:bare"},
	{"head_bucket", "HEAD /one", "", "", "any:one"},
	{"list", "GET /one?versions", "", "", "read:one"},
	{"list_uploads", "GET /one?uploads", "", "", "read:one"},
	{"list", "GET /one?list-type=2", "", "", "read:one"},
	{"list", "GET /one/", "", "", "read:one"},
	{"delete_many", "POST /one?delete", "", "<Delete><Object><Key>file</Key></Object><Object><Key>../two/file</Key></Object></Delete>", "write:one"},
	{"get_tags", "GET /one/file?tagging", "", "", "read:one"},
	{"put_tags", "PUT /one/file?tagging", "", "<Tagging><TagSet><Tag><Key>a</Key></Tag></TagSet></Tagging>", "write:one"},
	{"delete_tags", "DELETE /one/file?tagging", "", "", "write:one"},
	{"get_attributes", "GET /one/file?attributes", "X-Amz-Object-Attributes: ETag", "", "read:one"},
	{"begin_upload", "POST /one/file?uploads", "", "", "create:one"},
	{"put_part", "PUT /one/file?uploadId=ID&partNumber=1", "", "other", "write:one"},
	{"copy_part", "PUT /one/file?uploadId=ID&partNumber=1", "X-Amz-Copy-Source: one/file", "", "write:one"},
	{"copy_part", "PUT /one/file?uploadId=ID&partNumber=1", "X-Amz-Copy-Source: two/file", "", "write:one read:two"},
	{"complete_upload", "POST /one/file?uploadId=ID", "", aCompletion, "write:one"},
	{"abort_upload", "DELETE /one/file?uploadId=ID", "", "", "write:one"},
	{"list_parts", "GET /one/file?uploadId=ID", "", "", "read:one"},
	{"rename", "PUT /one/new?renameObject", "X-Amz-Rename-Source: file", "", "write:one"},
	{"rename", "PUT /one/file?renameObject", "X-Amz-Rename-Source: /two/file", "", "write:one write:two"},
	{"rename", "PUT /two/new?renameObject", "X-Amz-Rename-Source: %2Fone%2Ffile", "", "write:one write:two"},
	{"copy", "PUT /one/new", "X-Amz-Copy-Source: one/file", "", "write:one"},
	{"copy", "PUT /one/file", "X-Amz-Copy-Source: /two/file", "", "write:one read:two"},
	{"copy", "PUT /two/new", "X-Amz-Copy-Source: one%2Ffile", "", "write:two read:one"},
	{"copy", "PUT /one/new?x-amz-copy-source=two/file", "", "", "write:one read:two"},
	{"append", "PUT /one/file", "X-Amz-Write-Offset-Bytes: 3", "more", "append:one"},
	{"append", "PUT /one/new", "X-Amz-Write-Offset-Bytes: 0", "more", "append:one"},
	{"append", "PUT /one/new?x-amz-storage-class=STANDARD_IA", "X-Amz-Write-Offset-Bytes: 0", "more", "write:one"},
	{"append", "PUT /one/new?x-amz-meta-a=b", "X-Amz-Write-Offset-Bytes: 0", "more", "write:one"},
	{"put", "PUT /one/file", "", "other", "write:one"},
	{"put", "PUT /one/new", "", "other", "create:one"},
	{"put", "PUT /one/../two/file", "", "other", "create:one"},
	{"get", "GET /one/file", "", "", "read:one"},
	{"head", "HEAD /one/file", "", "", "read:one"},
	{"delete", "DELETE /one/file", "", "", "write:one"},
}...)

func settingAttempts() (all []attempt) {
	for a, parameters := range map[attempt]string{
		{route: "get_setting", request: "GET /one/file?", needs: "read:one"}:   "acl legal-hold retention",
		{route: "put_setting", request: "PUT /one/file?", needs: "write:one"}:  "acl legal-hold",
		{route: "put_setting", request: "PUT /one?", needs: "admin:one"}:       "acl versioning accelerate logging notification tagging requestPayment",
		{route: "delete_setting", request: "DELETE /one?", needs: "admin:one"}: "tagging policy website encryption replication publicAccessBlock ownershipControls",
		{route: "get_setting", request: "GET /one?", needs: "any:one"}: "acl location versioning accelerate logging notification requestPayment tagging " +
			"policy policyStatus website encryption replication publicAccessBlock ownershipControls object-lock",
	} {
		for parameter := range strings.FieldsSeq(parameters) {
			all = append(all, attempt{route: a.route, request: a.request + parameter, needs: a.needs})
		}
	}
	return all
}

// saysUnset reports whether an answer is the 404 by which S3 says that a setting was never made.
func saysUnset(body string) bool {
	says := func(code string) bool { return strings.Contains(body, "<Code>"+code+"<") }
	return slices.ContainsFunc([]string{"NoSuchCORSConfiguration", "NoSuchPublicAccessBlockConfiguration", "OwnershipControlsNotFoundError"}, says) ||
		slices.ContainsFunc(absentSettings, func(s absentSetting) bool { return says(s.missing) })
}

func TestEveryRouteHasAnAttempt(t *testing.T) {
	for _, r := range routes {
		if !slices.ContainsFunc(attempts, func(a attempt) bool {
			return a.route == r.name && strings.HasPrefix(a.request, r.method) && strings.Contains(a.request, r.parameter) && strings.Contains(strings.ToLower(a.header), r.header)
		}) {
			t.Errorf("no attempt says which keys may do %q", r.name)
		}
	}
}

// suspect is a key, with what it ought to be able to do.
type suspect struct {
	aws.Credentials
	right   string
	buckets []string
	prefix  string
}

func (s suspect) may(a attempt) bool {
	includes := map[string]string{"read": "any read", "append": "any append", "create": "any create", "write": "any read append create write", "admin": "any read append create write admin"}
	return !slices.ContainsFunc(strings.Fields(a.needs), func(need string) bool {
		right, bucket, _ := strings.Cut(need, ":")
		if s.prefix != "" && s.prefix != inside && right != "any" {
			return true
		}
		return !strings.Contains(includes[s.right], right) || s.buckets != nil && !slices.Contains(s.buckets, bucket)
	})
}

type site struct {
	t       *testing.T
	cluster *testcluster.Cluster
	upload  string
	// moves, if set, rewrites each request.
	moves *strings.Replacer
}

func (s *site) newKey(right string, buckets ...string) suspect {
	return s.newKeyUnder("", right, buckets...)
}

func (s *site) newKeyUnder(prefix, right string, buckets ...string) suspect {
	var key client.NewKey
	request := fmt.Sprintf(`{"name": "suspect", "prefix": %q, "right": %q, "buckets": %s}`, prefix, right, strings.ReplaceAll(fmt.Sprintf("%q", buckets), " ", ","))
	s.cluster.Admin(0).Do(s.t, "POST", "/v1/keys", []byte(request)).Want(s.t, http.StatusOK).Decode(s.t, &key)
	return suspect{aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}, right, buckets, prefix}
}

func (s *site) try(key aws.Credentials, a attempt) (status int, body string) {
	s.t.Helper()
	if s.moves != nil {
		a.request, a.header, a.body = strings.TrimSuffix(s.moves.Replace(a.request+"\n"), "\n"), s.moves.Replace(a.header), s.moves.Replace(a.body)
	}
	method, target, _ := strings.Cut(strings.Replace(a.request, "=ID", "="+s.upload, 1), " ")
	r, err := http.NewRequest(method, s.cluster.S3.Endpoint+target, strings.NewReader(a.body))
	s.check(err)
	if name, value, ok := strings.Cut(a.header, ": "); ok {
		r.Header.Set(name, value)
	}
	if r.Header.Set("X-Amz-Content-Sha256", unsignedPayload); key.AccessKeyID != "" {
		s.check(v4.NewSigner().SignHTTP(s.t.Context(), key, r, unsignedPayload, "s3", "any", time.Now()))
	}
	response, err := http.DefaultClient.Do(r)
	s.check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.check(err)
	return response.StatusCode, string(text)
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) admin(request, body string) string {
	_, answer := s.try(aws.Credentials{AccessKeyID: s.cluster.S3.AccessKey, SecretAccessKey: s.cluster.S3.SecretKey}, attempt{request: request, body: body})
	return answer
}

func (s *site) restore() {
	for _, request := range []string{"DELETE /new", "PUT /bare", "PUT /one", "PUT /two", "DELETE /one/new", "DELETE /one/../two/file", "DELETE /two/new", "DELETE /one/file?uploadId=ID"} {
		s.admin(request, "")
	}
	s.admin("PUT /one/file", "one")
	s.admin("PUT /two/file", "two")
	s.admin("PUT /one?lifecycle", fmt.Sprintf(aRule, "ruled"))
	var begun struct{ UploadId string }
	s.check(xml.Unmarshal([]byte(s.admin("POST /one/file?uploads", "")), &begun))
	s.upload = begun.UploadId
	s.admin("PUT /one/file?uploadId=ID&partNumber=1", "one")
}

// state is all that a wrong key might have changed.
func (s *site) state() (state string) {
	for _, target := range []string{"/", "/one", "/two", "/one?uploads", "/one?lifecycle", "/one/file?tagging", "/one/file?uploadId=ID"} {
		state += s.admin("GET "+target, "") + "\n"
	}
	return state
}

func TestEachKeyCanDoWhatItMayAndNothingElse(t *testing.T) {
	s := &site{t: t, cluster: testcluster.Start(t, testcluster.Options{Shards: 4}), upload: "none"}
	var suspects []suspect
	for _, right := range []string{"read", "append", "create", "write", "admin"} {
		for _, buckets := range [][]string{{"one"}, {"two"}, {"one", "two"}, {"bare", "new"}, nil} {
			suspects = append(suspects, s.newKey(right, buckets...))
		}
	}
	valid, revoked := s.newKey("admin"), s.newKey("admin")
	s.cluster.Admin(0).Do(t, "DELETE", "/v1/keys/"+revoked.AccessKeyID, nil).Want(t, http.StatusNoContent)
	strangers := []aws.Credentials{
		{}, revoked.Credentials, {AccessKeyID: "unknown", SecretAccessKey: valid.SecretAccessKey},
		{AccessKeyID: valid.AccessKeyID}, {AccessKeyID: valid.AccessKeyID, SecretAccessKey: revoked.SecretAccessKey},
		{AccessKeyID: s.cluster.S3.AccessKey, SecretAccessKey: s.cluster.Token},
	}
	s.judge(suspects, strangers)
	s.judgeUploadsOf(s.newKey("create", "one"))

	s.moves = strings.NewReplacer("file", inside+"file", "one/new", "one/"+inside+"new", "two/new", "two/"+inside+"new", "..", inside+"..",
		"GET /one/\n", "GET /one?prefix="+inside, "?versions", "?versions&prefix="+inside, "one?uploads", "one?uploads&prefix="+inside, "?list-type=2", "?list-type=2&prefix="+inside)
	suspects = nil
	for _, right := range []string{"read", "append", "create", "write"} {
		suspects = append(suspects, s.newKeyUnder(inside, right), s.newKeyUnder(inside+"other", right, "one", "two"))
	}
	s.judge(suspects, nil)
	for _, a := range []attempt{
		{request: "PUT /one/mine/new", header: "X-Amz-Copy-Source: one/file"}, {request: "PUT /one/mine/new?renameObject", header: "X-Amz-Rename-Source: file"},
	} {
		if status, body := s.try(s.newKeyUnder("mine/", "write").Credentials, a); status != http.StatusForbidden {
			t.Errorf("%+v, whose source lies outside the prefix: %d %s", a, status, body)
		}
	}
}

// judgeUploadsOf has a key that may only create go through uploads of its own. The attempts meet another's.
func (s *site) judgeUploadsOf(key suspect) {
	s.restore()
	s.admin("DELETE /one/file?uploadId=ID", "")
	want := func(status int, request, body string) {
		if got, answer := s.try(key.Credentials, attempt{request: request, body: body}); got != status {
			s.t.Errorf("%s: %d %s, want %d", request, got, answer, status)
		} else if _, id, begun := strings.Cut(answer, "<UploadId>"); begun {
			s.upload, _, _ = strings.Cut(id, "<")
		}
	}
	begin := func() {
		s.admin("DELETE /one/new", "")
		want(200, "POST /one/new?uploads", "")
		want(200, "PUT /one/new?uploadId=ID&partNumber=1", "one")
		want(200, "GET /one/new?uploadId=ID", "")
	}
	publish := func(prefixes string) {
		s.cluster.Admin(0).Do(s.t, "PUT", "/v1/buckets/one", []byte(`{"public_prefixes": `+prefixes+`}`)).Want(s.t, http.StatusOK)
	}
	publish(`["new"]`)
	begin()
	publish(`[]`)
	want(200, "POST /one/new?uploadId=ID", aCompletion)
	want(200, "POST /one/new?uploadId=ID", aCompletion)
	begin()
	s.admin("PUT /one/new", "sooner")
	want(403, "POST /one/new?uploadId=ID", aCompletion)
	want(204, "DELETE /one/new?uploadId=ID", "")
	if got := s.admin("GET /one/new", ""); got != "sooner" {
		s.t.Errorf("an upload has replaced the file with %q", got)
	}
}

// inside is the prefix under which all attempts are made a second time.
const inside = "in/"

// judge makes every attempt with every key.
func (s *site) judge(suspects []suspect, strangers []aws.Credentials) {
	t := s.t
	for _, a := range attempts {
		s.restore()
		before, wrong := s.state(), slices.Clone(strangers)
		var right []suspect
		for _, key := range suspects {
			if key.may(a) {
				right = append(right, key)
			} else {
				wrong = append(wrong, key.Credentials)
			}
		}
		for _, key := range wrong {
			status, body := s.try(key, a)
			hasPrefix := slices.ContainsFunc(suspects, func(other suspect) bool { return other.Credentials == key && other.prefix != "" })
			refusesEach := hasPrefix && a.route == "delete_many" && strings.Count(body, "AccessDenied") == strings.Count(a.body, "<Key>")
			if status != http.StatusForbidden && !refusesEach {
				t.Errorf("%+v with the wrong key %s: %d %s", a, key.AccessKeyID, status, body)
			}
		}
		if after := s.state(); after != before {
			t.Fatalf("%+v, though refused, changed\n%sto\n%s", a, before, after)
		}
		for _, key := range right {
			status, body := s.try(key.Credentials, a)
			if status/100 != 2 && !saysUnset(body) {
				t.Errorf("%+v with %s%v: %d %s", a, key.right, key.buckets, status, body)
			}
			if a.route == "list_buckets" && strings.Contains(body, ">two<") != key.may(attempt{needs: "any:two"}) {
				t.Errorf("%s%v is shown %s", key.right, key.buckets, body)
			}
			if method, _, _ := strings.Cut(a.request, " "); method != http.MethodGet && method != http.MethodHead {
				s.restore()
			}
		}
	}
}

// A link gives a name in one bucket to a file of another, which stays that bucket's.
func TestLinkOpensNoOtherBucket(t *testing.T) {
	s := &site{t: t, cluster: testcluster.Start(t, testcluster.Options{Shards: 4}), upload: "none"}
	s.restore()
	s.cluster.Admin(0).Do(t, "POST", "/v1/files/two/file?link=one/link", nil).Want(t, http.StatusOK)
	key := s.newKey("admin", "one")
	for _, a := range []attempt{
		{request: "GET /one/link"}, {request: "PUT /one/link"}, {request: "PUT /one/link", header: "X-Amz-Write-Offset-Bytes: 3", body: "more"},
		{request: "PUT /one/new", header: "X-Amz-Copy-Source: one/link"}, {request: "PUT /one/new?renameObject", header: "X-Amz-Rename-Source: link"},
		{request: "PUT /one/file?uploadId=ID&partNumber=1", header: "X-Amz-Copy-Source: one/link"},
	} {
		if status, body := s.try(key.Credentials, a); status != http.StatusForbidden {
			t.Errorf("%+v: %d %s", a, status, body)
		}
	}
}
