//go:build tools

package mount_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

// madeUpPage answers a listing of a million names.
func madeUpPage(query url.Values) client.Page {
	const names = 1_000_000
	prefix := query.Get("prefix")
	after, _ := strconv.Atoi(strings.TrimPrefix(query.Get("after"), prefix))
	limit, _ := strconv.Atoi(query.Get("limit"))
	var page client.Page
	for i := after + 1; i <= min(after+limit, names); i++ {
		page.Next = fmt.Sprintf("%s%07d", prefix, i)
		page.Files = append(page.Files, client.Entry{Key: page.Next})
	}
	return page
}

// mountHuge has the folders 1 to 5, which are 40 days old. A proxy then gives each a million names, and counts those that it lists.
func mountHuge(t *testing.T) (_ host, listed *atomic.Int64) {
	t.Helper()
	cluster, listed := shared.Get(t), new(atomic.Int64)
	mount(t, cluster).shell("mkdir -p {1..5}; touch -d '40 days ago' *")
	address, err := url.Parse(cluster.Gateways[0])
	check(t, err)
	gateway := httputil.NewSingleHostReverseProxy(address)
	return mountBehind(t, cluster, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		prefix := query.Get("prefix")
		if strings.Count(prefix, "/") < 2 {
			gateway.ServeHTTP(w, r)
			return
		}
		page := madeUpPage(query)
		listed.Add(int64(len(page.Files)))
		_ = json.NewEncoder(w).Encode(page)
	}))), listed
}

func TestStatsOfHugeFoldersListLittleAndShowNoOldTime(t *testing.T) {
	t.Parallel()
	h, listed := mountHuge(t)
	began := time.Now()
	h.want("ls -l >/dev/null; for i in {1..5}; do mkdir -p 1; test -d 1; done; find * -maxdepth 0 -mtime +1", "")
	if most := 250_000 + 20_000*int64(time.Since(began).Seconds()+1); listed.Load() > most {
		t.Errorf("%d names were listed, want at most %d", listed.Load(), most)
	}
}

// That is how tar tells whether a folder has changed as it was read.
func TestAHugeFolderKeepsItsCtimeWhileItIsOpen(t *testing.T) {
	t.Parallel()
	h, _ := mountHuge(t)
	folder := h.open("1", syscall.O_DIRECTORY)
	var before, after syscall.Stat_t
	check(t, syscall.Fstat(int(folder.Fd()), &before))
	check(t, syscall.Fstat(int(folder.Fd()), &after))
	if before.Ctim != after.Ctim || before.Mtim == after.Mtim {
		t.Errorf("the ctime goes from %v to %v, and the mtime from %v to %v", before.Ctim, after.Ctim, before.Mtim, after.Mtim)
	}
}

func TestStatsOfAFolderDoNotEachWaitForAStoppedShard(t *testing.T) {
	t.Parallel()
	const stats, waitForEach = 100, 2 * time.Second
	h, began := mountBesideStoppedShard(t), time.Now()
	for range stats {
		check(t, syscall.Stat(h.dir, new(syscall.Stat_t)))
		if took := time.Since(began); took > stats*waitForEach/2 {
			t.Fatalf("they have taken %v", took)
		}
	}
}
