package upgrade

import (
	"bytes"
	"crypto/rand"
	"maps"
	"net/http"
	"slices"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

const bucket = "archive"

// An archive is a cluster, and all that its users have been told by it.
type archive struct {
	*testcluster.Cluster
	t *testing.T

	files    map[string]*version // by key; nil for a name that must be free
	receipts []receipt
	keys     []accessKey
	uploads  []upload
	rules    testcluster.Answer
}

// A version is what a read must return. Its headers are those of the first read.
type version struct {
	content []byte
	headers http.Header
	tier    string
	links   int
}

// A receipt is a write with an idempotency key, and its answer.
type receipt struct {
	repeat func() testcluster.Answer
	first  testcluster.Answer
}

func target(key string) string { return "/v1/files/" + bucket + "/" + testcluster.Escape(key) }

func argument(key string) string { return testcluster.Escape(bucket + "/" + key) }

// ask repeats a request until its outcome is known, since a busy machine can bring on an election.
func (a *archive) ask(gateway testcluster.Endpoint, method, target string, body []byte, headers ...string) testcluster.Answer {
	a.t.Helper()
	answer, err := gateway.Persist(a.t.Context(), method, target, body, headers...)
	a.must(err)
	return answer
}

func (a *archive) must(err error) {
	a.t.Helper()
	if err != nil {
		a.t.Fatal(err)
	}
}

func newIdempotencyKey() string { return "Idempotency-Key: " + rand.Text() }

func (a *archive) administer(method, target, body string) testcluster.Answer {
	a.t.Helper()
	return a.succeeded(a.ask(a.Admin(0), method, target, []byte(body), newIdempotencyKey()))
}

func (a *archive) succeeded(answer testcluster.Answer) testcluster.Answer {
	a.t.Helper()
	if answer.Status/100 != 2 {
		a.t.Fatal(answer)
	}
	return answer
}

func (a *archive) get(key, query string) testcluster.Answer {
	a.t.Helper()
	return a.ask(a.Gateway(0), "GET", target(key)+query, nil)
}

// write makes a change that must succeed, and keeps its receipt.
func (a *archive) write(method, key, query string, body []byte, headers ...string) testcluster.Answer {
	a.t.Helper()
	headers = append(headers, newIdempotencyKey())
	send := func() testcluster.Answer { return a.ask(a.Gateway(0), method, target(key)+query, body, headers...) }
	first := a.succeeded(send())
	a.receipts = append(a.receipts, receipt{send, first})
	return first
}

func (a *archive) put(key string, content []byte, headers ...string) testcluster.Answer {
	a.t.Helper()
	a.expect(content, key)
	return a.write("PUT", key, "", content, headers...)
}

func (a *archive) append(key string, record []byte) testcluster.Answer {
	a.t.Helper()
	before := a.content(key)
	a.expect(slices.Concat(before, record), key)
	answer := a.write("POST", key, "?append", record)
	if offset := answer.Int(a.t, "Quarry-Offset"); offset != int64(len(before)) {
		a.t.Fatalf("%s: an append landed at %d, not at %d", key, offset, len(before))
	}
	return answer
}

func (a *archive) content(key string) []byte {
	if a.files[key] == nil {
		return nil
	}
	return bytes.Clone(a.files[key].content)
}

func (a *archive) expect(content []byte, keys ...string) {
	for _, key := range keys {
		a.files[key] = &version{content: content}
	}
}

func (a *archive) layout(key string) (layout testcluster.Layout) {
	a.t.Helper()
	a.succeeded(a.get(key, "?layout")).Decode(a.t, &layout)
	return layout
}

// checkFiles reads every name. A version that has not been read yet gets its headers from this read.
func (a *archive) checkFiles() {
	a.t.Helper()
	sizes, keys := map[string]int{}, slices.Collect(maps.Keys(a.files))
	answers := make([]testcluster.Answer, len(keys))
	testcluster.Concurrently(a.t, 4, len(keys), func(i int) (err error) {
		answers[i], err = a.Gateway(0).Persist(a.t.Context(), "GET", target(keys[i]), nil)
		return err
	})
	for i, key := range keys {
		got, want := answers[i], a.files[key]
		if want == nil {
			got.WantError(a.t, http.StatusNotFound, "not_found")
			continue
		}
		got.Want(a.t, http.StatusOK).WantBody(a.t, want.content)
		layout := a.layout(key)
		if want.headers == nil {
			want.headers, want.tier, want.links = got.Header, string(layout.Tier), layout.Links
			a.dateByName(got, key)
		}
		a.wantHeaders(got, want.headers)
		if string(layout.Tier) != want.tier || layout.Links != want.links {
			a.t.Fatalf("%s is %s with %d names, and was %s with %d", key, layout.Tier, layout.Links, want.tier, want.links)
		}
		sizes[key] = len(want.content)
	}
	if listed := a.list(bucket, ""); !maps.Equal(listed, sizes) {
		a.t.Fatalf("the listing has\n%v\nand not\n%v", listed, sizes)
	}
}

// dateByName gives an answer the Last-Modified that counts a link or a rename, as all answers do now.
// 01c5657 sent that only to a read with If-Modified-Since.
func (a *archive) dateByName(answer testcluster.Answer, key string) {
	named := a.ask(a.Gateway(0), "HEAD", target(key), nil, "If-Modified-Since: Sat, 01 Jan 2000 00:00:00 GMT")
	answer.Header.Set("Last-Modified", a.succeeded(named).Header.Get("Last-Modified"))
}

// wantHeaders lets a later release add headers, but none that gives a file an expiry or a rewrite.
func (a *archive) wantHeaders(got testcluster.Answer, want http.Header) {
	a.t.Helper()
	names := slices.DeleteFunc(slices.Collect(maps.Keys(want)), func(name string) bool { return name == "Date" || name == "Quarry-Extents" })
	if a.Node("gateway-1").Argv[0] != testcluster.Binary(a.t) { // A gateway that has gone back knows none of the added ones.
		names = slices.DeleteFunc(names, func(name string) bool { return name == "Quarry-Changed-At" || name == "Quarry-Written-At" })
	}
	got.WantSame(a.t, testcluster.Answer{Request: "the first answer", Header: want}, append(names, "Quarry-Expires-At", "Quarry-Rewrite-Version")...)
}

func (a *archive) list(bucket, prefix string) (sizes map[string]int) {
	a.t.Helper()
	var page struct {
		Files []struct {
			Key  string
			Size int
		}
	}
	a.succeeded(a.ask(a.Gateway(0), "GET", "/v1/files/"+bucket+"/?list&limit=10000&prefix="+prefix, nil)).Decode(a.t, &page)
	sizes = map[string]int{}
	for _, file := range page.Files {
		sizes[file.Key] = file.Size
	}
	return sizes
}

// checkReceipts repeats every write so far. That none is applied again is for checkFiles to see.
func (a *archive) checkReceipts() {
	for _, r := range a.receipts {
		a.wantHeaders(r.repeat().Want(a.t, r.first.Status), r.first.Header)
	}
	a.receipts = nil
}

func (a *archive) checkStores() {
	a.t.Helper()
	a.WaitFsck(a.t, "full redundancy", func(report testcluster.Fsck) bool {
		if report.MissingChunks != 0 || report.ShortLivedChunks != 0 || report.Files < int64(len(a.list(bucket, ""))) {
			a.t.Fatalf("fsck: %+v", report)
		}
		return report.UnderReplicatedChunks == 0
	})
}
