package mount

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"

	"fernhill.example/quarry/client"
)

func TestAnOpenUncoversNoBytesOfASyncedAppend(t *testing.T) {
	m := mountOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		t.Error("the mount fetches a byte with which to raise the kernel's size")
		w.WriteHeader(http.StatusForbidden)
	})))
	found := opening{at: location{"default", "log"}, info: client.Info{FileID: "7", Size: 7}}
	m.newHandle(found, syscall.O_WRONLY|syscall.O_APPEND|syscall.O_SYNC, 0)
	if errno := (&file{m: m, id: "7"}).prepareCache(m.newHandle(found, syscall.O_RDONLY, 0), found, 0, 0); errno != 0 {
		t.Error(errno)
	}
}

func TestAnOpenDoesNotRelyOnASizeThatTheKernelMayHaveDiscarded(t *testing.T) {
	var fetched atomic.Bool
	m := mountOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fetched.Store(true)
		w.WriteHeader(http.StatusForbidden)
	})))
	found := opening{at: location{"default", "log"}, info: client.Info{FileID: "7", Size: 7}}
	errno := (&file{m: m, id: "7"}).prepareCache(m.newHandle(found, syscall.O_RDONLY, 7), found, 7, 0)
	if errno != 0 || !fetched.Load() {
		t.Errorf("the open gives %d, and has asked for the last byte: %t", errno, fetched.Load())
	}
}
