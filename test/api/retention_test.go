package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func retainedUntil(t *testing.T, answer testcluster.Answer) time.Time {
	t.Helper()
	until, err := time.Parse(time.RFC3339Nano, answer.Header.Get("Quarry-Retained-Until"))
	if err != nil {
		t.Fatalf("%v: %v", answer, err)
	}
	return until
}

func TestNoRequestOfAnAdminGetsRoundARetention(t *testing.T) {
	in := newIntake(t, `{"trash_seconds": 3600, "ingest_key": "kept/ingested"}`)
	admin := func(request, body string, headers ...string) testcluster.Answer {
		method, key, _ := strings.Cut(strings.Replace(request, "=B/", "="+in.bucket+"/", 1), " ")
		return in.Admin(1).Do(t, method, "/v1/files/"+in.bucket+"/"+key, []byte(body), headers...)
	}
	for _, key := range []string{"kept/old", "kept/trashed", "linked", "renamed", "free"} {
		admin("PUT "+key, string(tenBytes)).Want(t, 200)
	}
	admin("DELETE kept/trashed", "").Want(t, 204)
	// No retention covers a file in the trash, so that one gets a life which outlasts the test.
	in.configure(`{"rules": [{"prefix": "kept/", "retain_seconds": 86400, "ttl_seconds": 1, "existing": true}, {"prefix": "kept/n", "retain_seconds": 1},
		{"prefix": "kept/t", "ttl_seconds": 3600}]}`).Want(t, 200)
	time.Sleep(time.Second) // All other TTLs have now run out.
	admin("PUT kept/new", string(tenBytes), "Quarry-TTL: 1").Want(t, 200)
	admin("POST linked?link=B/kept/link", "").Want(t, 200)
	admin("POST renamed?rename=B/kept/renamed", "").Want(t, 200)
	in.post(0, "", "123456789").Want(t, 200)
	var trash struct{ Files []struct{ ID string } }
	in.Admin(0).Do(t, "GET", "/v1/trash/"+in.bucket, nil).Want(t, 200).Decode(t, &trash)
	in.Admin(0).Do(t, "POST", "/v1/trash/"+in.bucket+"/"+trash.Files[0].ID+"?restore", nil).Want(t, 200)

	const past = `"created": "2001-01-01T00:00:00Z", "modified": "2001-01-01T00:00:00Z"`
	for _, rules := range []string{"", `[{"prefix": "", "retain_seconds": 1, "ttl_seconds": 1, "existing": true}]`, `[]`} {
		if rules != "" {
			in.configure(`{"rules": `+rules+`}`).Want(t, 200)
		}
		source := fmt.Sprintf("/v1/files/default/%s?rename=%s/", in.bucket, in.bucket)
		in.File(t, in.bucket).Put(tenBytes)
		for _, key := range []string{"kept/old", "kept/new", "kept/link", "linked", "kept/renamed", "kept/trashed", "kept/ingested"} {
			before := admin("GET "+key, "").Want(t, 200)
			if left := time.Until(retainedUntil(t, before)); left < 23*time.Hour || left > 25*time.Hour {
				t.Fatalf("%s is retained for %v", key, left)
			}
			for _, attempt := range [][]string{
				{"PUT KEY", "forged"}, {"PUT KEY", ""}, {"PATCH KEY?offset=0", "x"}, {"PATCH KEY?offset=9", "xx"}, {"PATCH KEY?offset=11", "x"},
				{"POST KEY?truncate=0", ""}, {"POST KEY?truncate=9", ""}, {"POST KEY?truncate=11", ""}, {"DELETE KEY", ""},
				{"POST KEY?expiry", "", "Quarry-TTL: 3600"}, {"POST KEY?expiry", "", "Quarry-Expires-At: 2001-01-01T00:00:00Z"},
				{"POST KEY?rename=B/out", ""}, {"POST KEY?rename=B/kept/other", ""}, {"POST KEY?link=B/out", ""}, {"POST KEY?import-rename=B/out", ""},
				{"PUT KEY?import", `{"size": 1, "replace": true, ` + past + "}\nx"}, {"POST KEY?import", `{"size": 10, ` + past + "}"}, {"PATCH KEY?import-offset=0", "x"},
				{"PUT KEY?import", `{"size": 11, "after": 10, "replace": true, "headers": {"content-encoding": "gzip"}, ` + past + "}\nx"},
			} {
				admin(strings.Replace(attempt[0], "KEY", key, 1), attempt[1], attempt[2:]...).WantError(t, 403, "retained")
			}
			in.Admin(0).Do(t, "POST", source+key, nil).WantError(t, 403, "retained")
			batch := fmt.Appendf(nil, `{"name": "%s/%s", "size": 1, "replace": true, %s}`+"\nx", in.bucket, key, past)
			testcluster.Eventually(t, time.Minute, func() error { // Just after another gateway's write it may count as late.
				if answer := in.Admin(0).Do(t, "POST", "/v1/imports", batch).Want(t, 200); !strings.Contains(string(answer.Body), `"retained"`) {
					return fmt.Errorf("%v", answer)
				}
				return nil
			})
			admin("GET "+key, "").WantBody(t, before.Body).WantSameVersion(t, before)
		}
	}

	// What goes on puts the end off, or leaves it.
	until := retainedUntil(t, admin("HEAD kept/old", ""))
	for _, step := range [][]string{
		{"POST kept/old?append", "a"}, {"PATCH kept/old?offset=11", "b"}, {"POST kept/old?tier=cold", ""}, {"POST kept/old?expiry", "", "Quarry-TTL: none"},
		{"POST kept/old?mtime", "", "Quarry-Mtime: 2001-01-01T00:00:00Z", "Quarry-Type-Hint: text/csv"},
		{"PUT kept/old?import", `{"size": 13, "after": 12, "replace": true, "etag": "forged", ` + past + "}\nc"},
	} {
		admin(step[0], step[1], step[2:]...).Want(t, 200)
		next := retainedUntil(t, admin("HEAD kept/old", ""))
		if next.Before(until) {
			t.Fatalf("after %s the retention ends at %v, and not at %v", step[0], next, until)
		}
		until = next
	}
	testcluster.Eventually(t, time.Minute, func() error { // It may lose to the repacker.
		if answer := admin("POST kept/old?repack", ""); answer.Status != 200 {
			return fmt.Errorf("%v", answer)
		}
		return nil
	})
	if read := admin("GET kept/old", "").WantBody(t, []byte("0123456789abc")); read.Header.Get("ETag") == `"forged"` {
		t.Error("an import has chosen the ETag")
	}
	admin("PUT kept/later", "").Want(t, 200)
	admin("DELETE kept/later", "").Want(t, 204)
}

func TestARetentionEnds(t *testing.T) {
	in := newIntake(t, `{"rules": [{"prefix": "", "retain_seconds": 1}]}`)
	until := retainedUntil(t, in.send("POST f?append", "line").Want(t, 200))
	testcluster.Eventually(t, time.Minute, func() error {
		if answer := in.send("DELETE f", ""); answer.Status != 204 {
			return fmt.Errorf("%v", answer)
		}
		return nil
	})
	if early := time.Until(until); early > 0 {
		t.Errorf("the file was deleted %v early", early)
	}
	for _, seconds := range []string{"-1", "1.5", `"1d"`, "4000000000"} {
		in.configure(`{"rules": [{"prefix": "", "retain_seconds": `+seconds+`}]}`).WantError(t, 400, "bad_request")
	}
}

func TestAClientThatCannotSeeASettingDoesNotLoseIt(t *testing.T) {
	const both = `{"rules": [{"prefix": "", "retain_seconds": 3600, "index": true}]}`
	in := newIntake(t, both)
	in.send("PUT f", "kept").Want(t, 200)
	unnamed := func(method, path, body string) testcluster.Answer {
		return in.Admin(0).Do(t, method, path, []byte(body), "User-Agent: Go-http-client/1.1", "Accept-Encoding: identity")
	}
	for _, rules := range []string{`[]`, `[{"prefix": "", "index": true}]`, `[{"prefix": "", "retain_seconds": 3600}]`} {
		unnamed("PUT", "/v1/buckets/"+in.bucket, `{"rules": `+rules+`}`).WantError(t, 400, "bad_request")
	}
	unnamed("PUT", "/v1/buckets/"+in.bucket, both).Want(t, 200)
	unnamed("PUT", "/v1/buckets/"+in.bucket, `{"trash_seconds": 60}`).Want(t, 200)
	wanted := `{"files": [{"name": "` + in.bucket + `/f"}]}`
	if answer := unnamed("POST", "/v1/exports", wanted).Want(t, 200); !strings.HasSuffix(string(answer.Body), "kept") {
		t.Errorf("while the rule stands it is sent %v", answer)
	}
	in.Admin(0).Do(t, "PUT", "/v1/buckets/"+in.bucket, []byte(`{"rules": []}`)).Want(t, 200)
	if answer := unnamed("POST", "/v1/exports", wanted).Want(t, 200); !strings.Contains(string(answer.Body), "upgrade this program") {
		t.Errorf("it is sent %v", answer)
	}
	if answer := in.Admin(0).Do(t, "POST", "/v1/exports", []byte(wanted)).Want(t, 200); !strings.HasSuffix(string(answer.Body), "kept") {
		t.Errorf("any other is sent %v", answer)
	}
}
