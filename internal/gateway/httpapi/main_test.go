package httpapi_test

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{Options: testcluster.Options{Gateways: 2, Shards: 4}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// site is two new buckets. In what its methods are given, {A} and {B} stand for them.
type site struct {
	t       *testing.T
	cluster *testcluster.Cluster
	names   *strings.Replacer
}

func newSite(t *testing.T) site {
	t.Helper()
	t.Parallel()
	// One name begins with the other, which must not pass for it.
	bucket := strings.ToLower(rand.Text())
	s := site{t, shared.Get(t), strings.NewReplacer("{A}", bucket, "{B}", bucket+"-b")}
	s.admin().must("PUT /v1/buckets/{A}", "")
	s.admin().must("PUT /v1/buckets/{B}", "")
	return s
}

// holder sends requests with one key.
type holder struct {
	site
	client.NewKey
	endpoint testcluster.Endpoint
}

func (s site) admin() holder { return holder{site: s, endpoint: s.cluster.Admin(0)} }

func (s site) holderOf(token string) holder {
	return holder{site: s, endpoint: testcluster.Endpoint{URL: s.cluster.Gateways[1], Token: token}}
}

// newKey makes a key through one gateway, for use through the other.
func (s site) newKey(right string, buckets ...string) holder {
	s.t.Helper()
	return s.newKeyFor(client.Scope{Right: client.Right(right), Buckets: buckets})
}

func (s site) newKeyFor(scope client.Scope) holder {
	s.t.Helper()
	scope.Buckets = append([]string{}, scope.Buckets...)
	body, _ := json.Marshal(struct {
		Name string
		client.Scope
	}{s.t.Name()[:12], scope})
	var key client.NewKey
	s.admin().must("POST /v1/keys", string(body)).Decode(s.t, &key)
	h := s.holderOf(key.Token)
	h.NewKey = key
	return h
}

func (h holder) revoke() {
	h.t.Helper()
	h.admin().do("DELETE /v1/keys/"+h.ID, "").Want(h.t, 204)
}

func (h holder) do(request, body string, headers ...string) testcluster.Answer {
	h.t.Helper()
	method, target, _ := strings.Cut(h.names.Replace(request), " ")
	return h.endpoint.Do(h.t, method, target, []byte(h.names.Replace(body)), headers...)
}

// open leaves the answer's body to the caller.
func (h holder) open(request string, body io.Reader) *http.Response {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), testcluster.Timeout)
	h.t.Cleanup(cancel)
	method, target, _ := strings.Cut(h.names.Replace(request), " ")
	response, err := h.endpoint.Open(ctx, method, target, body)
	if err != nil {
		h.t.Fatal(err)
	}
	return response
}

func (h holder) must(request, body string, headers ...string) testcluster.Answer {
	h.t.Helper()
	return h.do(request, body, headers...).Want(h.t, 200)
}

func (h holder) wantContent(name, content string) {
	h.t.Helper()
	h.must("GET /v1/files/"+name, "").WantBody(h.t, []byte(content))
}
