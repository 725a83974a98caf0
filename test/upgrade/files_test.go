package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// fill stores a file of each kind under the prefix. Background repacking is paused, so each stays as it is left.
func (a *archive) fill(prefix string) {
	a.fillLayouts(prefix)
	a.fillNames(prefix)
	a.fillExpiries(prefix)
	a.fillThroughS3(prefix)
	a.makeKeys(prefix)
}

func staged(e testcluster.Extent) bool     { return e.Staged }
func packed(e testcluster.Extent) bool     { return !e.Staged && e.Redundancy == "3 copies" }
func compressed(e testcluster.Extent) bool { return e.Encoding == "zstd" }
func striped(e testcluster.Extent) bool    { return strings.Contains(e.Redundancy, "+") }

func (a *archive) wantExtents(key string, kinds ...func(testcluster.Extent) bool) {
	a.t.Helper()
	for _, kind := range kinds {
		if layout := a.layout(key); !slices.ContainsFunc(layout.Extents, kind) {
			a.t.Fatalf("%s lacks a kind of extent: %+v", key, layout)
		}
	}
}

// repack goes on until the file has such an extent: stripes need all stores to be up.
func (a *archive) repack(key string, kind func(testcluster.Extent) bool) {
	a.t.Helper()
	testcluster.Eventually(a.t, testcluster.Timeout, func() error {
		answer := a.ask(a.Gateway(0), "POST", target(key)+"?repack", nil)
		if layout := a.layout(key); answer.Status != http.StatusOK || !slices.ContainsFunc(layout.Extents, kind) {
			return fmt.Errorf("%v, and the layout is %+v", answer, layout)
		}
		return nil
	})
}

func (a *archive) appendLines(key string) {
	for line := range 8 {
		a.append(key, bytes.Repeat(fmt.Appendf(nil, "%s says %d\n", key, line), 200))
	}
}

func (a *archive) overwrite(key string, offset int, patch []byte) {
	content := a.content(key)
	content = append(content, make([]byte, max(0, offset+len(patch)-len(content)))...)
	copy(content[offset:], patch)
	a.expect(content, key)
	a.write("PATCH", key, fmt.Sprint("?offset=", offset), patch)
}

func (a *archive) fillLayouts(p string) {
	a.put(p+"empty", nil)
	a.put(p+"typed é+ %.txt", []byte("text"), "Content-Type: text/plain", "Cache-Control: no-store", "Content-Disposition: inline")
	a.put(p+"encoded", []byte("as it was sent"), "Content-Encoding: br")
	a.put(p+"large", testcluster.Content(p+"large", 9<<20+1))
	a.wantExtents(p+"large", packed)

	a.appendLines(p + "staged")
	a.wantExtents(p+"staged", staged)
	a.appendLines(p + "repacked")
	a.repack(p+"repacked", compressed)

	a.appendLines(p + "edited")
	a.repack(p+"edited", compressed)
	a.overwrite(p+"edited", 1000, []byte("in the middle"))
	a.write("POST", p+"edited", "?truncate=9000", nil)
	a.expect(a.content(p + "edited")[:9000], p+"edited")
	a.overwrite(p+"edited", 100_000, []byte("after a gap"))
	a.wantExtents(p+"edited", compressed, staged)

	a.put(p+"cold", testcluster.Content(p+"cold", 3<<20))
	a.write("POST", p+"cold", "?tier=cold", nil)
	a.repack(p+"cold", striped)
	a.append(p+"cold", []byte("behind the stripes"))
	a.put(p+"cooling", testcluster.Content(p+"cooling", 2<<20))
	a.write("POST", p+"cooling", "?tier=cold", nil)
}

func (a *archive) link(from, to string) {
	a.dateByName(a.write("POST", from, "?link="+argument(to), nil), to)
	a.expect(a.content(from), from, to)
}

func (a *archive) rename(from, to string) {
	a.dateByName(a.write("POST", from, "?rename="+argument(to), nil), to)
	a.expect(a.content(from), to)
	a.files[from] = nil
}

func (a *archive) delete(key string) {
	a.write("DELETE", key, "", nil)
	a.files[key] = nil
}

// nameSets are enough for some links and renames to stay in their shard, and for others to leave it.
const nameSets = 6

func (a *archive) fillNames(prefix string) {
	for set := range nameSets {
		p := fmt.Sprint(prefix, set, "/")
		for _, name := range []string{"linked", "unlinked", "moved", "replacing", "replaced", "deleted"} {
			a.put(p+name, []byte(p+name))
		}
		if set == 0 {
			time.Sleep(time.Second) // So that a name's time differs from its file's.
		}
		a.link(p+"linked", p+"link")
		a.link(p+"unlinked", p+"last name")
		a.delete(p + "unlinked")
		a.rename(p+"moved", p+"renamed")
		a.rename(p+"replacing", p+"replaced")
		a.delete(p + "deleted")
	}
}

func (a *archive) fillExpiries(p string) {
	a.put(p+"day", []byte("day"), "Quarry-TTL: 86400").Expiry(a.t)
	a.put(p+"sliding", []byte("sliding"), "Quarry-TTL: 86400", "Quarry-TTL-Anchor: modified").Expiry(a.t)
	a.put(p+"dated", []byte("dated"), "Quarry-Expires-At: 2150-01-02T03:04:05.678Z").Expiry(a.t)
	a.put(p+"made permanent", []byte("permanent"), "Quarry-TTL: 600")
	a.write("POST", p+"made permanent", "?expiry", nil, "Quarry-TTL: none")
	a.put("debug/"+p+"by rule", []byte("rule")).Expiry(a.t)
	a.put("debug/"+p+"exempt", []byte("exempt"), "Quarry-TTL: none")
	expiry := a.put(p+"expired", []byte("expired"), "Quarry-TTL: 1").Expiry(a.t)
	a.awaitExpiry(target(p+"expired"), expiry)
	a.files[p+"expired"] = nil
}

// awaitExpiry holds that a file goes, and not before its time.
func (a *archive) awaitExpiry(target string, expiry time.Time) {
	testcluster.Eventually(a.t, testcluster.Timeout, func() error {
		if !a.expired(target, expiry) {
			return fmt.Errorf("%s has outlived %v", target, expiry)
		}
		return nil
	})
}

func (a *archive) expired(target string, expiry time.Time) bool {
	answer := a.ask(a.Gateway(0), "GET", target, nil)
	if answer.Status == http.StatusNotFound && time.Now().After(expiry) {
		return true
	}
	answer.Want(a.t, http.StatusOK)
	return false
}

// change goes on working with the files that fill has left under the prefix.
func (a *archive) change(p string) {
	for _, name := range []string{"empty", "large", "staged", "repacked", "edited", "cold", "sliding", "s3/whole", "s3/parts"} {
		before := a.get(p+name, "")
		after := a.append(p+name, []byte("after the upgrade")).WantSame(a.t, before, "Quarry-File-Id", "Quarry-Rewrite-Version")
		if after.Int(a.t, "Quarry-Version") <= before.Int(a.t, "Quarry-Version") || after.Header.Get("ETag") == before.Header.Get("ETag") {
			a.t.Fatalf("%s: an append made %v of %v", p+name, after.Header, before.Header)
		}
		if name == "sliding" && !after.Expiry(a.t).After(before.Expiry(a.t)) {
			a.t.Fatalf("%s: an append no longer moves the expiry", p+name)
		}
		a.overwrite(p+name, 3, []byte("new"))
	}
	a.put(p+"dated", []byte("replaced"), "If-Match: "+a.files[p+"dated"].headers.Get("ETag"))
	a.write("POST", p+"day", "?expiry", nil, "Quarry-TTL: none")
	a.expect(a.content(p+"day"), p+"day")
	a.repack(p+"staged", compressed)
	a.write("POST", p+"cold", "?tier=hot", nil)
	a.repack(p+"cold", packed)
	for set := range nameSets {
		p := fmt.Sprint(p, set, "/")
		a.append(p+"link", []byte("under both names"))
		a.expect(a.content(p+"link"), p+"linked")
		a.rename(p+"renamed", p+"moved")
		a.delete(p + "last name")
		a.wantNewID(a.append(p+"deleted", []byte("another file")))
	}
}

func (a *archive) wantNewID(created testcluster.Answer) {
	for key, file := range a.files {
		if id := created.Header.Get("Quarry-File-Id"); file != nil && file.headers.Get("Quarry-File-Id") == id {
			a.t.Fatalf("%s got the id %s of %s", created.Request, id, key)
		}
	}
}

// turnLogs writes until every meta node has dropped the Raft log that it has now. What was stored
// before then lives on only in the records of the key-value store, and is not replayed at a start.
func (a *archive) turnLogs() {
	var segments []string
	for _, node := range a.Role("meta") {
		found, _ := filepath.Glob(filepath.Join(node.Dir, "log", "*.log")) // The pattern is valid.
		segments = append(segments, slices.Min(found))
	}
	bulky := "Content-Disposition: " + strings.Repeat("x", 8000)
	testcluster.Eventually(a.t, testcluster.Timeout, func() error {
		testcluster.Concurrently(a.t, 64, 2048, func(index int) error {
			answer, err := a.File(a.t, fmt.Sprint("bulky/", index%64)).Once(a.t.Context(), "PUT", "", nil, bulky)
			if err == nil && answer.Status != http.StatusOK {
				err = errors.New(answer.String())
			}
			return err
		})
		for _, segment := range segments {
			if _, err := os.Stat(segment); err == nil {
				return fmt.Errorf("%s is still there", segment)
			}
		}
		return nil
	})
}
