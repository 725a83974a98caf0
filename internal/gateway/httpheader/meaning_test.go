package httpheader

import (
	"net/http"
	"testing"
)

func BenchmarkTheHeadersOfAnAppend(b *testing.B) {
	header := http.Header{"Authorization": {"a"}, "Idempotency-Key": {"k"}, "Content-Length": {"1"}, "User-Agent": {"a"}, "Accept-Encoding": {"identity"}}
	for b.Loop() {
		for name, values := range header {
			if Asks(name, values) {
				b.Fatal(name, "asks for something")
			}
		}
	}
}
