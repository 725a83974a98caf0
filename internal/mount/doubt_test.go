package mount

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"golang.org/x/sync/semaphore"

	"fernhill.example/quarry/client"
)

// mountInDoubt has a gateway that answers the first change of "log" with 503, and later ones with 412. It lists the file 7 as "log.1".
func mountInDoubt(t *testing.T) *Mount {
	t.Helper()
	var changes atomic.Int32
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		describeSeven(w)
		switch {
		case r.Method == http.MethodHead || !strings.HasSuffix(r.URL.Path, "/log"):
			_, _ = fmt.Fprint(w, `{"files": [{"key": "log.1", "file_id": "7"}]}`)
		case changes.Add(1) == 1:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	}))
	return mountOf(t, gateway)
}

func describeSeven(w http.ResponseWriter) {
	for _, name := range []string{"Quarry-File-Id", "Quarry-Version", "Quarry-Size", "Quarry-Offset"} {
		w.Header().Set(name, "7")
	}
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
}

func mountOf(t *testing.T, gateway *httptest.Server) *Mount {
	t.Helper()
	t.Cleanup(gateway.Close)
	c, err := client.New(client.Cluster{Gateways: []string{gateway.URL}, Token: "token"}, client.Options{RetryFor: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	return &Mount{ctx: t.Context(), client: c, unsent: semaphore.NewWeighted(unsentBytes), options: Options{Bucket: "default", Warn: func(error) {}}}
}

func rootOf(m *Mount) *folder {
	root := newFolder(m)
	fs.NewNodeFS(root, &fs.Options{})
	return root
}

func TestACreationJoinsAnotherHostsAfterAnAttemptInDoubt(t *testing.T) {
	if info, err := rootOf(mountInDoubt(t)).createOrJoin("log", syscall.O_APPEND, fileMode); err != nil || info.FileID != "7" {
		t.Errorf("it opens the file %q: %v", info.FileID, err)
	}
	if _, err := rootOf(mountInDoubt(t)).createOrJoin("log", syscall.O_EXCL, fileMode); err == nil {
		t.Error("it succeeds with O_EXCL")
	}
}

func TestAnAppendFollowsARenameAfterAnAttemptInDoubt(t *testing.T) {
	m := mountInDoubt(t)
	file := m.open.acquire(m, location{"default", "log"}, "7", 0)
	if err := file.writes.send(run{offset: atEnd, data: []byte("line\n")}); err != nil {
		t.Error(err)
	}
}

func TestTheRestOfACallFailsIfAnotherHostHasComeBetween(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if describeSeven(w); r.Header.Get("Quarry-If-Size") != "" {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
	}))
	m, text := mountOf(t, gateway), strings.Repeat("x", piecePages)
	first, hidden := call{thread: 1, counted: true, durable: true}, call{durable: true}
	for name, test := range map[string]struct {
		start string
		calls [2]call
		want  error
	}{
		"within a line":         {text, [2]call{first, first}, errTorn},
		"between lines":         {text + "\n", [2]call{first, first}, errTorn},
		"between calls":         {text, [2]call{first, {thread: 1, earlier: 1, counted: true, durable: true}}, nil},
		"hidden, within a line": {text, [2]call{hidden, hidden}, errTorn},
		"hidden, after a line":  {text + "\n", [2]call{hidden, hidden}, nil},
		"hidden, without lines": {text + "\x00", [2]call{hidden, hidden}, nil},
		"hidden and short":      {text[1:], [2]call{hidden, hidden}, nil},
	} {
		file, w := m.open.acquire(m, location{"default", "log"}, "7", 0), &writer{onlyWrites: true}
		var err error
		for i, text := range []string{test.start, "end\n"} {
			test.calls[i].writer = w
			err = cmp.Or(file.writes.add(run{offset: atEnd, data: []byte(text)}, test.calls[i]), file.writes.failureOf(w))
		}
		if m.open.release(file); !errors.Is(err, test.want) {
			t.Errorf("%s, the second piece gets %v", name, err)
		}
	}
}
