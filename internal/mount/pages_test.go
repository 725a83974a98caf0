package mount

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
)

func TestAnInodeTakesAnotherVersionOnlyBeforeItHasBeenRead(t *testing.T) {
	rewritten := client.Info{RewriteVersion: 1, Size: 7}
	for name, test := range map[string]struct {
		history func(*pages)
		suits   bool
	}{
		"unread":                {func(*pages) {}, true},
		"once longer":           {func(p *pages) { p.most.Store(8) }, false},
		"read":                  {func(p *pages) { p.noteRead(client.Info{}) }, false},
		"read, then truncated":  {func(p *pages) { p.noteRead(client.Info{}); p.most.Store(8); p.truncated() }, true},
		"paged, then truncated": {func(p *pages) { p.used = true; p.truncated() }, false},
	} {
		var p pages
		if test.history(&p); p.suits(rewritten) != test.suits || !p.suits(client.Info{Size: 9}) {
			t.Errorf("%s, it suits the rewrite: %t", name, p.suits(rewritten))
		}
	}
}

func TestAnOpenDoesNotRelyOnASizeThatTheKernelMayHaveDiscarded(t *testing.T) {
	var fetched atomic.Bool
	m := mountOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fetched.Store(true)
		w.WriteHeader(http.StatusForbidden)
	})))
	found, f := opening{at: location{"default", "log"}, info: client.Info{FileID: "7", Size: 7}}, &file{m: m, id: "7", pages: pages{short: -1}}
	f.tell(found.info)
	f.newHandle(found, syscall.O_RDONLY, 7)
	if err := f.pushSize(found); err == nil || !fetched.Load() {
		t.Errorf("the open gives %v, and has asked for the last byte: %t", err, fetched.Load())
	}
}
