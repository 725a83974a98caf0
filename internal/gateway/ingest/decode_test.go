package ingest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
)

var arrival = time.Date(2031, 2, 3, 4, 5, 6, 0, time.UTC)

// decoded is what a body comes to: each file's lines, and the report.
type decoded struct {
	Report
	files   map[string]string
	undated bool
}

func fillBatch(protocol *Protocol, template, contentType, encoding string, body []byte) (*batch, error) {
	t, err := parseTemplate(template)
	if err != nil {
		return nil, err
	}
	b := newBatch(t, protocol, arrival, &allowance{ctx: context.Background(), claim: new(flow.NewSemaphore(task.System(), 1<<30).Claim(flow.NoKey))})
	return b, protocol.fill(b, body, contentType, encoding)
}

func decode(protocol *Protocol, template, contentType string, body []byte) (decoded, error) {
	return decodeEncoded(protocol, template, contentType, "", body)
}

func decodeEncoded(protocol *Protocol, template, contentType, encoding string, body []byte) (decoded, error) {
	b, err := fillBatch(protocol, template, contentType, encoding, body)
	defer b.release()
	if err != nil {
		return decoded{}, err
	}
	d := decoded{b.report, map[string]string{}, b.undated}
	for _, f := range b.files {
		for _, piece := range f.pieces {
			if len(*piece) > maxLineBytes || len(*piece) > pieceBytes && bytes.Count(*piece, []byte("\n")) > 1 || !bytes.HasSuffix(*piece, []byte("\n")) {
				return d, fmt.Errorf("a piece of %d bytes is too long, or tears a line", len(*piece))
			}
			d.files[f.key] += string(*piece)
		}
	}
	return d, nil
}

// example is a body, and the lines and rejections that it must give under the template {service}/{hour}.
type example struct {
	name, contentType, body string
	files                   map[string]string
	rejected                []int
}

func checkExamples(t *testing.T, protocol *Protocol, examples []example) {
	for _, e := range examples {
		t.Run(e.name, func(t *testing.T) {
			got, err := decode(protocol, "{service}/{hour}", e.contentType, []byte(e.body))
			if e.files == nil {
				if !errors.Is(err, files.ErrInvalid) {
					t.Fatalf("got %v and %q, want a refusal", err, got.files)
				}
				return
			}
			var rejected []int
			for _, r := range got.Rejected {
				rejected = append(rejected, r.Record)
			}
			if err != nil || !maps.Equal(got.files, e.files) || !slices.Equal(rejected, e.rejected) {
				t.Fatalf("error %v, rejections %v, want %v\n got %.999s\nwant %.999s", err, got.Rejected, e.rejected, got.files, e.files)
			}
		})
	}
}

// fuzzDecoder holds any body to what is promised of all: each record is one line or one rejection, and stays under the fixed prefix.
func fuzzDecoder(f *testing.F, protocol *Protocol, contentType string, examples []example, encode func([]byte) []byte) {
	for _, e := range examples {
		if len(e.body) < 4<<10 {
			f.Add([]byte(e.body))
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		got, err := decode(protocol, "fixed/{service}/{a.b}/{date}", contentType, encode(body))
		if errors.Is(err, files.ErrInvalid) || errors.Is(err, files.ErrTooLarge) {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		lines := 0
		for key, content := range got.files {
			if fits, _ := path.Match("fixed/?*/?*/?*", key); !fits || path.Clean(key) != key || !utf8.ValidString(key) || len(key) > files.MaxKeyBytes {
				t.Fatalf("the key %q", key)
			}
			for line := range strings.Lines(content) {
				if lines++; contentType != "" && !json.Valid([]byte(line)) {
					t.Fatalf("the line %q is not JSON", line)
				}
			}
		}
		if lines != got.Stored() || got.actions != nil && len(got.actions) != got.Records {
			t.Fatalf("%d lines, but the report is %+v", lines, got.Report)
		}
	})
}

func TestValuesFillOnePartOfThePath(t *testing.T) {
	for value, want := range map[string]string{
		`"a/b"`: "a%2Fb", `"a\/b"`: "a%2Fb", `"a%2Fb"`: "a%252Fb", `".."`: "%2E%2E", `"."`: "%2E", `"../x"`: "..%2Fx", `"a\\b"`: "a%5Cb", `"a\nb\u0000"`: "a%0Ab%00",
		"\"\xff\"": "%FF", `"Köln 1"`: "Köln 1", `404`: "404", `true`: "true", `""`: "unknown", `null`: "unknown", `[1]`: "unknown", `{"a":1}`: "unknown",
	} {
		got, err := decode(Lines, "p/{v}/x", jsonType, []byte(`{"v":`+value+`}`))
		if err != nil || got.files["p/"+want+"/x"] == "" {
			t.Errorf("%s gave %q and %v, want %s", value, got.files, err, want)
		}
	}
}

func TestFlawedTemplatesAreRefused(t *testing.T) {
	for _, template := range []string{"", "{", "}", "a{}", "{a{b}}", "{a}}", "a\n", "\xff", strings.Repeat("a", maxTemplateBytes+1)} {
		if err := CheckTemplate(template); !errors.Is(err, files.ErrInvalid) {
			t.Errorf("%q got %v", template, err)
		}
	}
}

func TestARequestIsBounded(t *testing.T) {
	services := func(count int) (body []byte) {
		for i := range count {
			body = fmt.Appendf(body, "{\"service\":%d}\n", i)
		}
		return body
	}
	if got, err := decode(Lines, DefaultTemplate, "", services(maxFiles)); err != nil || len(got.files) != maxFiles {
		t.Fatalf("%d files, %v", len(got.files), err)
	}
	longLabels := `{"streams":[{"stream":{"a":"` + strings.Repeat("x", 512<<10) + `"},"values":[` + strings.Repeat(`["1",""],`, 300) + `["1",""]]}]}`
	for _, c := range []struct {
		protocol *Protocol
		body     []byte
		want     error
	}{
		{Lines, services(maxFiles + 1), errManyFiles},
		{Lines, bytes.Repeat([]byte("a\n"), maxRecords+1), errManyRecords},
		{Loki, []byte(longLabels), errManyBytes},
		{Loki, compressed(make([]byte, files.MaxIngestBytes+1)), files.ErrLongRecords},
	} {
		if _, err := decode(c.protocol, DefaultTemplate, "", c.body); !errors.Is(err, c.want) {
			t.Errorf("got %v, want %v", err, c.want)
		}
	}
}
