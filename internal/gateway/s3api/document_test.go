package s3api

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/budget"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Each request here has decoded its document, and waits for a shard.
func TestDecodedDocumentsStayWithinTheirMemory(t *testing.T) {
	d := New(Config{Memory: budget.LeastBytes}).(*handler)
	var waiting []*completion
	send := func(text string) error {
		x := &exchange{handler: d, ctx: t.Context(), signature: &signature{payload: unsignedPayload}}
		x.r, waiting = httptest.NewRequest(http.MethodPost, "/", strings.NewReader(text)), append(waiting, &completion{})
		return x.readDocument(waiting[len(waiting)-1])
	}
	before := heapBytes()
	part := fmt.Sprintf("<Part><PartNumber>10000</PartNumber><ETag>%034d</ETag><ChecksumSHA512>%086d==</ChecksumSHA512></Part>", 0, 0)
	if err := send("<C>" + strings.Repeat(part, catalog.MaxParts) + "</C>"); err != nil {
		t.Fatalf("the longest completion: %v", err)
	}
	for range 40 {
		if err := send("<C><Part>" + strings.Repeat("<a/>", 100_000) + "</Part></C>"); err != nil && !errors.Is(err, files.ErrOverloaded) {
			t.Fatal(err)
		}
	}
	if held := heapBytes() - before; held > d.Memory.Of(budget.Documents) {
		t.Fatalf("%d documents hold %d MiB", len(waiting), held>>20)
	}
	runtime.KeepAlive(waiting)
}

func TestADecodedLifecycleStaysWithinItsCharge(t *testing.T) {
	x := &exchange{handler: New(Config{Memory: budget.LeastBytes}).(*handler), ctx: t.Context(), signature: &signature{payload: unsignedPayload}}
	x.r = httptest.NewRequest(http.MethodPut, "/", strings.NewReader("<L>"+strings.Repeat("<Rule/>", 300_000)+"</L>"))
	var document lifecycle
	before := heapBytes()
	_ = x.readDocument(&document) // It is refused here or later.
	if held := heapBytes() - before; held > x.document.Held() {
		t.Errorf("it holds %d MiB, and is charged %d", held>>20, x.document.Held()>>20)
	}
	runtime.KeepAlive(document)
}
