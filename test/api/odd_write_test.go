package api_test

import (
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

func TestAKeyThatOnlyAppendsCannotLetCachesServeAFile(t *testing.T) {
	file, _ := begin(t)
	var key struct{ Token string }
	shared.Get(t).Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "shipper", "right": "append"}`)).Want(t, 200).Decode(t, &key)
	shipper := file.Via(testcluster.Endpoint{URL: file.Gateway.URL, Token: key.Token})
	for _, caching := range []string{"public", "no-cache, S-MaxAge=600", "max-age=600", "must-revalidate"} {
		shipper.Do("POST", "?append", tenBytes, "Cache-Control: "+caching).WantError(t, 403, "forbidden")
		if result := sendBatch(t, shipper.Gateway, batched(file, "x", "Cache-Control: "+caching))[0]; result.Status != 403 {
			t.Errorf("in a batch, %q gets %d", caching, result.Status)
		}
	}
	file.WantMissing()
	shipper.Append(tenBytes, "Cache-Control: no-cache", "Content-Type: text/plain")
}

func TestAnEmptyOverwritePastTheEndGrowsTheFile(t *testing.T) {
	file, _ := begin(t)
	file.Put([]byte("abc"))
	wantHeader(t, file.Must("PATCH", "?offset=1", nil), "Quarry-Size", "3")
	wantHeader(t, file.Must("PATCH", "?offset=5", nil), "Quarry-Size", "5")
	file.Append([]byte("d"))
	if got := string(file.Must("GET", "", nil).Body); got != "abc\x00\x00d" {
		t.Errorf("got %q", got)
	}
}

func TestNoBytesAreNoEncodedBody(t *testing.T) {
	file, _ := begin(t)
	for _, encoding := range []string{"gzip", "zstd"} {
		file.Do("POST", "?append", nil, "Content-Encoding: "+encoding).WantError(t, 400, "bad_request")
	}
	file.WantMissing()
}

func TestPragmaIsNotKeptAsCacheControl(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes, "Pragma: no-cache")
	wantHeader(t, file.Head(), "Cache-Control", "")
	file.Put(tenBytes, "Pragma: no-cache", "Cache-Control: no-cache")
	wantHeader(t, file.Head(), "Cache-Control", "no-cache")
}

func TestATruncationIgnoresNoDigestAndAShareNoBody(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	file.Do("POST", "?truncate=3", nil, "Content-MD5: AAAAAAAAAAAAAAAAAAAAAA==").Want(t, 400)
	file.Must("GET", "", nil).WantBody(t, tenBytes)
	file.Must("POST", "?truncate=3", nil, "Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==")
	file.Gateway.Do(t, "POST", "/v1/shares/default/", []byte(`{"seconds": 5}`)).WantError(t, 400, "bad_request")
	file.Gateway.Do(t, "POST", "/v1/shares/default/", []byte(`{}`)).Want(t, 200)
}
