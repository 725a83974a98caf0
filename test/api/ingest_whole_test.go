package api_test

import (
	"bytes"
	"compress/zlib"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

// shipments wrap a text, which is a JSON string, in each protocol.
var shipments = map[string]func(text []byte) (path, body string){
	"lines": func(text []byte) (string, string) {
		return "", fmt.Sprintf(`{"time":"2030-01-01T10:00:00Z","message":%s}`, text)
	},
	"bulk": func(text []byte) (string, string) {
		return "/_bulk", fmt.Sprintf("{\"index\":{}}\n{\"message\":%s}", text)
	},
	"otlp": func(text []byte) (string, string) {
		return "/v1/logs", fmt.Sprintf(otlpRecords, fmt.Sprintf(`{"body":{"stringValue":%s}}`, text))
	},
	"loki": func(text []byte) (string, string) {
		return "/loki/api/v1/push", fmt.Sprintf(lokiEntries, fmt.Sprintf(`["0",%s]`, text))
	},
}

func (in intake) ship(protocol, key, text string) {
	quoted, _ := json.Marshal(text) // It is a string.
	path, body := shipments[protocol](quoted)
	in.post(0, path+"?key="+key, body, asJSON).Want(in.T, []int{200, 204}[strings.Count(protocol, "loki")])
}

func TestNoLineOfAMiBIsDroppedForItsEnvelope(t *testing.T) {
	in := newIntake(t, "")
	var random strings.Builder // It stays long when it is compressed.
	for random.Len() < 7*mib {
		random.WriteString(rand.Text())
	}
	for protocol := range shipments {
		want := []string{"first", strings.Repeat("\x00", mib), random.String(), "last"}
		for _, text := range want {
			in.ship(protocol, protocol, text)
		}
		for range 2 {
			lines := bytes.SplitAfter(in.get(protocol).Want(t, 200).Body, []byte("\n"))
			for i, text := range want {
				var record struct{ Message, Body, Line string }
				if err := json.Unmarshal(lines[i], &record); err != nil || record.Message+record.Body+record.Line != text {
					t.Fatalf("%s: line %d is %.100q: %v", protocol, i, lines[i], err)
				}
			}
			in.Gateway(0).Do(t, "POST", "/v1/files/"+in.bucket+"/"+protocol+"?repack", nil).Want(t, 200)
		}
	}
}

func TestARequestOfWhichNothingWasStoredIsNoSuccess(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "log"}`)
	in.Gateway(0).Do(t, "PUT", "/v1/files/"+in.bucket+"/packed", []byte("packed"), "Content-Encoding: gzip").Want(t, 200)
	for protocol, wrap := range shipments {
		path, tooLong := wrap([]byte(`"` + strings.Repeat("x", 8*mib) + `"`))
		_, sound := wrap([]byte(`"x"`))
		for query, body := range map[string]string{"": tooLong, "?key=packed": sound} {
			status, reason := 400, "record 0"
			if protocol == "bulk" { // Its items have their own statuses.
				status, reason = 200, `"status":400`
			}
			if answer := in.post(0, path+query, body, asJSON).Want(t, status); answer.Int(t, "Quarry-Rejected") != 1 || !bytes.Contains(answer.Body, []byte(reason)) {
				t.Error(protocol, answer)
			}
		}
	}
	in.post(0, "", "", asJSON).Want(t, 200)
	in.get("log").Want(t, 404)
}

func TestABulkBodyIsARetryIfAllItsDocumentsHaveIDs(t *testing.T) {
	in := newIntake(t, "")
	for key, c := range map[string]struct {
		second string
		lines  int
	}{"all": {`"_id":2`, 2}, "some": {"", 4}, "empty": {`"_id":""`, 4}} {
		for gateway := range 2 {
			in.post(gateway, "/_bulk?key="+key, `{"create":{"_id":"1"}}`+"\n{}\n"+`{"index":{`+c.second+"}}\n{}\n").Want(t, 200)
		}
		if file := in.get(key); bytes.Count(file.Body, []byte("\n")) != c.lines {
			t.Error(key, file)
		}
	}
}

func TestIngestTakesDeflate(t *testing.T) {
	in := newIntake(t, `{"ingest_key": "log"}`)
	var packed bytes.Buffer
	packer := zlib.NewWriter(&packed)
	if _, err := packer.Write([]byte("a line\n")); err != nil || packer.Close() != nil {
		t.Fatal(err)
	}
	in.post(0, "", packed.String(), "Content-Encoding: deflate").Want(t, 200)
	in.get("log").WantBody(t, []byte("a line\n"))
	if refusal := in.post(0, "", "a", "Content-Encoding: br").Want(t, 415); !strings.Contains(refusal.Header.Get("Accept-Encoding"), "deflate") {
		t.Error(refusal.Header)
	}
}
