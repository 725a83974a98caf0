package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

const batchPath = "/v1/appends"

type batchResult struct {
	Status                int
	Offset, Version, Size int64
	FileID                string `json:"file_id"`
	ETag, Expires         string
	Modified              time.Time
	Code, Message         string
}

func batched(file testcluster.File, data string, headers ...string) string {
	head := fmt.Sprintf("default/%s %d", url.PathEscape(file.Key), len(data))
	return strings.Join(append([]string{head}, headers...), "\n") + "\n\n" + data
}

func sendBatch(t *testing.T, gateway testcluster.Endpoint, appends ...string) []batchResult {
	t.Helper()
	var answer struct{ Results []batchResult }
	gateway.Do(t, "POST", batchPath, []byte(strings.Join(appends, ""))).Want(t, 200).Decode(t, &answer)
	if len(answer.Results) != len(appends) {
		t.Fatalf("%d results for %d appends", len(answer.Results), len(appends))
	}
	return answer.Results
}

func (r batchResult) wantAs(t *testing.T, single testcluster.Answer) {
	t.Helper()
	modified, _ := time.Parse(time.RFC1123, single.Header.Get("Last-Modified"))
	want := batchResult{
		Status: 200, Offset: single.Int(t, "Quarry-Offset"), Version: single.Int(t, "Quarry-Version"), Size: single.Int(t, "Quarry-Size"),
		FileID: single.Header.Get("Quarry-File-Id"), ETag: single.Header.Get("ETag"), Expires: single.Header.Get("Quarry-Expires-At"),
		Modified: r.Modified,
	}
	if r != want || !r.Modified.Equal(modified) {
		t.Fatalf("in a batch %+v, but alone %v", r, single.Header)
	}
}

func TestEachAppendOfABatchHasItsOwnResult(t *testing.T) {
	file, other := begin(t)
	odd, untouched := file.Beside(" é/../%2F\n"), file.Beside("-untouched")
	cases := []struct {
		append string
		status int
		code   string
	}{
		{batched(file, "one\n", "If-None-Match: *", keyHeader), 200, ""},
		{batched(file, "no", "If-None-Match: *"), 412, "precondition_failed"},
		{batched(file, "two\n", "quarry-if-size: 4"), 200, ""},
		{batched(file, "one\n", keyHeader), 200, ""},
		{batched(file, "other", keyHeader), 409, "idempotency_conflict"},
		{batched(odd, "\n\nx", keyHeader, "Quarry-TTL: 3600"), 200, ""},
		{batched(untouched, "x", "Quarry-Expires-At: 2001-01-01T00:00:00Z"), 400, "expiry_in_past"},
		{batched(untouched, "x", "Quarry-TTL: soon"), 400, "bad_request"},
		{batched(untouched, ""), 400, "bad_request"},
		{batched(untouched, strings.Repeat("x", mib+1)), 413, "too_large"},
		{"no-such-bucket/a 1\n\nx", 404, "no_such_bucket"},
		{"default/%ff 1\r\n\r\nx", 400, "bad_request"},
	}
	var appends []string
	for _, c := range cases {
		appends = append(appends, c.append)
	}
	for i, result := range sendBatch(t, file.Gateway, appends...) {
		if c := cases[i]; result.Status != c.status || result.Code != c.code || (result.Message == "") != (c.code == "") {
			t.Errorf("%.100q: %+v, want %d %s", c.append, result, c.status, c.code)
		}
	}
	other.WantContent([]byte("one\ntwo\n"))
	odd.WantContent([]byte("\n\nx")).Expiry(t)
	untouched.WantMissing()
}

func TestAKeyServesInABatchAndAlone(t *testing.T) {
	file, other := begin(t)
	alone := file.Append([]byte("a"), "Idempotency-Key: a", "Quarry-TTL: 3600")
	results := sendBatch(t, other.Gateway, batched(file, "a", "Idempotency-Key: a"), batched(file, "b", "Idempotency-Key: b"))
	results[0].wantAs(t, alone)
	results[1].wantAs(t, file.Append([]byte("b"), "Idempotency-Key: b"))
	file.Do("POST", "?append", []byte("c"), "Idempotency-Key: b").WantError(t, 409, "idempotency_conflict")
	file.WantContent([]byte("ab"))
}

func TestOneBatchThroughBothGatewaysAtOnceLandsOnceAndInOrder(t *testing.T) {
	base, other := begin(t)
	const names, count, senders = 16, 1024, 4
	var appends []string
	var want [names][]byte
	for name := range names / 2 {
		// Such a log is not in its name's shard, and its appends take a detour.
		base.Beside(fmt.Sprint(name, ".new")).Put(nil)
		base.Beside(fmt.Sprint(name, ".new")).Post("?rename=" + base.Beside(name).Argument())
	}
	for i := range count {
		text := fmt.Sprintln(i)
		appends = append(appends, batched(base.Beside(i%names), text, fmt.Sprint("Idempotency-Key: ", i), fmt.Sprint("Quarry-If-Size: ", len(want[i%names]))))
		want[i%names] = append(want[i%names], text...)
	}
	var answers [senders]testcluster.Answer
	var running sync.WaitGroup
	for i := range senders {
		running.Go(func() {
			var err error
			gateway := []testcluster.Endpoint{base.Gateway, other.Gateway}[i%2]
			if answers[i], err = gateway.Try(t.Context(), "POST", batchPath, strings.NewReader(strings.Join(appends, ""))); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	for _, answer := range answers {
		answer.Want(t, 200).WantBody(t, answers[0].Body)
	}
	for name := range names {
		base.Beside(name).WantContent(want[name])
	}
}

func TestBatchIsRepeatedAcrossALogRotation(t *testing.T) {
	base, other := begin(t)
	for name := range spread {
		log := base.Beside(name)
		log.Beside(".new").Put(nil)
		log.Beside(".new").Post("?rename=" + log.Argument())
		old := []string{batched(log, "a", "Idempotency-Key: a"), batched(log, "b", "Idempotency-Key: b")}
		first := sendBatch(t, base.Gateway, old...)
		log.Post("?rename=" + log.Beside(".1").Argument())
		again := sendBatch(t, other.Gateway, batched(log, "x"), old[0], batched(log, "y", "Quarry-If-Size: 1"), old[1])
		if !slices.Equal(first, []batchResult{again[1], again[3]}) {
			t.Fatalf("first %+v, then %+v", first, again)
		}
		log.WantContent([]byte("xy"))
		log.Beside(".1").WantContent([]byte("ab"))
	}
}

func TestMalformedBatchChangesNothing(t *testing.T) {
	file, _ := begin(t)
	good := batched(file, "x")
	for _, bad := range []string{
		"\n", "default/a\n\n", "default/a b 1\n\nx", "default/% 1\n\nx", "default/a -1\n\n", "default/a 2\n\nx", "default/a 1\nx",
		"default/a 1\nQuarry-If-Sise: 0\n\nx", "default/a 1\nIf-Match: a\nif-match: b\n\nx", "default/a 1\nIf-Match: ,,,,,,,,\n\nx",
		"default/" + strings.Repeat("a", 4*kib) + " 1\n\nx",
	} {
		answer := file.Gateway.Do(t, "POST", batchPath, []byte(good+bad))
		if answer.WantError(t, 400, "bad_request"); !bytes.Contains(answer.Body, []byte("append 2 of the batch")) {
			t.Errorf("%v does not say where", answer)
		}
	}
	file.Gateway.Do(t, "POST", batchPath, []byte(good), keyHeader).WantError(t, 400, "bad_request")
	file.Gateway.Do(t, "POST", batchPath+"?atomic", []byte(good)).WantError(t, 400, "bad_request")
	file.Gateway.Do(t, "PUT", batchPath, []byte(good)).WantError(t, 405, "bad_request")
	testcluster.Endpoint{URL: file.Gateway.URL}.Do(t, "POST", batchPath, []byte(good)).WantError(t, 401, "unauthorized")
	file.Gateway.Do(t, "POST", batchPath, []byte(strings.Repeat(good, 1025))).WantError(t, 413, "too_large")
	file.WantMissing()
}

func TestBatchOfUnknownLengthHasAtMost4MiB(t *testing.T) {
	file, _ := begin(t)
	piece := batched(file, strings.Repeat("x", mib-kib))
	rest := 4*mib - 4*len(piece) - (len(batched(file, strings.Repeat("x", kib))) - kib)
	stream := func(last int) testcluster.Answer {
		body := io.MultiReader(strings.NewReader(strings.Repeat(piece, 4) + batched(file, strings.Repeat("x", last))))
		answer, err := file.Gateway.Try(t.Context(), "POST", batchPath, body)
		if err != nil {
			t.Fatal(err)
		}
		return answer
	}
	stream(rest+1).WantError(t, 413, "too_large")
	file.WantMissing()
	stream(rest).Want(t, 200)
	file.WantContent(bytes.Repeat([]byte("x"), 4*(mib-kib)+rest))
}
