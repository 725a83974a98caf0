// Package api_test holds Quarry to docs/api.md, from outside, over plain HTTP.
package api_test

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

const (
	kib = 1 << 10
	mib = 1 << 20
	// spread is how many names it takes to be all but sure of meeting several shards.
	spread = 12
)

var shared = &testcluster.Shared{Options: testcluster.Options{Gateways: 2, ExpiryGranularity: time.Second}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

// begin makes the test parallel and gives it an unused name, as seen through
// each of the two gateways.
func begin(t *testing.T) (file, throughOther testcluster.File) {
	t.Helper()
	t.Parallel()
	cluster := shared.Get(t)
	file = cluster.File(t, strings.ReplaceAll(t.Name(), "/", "-")+"-"+rand.Text())
	return file, file.Via(cluster.Gateway(1))
}

// A write is a request that changes a file which holds ten bytes. In its query,
// OTHER stands for a second name.
type write struct {
	name, method, query, body string
	headers                   []string
	status                    int
}

var writes = []write{
	{"put", "PUT", "", "new", nil, 200},
	{"append", "POST", "?append", "more", nil, 200},
	{"overwrite", "PATCH", "?offset=2", "over", nil, 200},
	{"truncate", "POST", "?truncate=4", "", nil, 200},
	{"expiry", "POST", "?expiry", "", []string{"Quarry-TTL: 3600"}, 200},
	{"link", "POST", "?link=OTHER", "", nil, 200},
	{"rename", "POST", "?rename=OTHER", "", nil, 200},
	{"tier", "POST", "?tier=cold", "", nil, 200},
	{"delete", "DELETE", "", "", nil, 204},
}

var tenBytes = []byte("0123456789")

func (w write) send(file testcluster.File, headers ...string) testcluster.Answer {
	file.T.Helper()
	return file.Do(w.method, w.queryFor(file), []byte(w.body), append(headers, w.headers...)...)
}

func (w write) queryFor(file testcluster.File) string {
	return strings.Replace(w.query, "OTHER", file.Beside("-other").Argument(), 1)
}

func (w write) creates() bool { return w.name == "put" || w.name == "append" }

func (w write) changesContent() bool {
	return w.creates() || w.name == "overwrite" || w.name == "truncate"
}

func forEachWrite(t *testing.T, test func(t *testing.T, w write)) {
	t.Parallel()
	for _, w := range writes {
		t.Run(w.name, func(t *testing.T) { test(t, w) })
	}
}

// wantUntouched checks "4xx means that nothing changed" for a file of tenBytes.
func wantUntouched(file testcluster.File, before testcluster.Answer) {
	file.T.Helper()
	file.WantContent(tenBytes).WantSameVersion(file.T, before)
	file.Beside("-other").WantMissing()
	if layout := file.Layout(); layout.Tier != "hot" || layout.Links != 1 {
		file.T.Fatalf("tier %q and %d links, want hot and 1", layout.Tier, layout.Links)
	}
}

func wantHeader(t *testing.T, answer testcluster.Answer, header, want string) {
	t.Helper()
	if got := answer.Header.Get(header); got != want {
		t.Fatalf("%v: %s is %q, want %q", answer, header, got, want)
	}
}

func wantChanged(t *testing.T, after, before testcluster.Answer, header string) {
	t.Helper()
	if value := after.Header.Get(header); value == "" || value == before.Header.Get(header) {
		t.Fatalf("%v: %s is %q, and was %q", after, header, value, before.Header.Get(header))
	}
}
