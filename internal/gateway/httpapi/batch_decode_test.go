package httpapi

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
)

func writeKey(t testing.TB) *keyring.Key {
	key, err := keyring.New(task.System(), nil, config.Secrets{AuthorityTokenHash: config.HashToken("token")}).ByToken(t.Context(), "token")
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func FuzzDecodeBatch(f *testing.F) {
	f.Add([]byte("default/a 4\nIdempotency-Key: k\n\none\ndefault/b%20c 1\r\nquarry-ttl: 1.5\r\nIf-Match: a, *\r\n\r\nx"))
	f.Add([]byte("default/a 0\nQuarry-Expires-At: 2030-01-01T00:00:00Z\nQuarry-If-Size: 7\nQuarry-If-File-Id: 9\n\n"))
	f.Add([]byte("default/a 9223372036854775807\n\n"))
	key := writeKey(f)
	f.Fuzz(func(t *testing.T, body []byte) {
		appends, err := decodeBatch(body, key)
		if err != nil {
			if status := problemOf(err).Status; appends != nil || status != http.StatusBadRequest && status != http.StatusRequestEntityTooLarge {
				t.Fatalf("%d appends with status %d: %v", len(appends), status, err)
			}
			return
		}
		if len(appends) > files.MaxBatchAppends || len(body) > 0 && !bytes.HasSuffix(body, appends[len(appends)-1].Data) {
			t.Fatalf("%d appends, which must end where the body does", len(appends))
		}
		if len(body) > 0 {
			if cut, err := decodeBatch(body[:len(body)-1], key); err == nil {
				t.Fatalf("without its last byte, the body still has %d appends", len(cut))
			}
		}
	})
}

// Whatever an append's name and data hold, they are never taken for the batch's own lines.
func FuzzBatchKeepsNamesAndData(f *testing.F) {
	f.Add("default/a b\n%", []byte("\n\ndefault/b 1\n\nx"))
	key := writeKey(f)
	f.Fuzz(func(t *testing.T, name string, data []byte) {
		name = name[:min(len(name), files.MaxKeyBytes)]
		one := fmt.Sprintf("%s %d\nIdempotency-Key: k\n\n%s", url.PathEscape(name), len(data), data)
		appends, err := decodeBatch([]byte(strings.Repeat(one, 2)), key)
		if err != nil || len(appends) != 2 {
			t.Fatalf("%d appends, %v", len(appends), err)
		}
		for _, a := range appends {
			if a.Name != name || a.IdempotencyKey != "k" || !bytes.Equal(a.Data, data) {
				t.Fatalf("decoded %+v", a)
			}
		}
	})
}
