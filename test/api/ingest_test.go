package api_test

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// intake is a new bucket for log records.
type intake struct {
	*testing.T
	*testcluster.Cluster
	bucket string
}

func newIntake(t *testing.T, settings string) intake {
	t.Parallel()
	in := intake{t, shared.Get(t), strings.ToLower(rand.Text())}
	in.configure(settings).Want(t, 200)
	return in
}

func (in intake) configure(settings string) testcluster.Answer {
	return in.Admin(0).Do(in.T, "PUT", "/v1/buckets/"+in.bucket, []byte(settings))
}

func (in intake) post(gateway int, path, body string, headers ...string) testcluster.Answer {
	return in.Gateway(gateway).Do(in.T, "POST", "/v1/ingest/"+in.bucket+path, []byte(body), headers...)
}

func (in intake) get(key string) testcluster.Answer {
	return in.Gateway(0).Do(in.T, "GET", "/v1/files/"+in.bucket+"/"+key, nil)
}

const (
	asJSON, asNDJSON = "Content-Type: application/json", "Content-Type: application/x-ndjson"
	otlpRecords      = `{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"otlp"}}]},"scopeLogs":[{"logRecords":[%s]}]}]}`
	lokiEntries      = `{"streams":[{"stream":{"service_name":"loki"},"values":[%s]}]}`
)

func TestEachProtocolStoresItsGoodRecordsAndReportsTheOthers(t *testing.T) {
	in := newIntake(t, "")
	for _, c := range []struct {
		service, path, body, answer string
		status, copies              int
	}{
		{"lines", "", `{"service":"lines","time":"2030-01-01T10:00:00Z","m":"good"}` + "\nbad", `{"stored":1,"rejected":[{"record":1,"message":"`, 200, 2},
		{"otlp", "/v1/logs", fmt.Sprintf(otlpRecords, `{"timeUnixNano":"1893492000000000000","body":{"stringValue":"good"}},7`), `{"partialSuccess":{"rejectedLogRecords":"1"`, 200, 2},
		{"loki", "/loki/api/v1/push", fmt.Sprintf(lokiEntries, `["1893492000000000000","good"],7`), "", 204, 2},
		{"fine-otlp", "/v1/logs?key=logs/fine-{service}/{date}/{hour}.log",
			fmt.Sprintf(otlpRecords, `{"timeUnixNano":"1893492000000123456","body":{"stringValue":"good"}},{"timeUnixNano":"1893492000000234567"},7`),
			`{"partialSuccess":{"rejectedLogRecords":"1"`, 200, 1},
		{"fine-loki", "/loki/api/v1/push?key=logs/fine-{service}/{date}/{hour}.log",
			fmt.Sprintf(lokiEntries, `["1893492000000123456","good"],["1893492000000234567",""],7`), "", 204, 1},
		{"bulk", "/bulk/_bulk?refresh=false", `{"create":{}}` + "\n" + `{"@timestamp":"2030-01-01T10:00:00Z","m":"good"}` + "\n" + `{"delete":{}}`,
			`{"took":0,"errors":true,"items":[{"create":{"_index":"quarry","status":201}},{"delete":{"_index":"quarry","status":400,"error":`, 200, 2},
	} {
		for gateway := range 2 {
			answer := in.post(gateway, c.path, c.body, asJSON).Want(t, c.status)
			if !bytes.HasPrefix(answer.Body, []byte(c.answer)) || answer.Int(t, "Quarry-Rejected") != 1 {
				t.Error(answer)
			}
		}
		if file := in.get("logs/"+c.service+"/2030-01-01/10.log").Want(t, 200); bytes.Count(file.Body, []byte("good")) != c.copies {
			t.Errorf("after two equal bodies, want %d lines: %s", c.copies, file)
		}
	}
}

func TestEqualRecordsWithoutATimeAreNewUnlessTheyHaveAKey(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "{service}"}`)
	for service, c := range map[string][2]string{
		"otlp":    {"/v1/logs", fmt.Sprintf(otlpRecords, `{"timeUnixNano":"1"},{}`)},
		"loki":    {"/loki/api/v1/push", fmt.Sprintf(lokiEntries, `["1","a"],["0","b"]`)},
		"unknown": {"", "a\nb"},
	} {
		for gateway := range 2 {
			in.post(gateway, c[0], c[1])
			in.post(gateway, c[0], c[1], "Idempotency-Key: k")
		}
		if file := in.get(service); bytes.Count(file.Body, []byte("\n")) != 6 {
			t.Error(file)
		}
	}
	in.post(0, "", `{"service":"other"}`, "Idempotency-Key: k").WantError(t, 409, "idempotency_conflict")
	in.get("other").Want(t, 404)
}

func TestATemplateHoldsAtOnceThroughEveryGateway(t *testing.T) {
	in := newIntake(t, "")
	for round := range 10 {
		in.configure(fmt.Sprintf(`{"ingest_key": "round-%d"}`, round)).Want(t, 200)
		in.post(1, "", "a line", []string{"Content-Type: text/plain", "Idempotency-Key: " + rand.Text()}[round%2]).Want(t, 200)
		in.get(fmt.Sprint("round-", round)).WantBody(t, []byte("a line\n"))
	}
	in.post(1, "?key=own/{a}", `{"a":"../b"}`).Want(t, 200)
	in.get("own/..%252Fb").Want(t, 200)
}

func TestASettingThatIsLeftOutStays(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "a", "rules": [{"prefix": "", "ttl_seconds": 600, "ttl_anchor": "created"}]}`)
	for _, step := range [][2]string{
		{`{}`, `{"rules":[{"prefix":"","ttl_seconds":600,"ttl_anchor":"created"}],"ingest_key":"a"}`},
		{`{"ingest_key": "b"}`, `{"rules":[{"prefix":"","ttl_seconds":600,"ttl_anchor":"created"}],"ingest_key":"b"}`},
		{`{"rules": []}`, `{"rules":[],"ingest_key":"b"}`},
		{`{"ingest_key": ""}`, `{"rules":[]}`},
	} {
		in.configure(step[0]).Want(t, 200)
		in.configure(`{"ingest_key": "{a", "rules": []}`).WantError(t, 400, "bad_request")
		in.Admin(1).Do(t, "GET", "/v1/buckets/"+in.bucket, nil).WithoutUsage().WantBody(t, []byte(step[1]+"\n"))
	}
}

func TestARuleCountsFromAnIngestedFilesLastWrite(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "log", "rules": [{"prefix": "", "ttl_seconds": 3600, "ttl_anchor": "created"}]}`)
	in.post(0, "", "first").Want(t, 200)
	first := in.get("log").Expiry(t)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if in.post(0, "", "later").Want(t, 200); !in.get("log").Expiry(t).After(first) {
			return fmt.Errorf("the file still expires at %v", first)
		}
		return nil
	})
}

func TestALongRequestKeepsTheOrderOfEachFile(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "{service}"}`)
	var body bytes.Buffer
	want := map[int][]byte{}
	for i := 0; body.Len() < 12*mib; i++ {
		service := i % 2 * (i % 3000) // One file of many appends, and more short ones than fit into a batch.
		line := fmt.Appendf(nil, `{"service":%d,"n":%d,"m":"%s"}`+"\n", service, i, strings.Repeat("x", i%900))
		want[service] = append(want[service], line...)
		body.Write(line)
	}
	for gateway := range 2 {
		in.post(gateway, "", body.String(), asNDJSON, "Idempotency-Key: k").Want(t, 200)
	}
	for _, service := range []int{0, 1, 1501, 2999} {
		in.get(fmt.Sprint(service)).WantBody(t, want[service])
	}
}

func TestARefusedIngestStoresNothing(t *testing.T) {
	in := newIntake(t, "")
	var bomb bytes.Buffer
	compressor := gzip.NewWriter(&bomb)
	if _, err := compressor.Write(bytes.Repeat([]byte(strings.Repeat("x", kib-1)+"\n"), 65*kib)); err != nil || compressor.Close() != nil {
		t.Fatal(err)
	}
	in.post(0, "", bomb.String(), "Content-Encoding: gzip").WantError(t, 413, "too_large")
	in.post(0, "", bomb.String()[:100], "Content-Encoding: gzip").WantError(t, 400, "bad_request")
	in.post(0, "", "a", "Content-Encoding: br").WantError(t, 415, "unsupported_encoding")
	in.post(0, "", "a", "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==").WantError(t, 400, "bad_digest")
	in.post(0, "", "a", "Quarry-TTL: 1").WantError(t, 400, "bad_request")
	in.post(0, "?key=", "a").WantError(t, 400, "bad_request")
	in.post(0, "/v1/traces", "a").WantError(t, 404, "not_found")
	in.post(0, "-missing", "a").WantError(t, 404, "no_such_bucket")
	if listing := in.get("?list").Want(t, 200); bytes.Contains(listing.Body, []byte(`"key"`)) {
		t.Fatal(listing)
	}
}

func TestAFileThatTakesNoLinesCostsOnlyItsOwn(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "{service}"}`)
	in.Gateway(0).Do(t, "PUT", "/v1/files/"+in.bucket+"/packed", []byte("packed"), "Content-Encoding: gzip").Want(t, 200)
	answer := in.post(0, "", `[{"service":"plain"},{"service":"packed"}]`, asJSON).Want(t, 200)
	if !bytes.HasPrefix(answer.Body, []byte(`{"stored":1,"rejected":[{"record":1,`)) {
		t.Fatal(answer)
	}
}

func TestOnlyIngestTakesAPassword(t *testing.T) {
	in := newIntake(t, "")
	anonymous := testcluster.Endpoint{URL: in.Gateways[0]}
	basic := func(password string) string {
		return "Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+password))
	}
	path := "/v1/ingest/" + in.bucket
	anonymous.Do(t, "POST", path, []byte("a"), basic(in.Token)).Want(t, 200)
	anonymous.Do(t, "GET", "/v1/files/"+in.bucket+"/?list", nil, basic(in.Token)).Want(t, 401)
	if refused := anonymous.Do(t, "POST", path, []byte("a"), basic("wrong")).Want(t, 401); !strings.HasPrefix(refused.Header.Get("WWW-Authenticate"), "Basic ") {
		t.Fatal(refused.Header)
	}
	for _, probe := range []string{"", "/", "/_cat/health", "/_cluster/health?timeout=1s", "/_license", "/_index_template/filebeat"} {
		if answer := anonymous.Do(t, "GET", path+probe, nil, basic(in.Token)).Want(t, 200); answer.Header.Get("X-Elastic-Product") != "Elasticsearch" {
			t.Error(answer)
		}
	}
}

func TestLinesThatAreStagedCompressedReadLikeAnyOthers(t *testing.T) {
	file, _ := begin(t)
	text := append(bytes.TrimSpace(testcluster.Text(file.Key, 400*kib)), '\n')
	file.Gateway.Do(t, "POST", "/v1/ingest/default?key="+file.Key, text, "Content-Type: text/plain").Want(t, 200)
	if extent := file.Layout().Extents[0]; extent.Encoding != "zstd" {
		t.Fatalf("%+v", extent)
	}
	file.Do("GET", "", nil, "Range: bytes=262100-262199").Want(t, 206).WantBody(t, text[262100:262200])
	file.Must("PATCH", "?offset=1000", tenBytes)
	file.Post("?truncate=300000")
	copy(text[1000:], tenBytes)
	file.WantContent(text[:300000])
	file.Post("?repack")
	file.WantContent(text[:300000])
}
