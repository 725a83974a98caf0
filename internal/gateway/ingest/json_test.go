package ingest

import (
	"encoding/json"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/jsonscan"
)

func FuzzJSONAgreesWithTheStandardLibrary(f *testing.F) {
	for _, seed := range []string{
		otlpResource, lokiStream, `{"a\u00e9\n":[-0.5e+3,true,false,null,{}]} `, `"\ud800"`, "\"\xff\x7f 12345678\x1f\"", `"\x"`, `"\u12"`, `01`, `1.`, `-`, `[1,]`, `{"a"}`, `{,}`, "nul", "", "1\x00",
		strings.Repeat("[", jsonscan.MaxDepth) + strings.Repeat("]", jsonscan.MaxDepth), strings.Repeat("[", jsonscan.MaxDepth+1) + strings.Repeat("]", jsonscan.MaxDepth+1),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := checkJSON(text); (err == nil) != json.Valid(text) {
			t.Fatalf("%q got %v", text, err)
		}
		var back string
		if err := json.Unmarshal(appendString(nil, text), &back); err != nil || back != strings.ToValidUTF8(string(text), "\ufffd") {
			t.Fatalf("%q came back as %q, %v", text, back, err)
		}
	})
}
