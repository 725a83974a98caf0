//go:build tools

package mount_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// wantNoZeros holds back the bytes for a sendfile, while another host appends and another thread looks the name up.
// Before that, the open log goes through a history.
func wantNoZeros(t *testing.T, history func(h host, log *os.File)) {
	t.Helper()
	cluster := shared.Get(t)
	stored, gateway := cluster.File(t, t.Name()+"/log"), proxyTo(t, cluster)
	var meanwhile atomic.Pointer[func()]
	gateway.ModifyResponse = func(answer *http.Response) error {
		if answer.Request.Method == http.MethodGet {
			if do := meanwhile.Swap(nil); do != nil {
				(*do)()
			}
		}
		return nil
	}
	stored.Put([]byte(strings.Repeat("line\n", 100)))
	h := mountBehind(t, cluster, httptest.NewServer(gateway))
	history(h, h.open("log", os.O_RDONLY))
	for range 20 { // Once the bytes come, the reader races the kernel's drop of its page.
		log, lookup := h.open("log", os.O_RDONLY), make(chan error, 1)
		meanwhile.Store(new(func() {
			stored.Append([]byte("more\n"))
			go func() { lookup <- unix.Access(h.path("log"), unix.F_OK) }()
			time.Sleep(stall / 8)
		}))
		got, err := sendRest(t, log)
		if err != nil || meanwhile.Load() != nil || strings.Contains(got, "\x00") {
			t.Fatalf("sendfile gives %d bytes, with %d zeros: %v", len(got), strings.Count(got, "\x00"), err)
		}
		check(t, <-lookup)
	}
}

func TestSendfileThatCrossesALookupGetsNoZeros(t *testing.T) {
	t.Parallel()
	wantNoZeros(t, func(host, *os.File) {})
}

func TestSendfileGetsNoZerosFromAFileThatWasOnceLonger(t *testing.T) {
	t.Parallel()
	wantNoZeros(t, func(_ host, log *os.File) {
		shared.Get(t).File(t, t.Name()+"/log").Put([]byte("line\n"))
		if got, err := sendPage(t, log, 0); got != "line\n" && (got != "" || !errors.Is(err, syscall.ESTALE)) {
			t.Errorf("sendfile gives %q: %v", got, err)
		}
	})
}

func TestSendfileGetsNoZerosBesideASyncedAppender(t *testing.T) {
	wantNoZeros(t, func(h host, _ *os.File) { h.open("log", os.O_WRONLY|os.O_APPEND|os.O_SYNC) })
}

// wantOneVersionAroundAStall has a readv stall at its last buffer, while the file is replaced and another thread reads it.
func wantOneVersionAroundAStall(t *testing.T, h host) {
	t.Helper()
	const buffers, each = 300, 10
	source, end := mappedEnd(t)
	stored, got := shared.Get(t).File(t, t.Name()+"/f"), make([]byte, buffers*each)
	stored.Put(bytes.Repeat([]byte("a"), 1<<20))
	descriptor := int(h.open("f", os.O_RDONLY).Fd())

	var call sync.WaitGroup
	defer call.Wait()
	defer source.pause()()
	call.Go(func() {
		n, err := unix.Preadv(descriptor, append(slices.Collect(slices.Chunk(got, each)), end), 0)
		if got = got[:min(max(n, 1), len(got))]; err != nil || bytes.Count(got, got[:1]) != len(got) {
			t.Errorf("a read has %d bytes, of which %d are of its first version: %v", n, bytes.Count(got, got[:1]), err)
		}
	})
	time.Sleep(stall)
	stored.Put(bytes.Repeat([]byte("b"), 1<<20))
	_, err := unix.Pread(descriptor, make([]byte, 1), 0)
	check(t, err)
}

func TestAReadvThatStallsBesideAnotherThreadKeepsItsVersion(t *testing.T) {
	wantOneVersionAroundAStall(t, mount(t, shared.Get(t)))
}

func TestAHiddenReadvThatStallsBesideAnotherThreadKeepsItsVersion(t *testing.T) {
	wantOneVersionAroundAStall(t, mountHidden(t, shared.Get(t)))
}
