package ingest

import (
	"errors"
	"net/http"
	"testing"

	"fernhill.example/quarry/internal/gateway/files"
)

func TestADeclaredCharsetIsDecodedOrRefused(t *testing.T) {
	for charset, body := range map[string]string{
		"utf-16le": "\xf6\x00\n\x00", "UTF-16BE": "\x00\xf6\x00\n", "utf-16": "\xfe\xff\x00\xf6", `"ISO-8859-1"`: "\xf6", "utf-8": "ö", "us-ascii": "ö",
	} {
		if got, err := decode(Lines, "log", "text/plain; charset="+charset, []byte(body)); err != nil || got.files["log"] != "ö\n" {
			t.Errorf("%s gives %q and %v", charset, got.files["log"], err)
		}
	}
	for _, charset := range []string{"utf-32", "iso-2022-kr"} {
		if _, err := decode(Lines, "log", "text/plain; charset="+charset, []byte("line")); !errors.Is(err, files.ErrUnsupportedEncoding) {
			t.Errorf("%s gives %v", charset, err)
		}
	}
}

func TestAWhollyRejectedBulkRequestHasAnErrorForEachItem(t *testing.T) {
	got, err := decode(Bulk("", ""), "log", jsonType, []byte("{\"delete\":{}}\n"))
	if header := (http.Header{}); err != nil || got.Describe(header) != nil || header.Get("Quarry-Rejected") != "1" {
		t.Errorf("got %v, and the headers %v", err, header)
	}
}
