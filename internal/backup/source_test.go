package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/timeindex"
)

type modelFile struct {
	names          []string
	content        string
	rewrite, stamp uint64
	modified       int64
	// unchanged is how much it has of the rewrite version before.
	unchanged int64
}

// source is a cluster of one bucket, as a backup sees it.
type source struct {
	mu     sync.Mutex
	random *rand.Rand
	files  map[uint64]modelFile
	// feed has the file of each change, and takeovers the name that it has given to one.
	feed      []uint64
	takeovers []string
	stale     bool
	// floor is the feed's length at the last restart.
	floor int
	// lost is a file whose bytes cannot be read.
	lost uint64
	// meanwhile, if set, precedes each request.
	meanwhile func()
	// now, if set, dates the answers.
	now func() time.Time
}

func (s *source) someName() string {
	return fmt.Sprint("b/", strings.Repeat("x", s.random.IntN(3)*90), s.random.IntN(25))
}

func (s *source) someBytes(length int) string {
	return strings.Repeat(fmt.Sprint(s.random.Uint32(), " "), length)[:length]
}

func (s *source) set(id uint64, f modelFile, name string) {
	if s.files[id] = f; len(f.names) == 0 {
		delete(s.files, id)
	}
	s.feed, s.takeovers = append(s.feed, id), append(s.takeovers, name)
}

func (s *source) find(name string) uint64 {
	for id, f := range s.files {
		if slices.Contains(f.names, name) {
			return id
		}
	}
	return 0
}

func (s *source) unlink(name string) {
	if id := s.find(name); id != 0 {
		f := s.files[id]
		f.names, f.stamp = slices.DeleteFunc(slices.Clone(f.names), func(other string) bool { return other == name }), f.stamp+1
		s.set(id, f, "")
	}
}

func (s *source) link(id uint64, name string) {
	s.unlink(name)
	f := s.files[id]
	f.names, f.stamp = append(slices.Clone(f.names), name), f.stamp+1
	s.set(id, f, name)
}

// change puts, appends, overwrites, links, renames or deletes.
func (s *source) change() {
	name, other, now := s.someName(), s.someName(), int64(len(s.feed)+1)
	id := s.find(name)
	f := s.files[id]
	switch kind := s.random.IntN(8); {
	case id == 0 || kind == 0:
		id = uint64(now)<<shardBits | uint64(1+s.random.IntN(3))
		s.files[id] = modelFile{content: s.someBytes([]int{0, 5, 50, 500, 50, 5, sharedBlockBytes}[s.random.IntN(7)]), modified: now}
		s.link(id, name)
	case kind <= 2:
		s.append(id)
	case kind <= 4:
		f.unchanged = int64(len(f.content) - s.random.IntN(min(len(f.content), 9)+1))
		f.content, f.rewrite, f.modified = f.content[:f.unchanged]+s.someBytes(9), f.rewrite+1, now
		s.set(id, f, "")
	case kind == 5:
		s.unlink(name)
	case s.find(other) != id:
		if s.link(id, other); kind == 6 {
			s.unlink(name)
		}
	}
}

func (s *source) append(id uint64) {
	f := s.files[id]
	f.content, f.modified = f.content+s.someBytes(7), int64(len(s.feed)+1)
	s.set(id, f, "")
}

func (s *source) counted(id uint64) client.Counted {
	f := s.files[id]
	return client.Counted{Content: client.Content{FileID: id, RewriteVersion: f.rewrite, Size: int64(len(f.content))}, Modified: time.Unix(f.modified, 0).UTC(), Stamp: f.stamp}
}

// RoundTrip needs no network.
func (s *source) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.meanwhile != nil {
		s.meanwhile()
	}
	var request struct {
		Files    []client.Wanted
		From, To string
	}
	if r.Body != nil && r.ContentLength != 0 {
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			return nil, err
		}
	}
	w := httptest.NewRecorder()
	if s.now != nil {
		w.Header().Set("Quarry-Time", s.now().Format(http.TimeFormat))
	}
	for _, wanted := range request.Files {
		s.export(wanted, w.Body)
	}
	if request.Files != nil {
		return w.Result(), nil
	}
	err := json.NewEncoder(w).Encode(s.answer(r, request.From, request.To))
	return w.Result(), err
}

func (s *source) answer(r *http.Request, from, to string) any {
	const pageFiles = 16
	after := r.URL.Query().Get("after")
	switch path, query := r.URL.Path, r.URL.RawQuery; {
	case query == "cluster":
		return client.Identity{ID: "test", Version: protocol.Version}
	case query == "cursor":
		return map[string]string{"cursor": fmt.Sprint(len(s.feed))}
	case path == "/v1/buckets":
		return map[string][]string{"buckets": {"b"}}
	case path == "/v1/buckets/b":
		return map[string][]string{"rules": {}}
	case path == "/v1/changes":
		return s.changes(from, to)
	case path == "/v1/census":
		var page client.CensusPage
		for _, id := range slices.Sorted(maps.Keys(s.files)) {
			if key := fmt.Sprintf("%020d", id); key > after && len(page.Files) < pageFiles {
				page.Files, page.Next = append(page.Files, s.counted(id)), key
			}
		}
		return page
	}
	var files []client.Named
	var next string
	for _, name := range slices.Sorted(maps.Keys(s.byName())) {
		if key := strings.TrimPrefix(name, "b/"); key > after && len(files) < pageFiles {
			files, next = append(files, client.Named{Key: key, FileID: s.find(name)}), key
		}
	}
	return map[string]any{"files": files, "next": next}
}

// changes gives the takeovers if there is no end. A stale feed says so only after its first page.
func (s *source) changes(from, to string) (page client.ChangesPage) {
	first, _ := strconv.Atoi(from)
	end, _ := strconv.Atoi(to)
	switch {
	case from == "stale":
		return client.ChangesPage{Stale: true}
	case first < s.floor:
		return client.ChangesPage{Stale: true, Restarted: true}
	case s.stale:
		page.Next = "stale"
	}
	if to == "" {
		page.Names = slices.DeleteFunc(slices.Clone(s.takeovers[first:]), func(name string) bool { return name == "" })
		return page
	}
	for _, id := range s.feed[first:end] {
		if _, there := s.files[id]; there {
			page.Files = append(page.Files, s.counted(id))
		} else {
			page.Gone = append(page.Gone, client.Gone{FileID: id})
		}
	}
	return page
}

func (s *source) export(wanted client.Wanted, to *bytes.Buffer) {
	id := wanted.FileID
	if wanted.Name != "" {
		id = s.find(wanted.Name)
	}
	f, there := s.files[id]
	c := s.counted(id)
	file := client.Exported{Content: c.Content, Stamp: c.Stamp, AsOf: 1, Description: f.description()}
	switch {
	case !there:
		file = client.Exported{Refusal: &client.Error{Code: client.ErrNotFound}}
	case wanted.SkipBytes:
		file.From = file.Size
	case id == s.lost:
		file = client.Exported{Refusal: &client.Error{Code: client.ErrDataLost}}
	case wanted.FileID == id && wanted.RewriteVersion == f.rewrite && wanted.Size > 0 && wanted.Size <= c.Size:
		file.From = wanted.Size
	case wanted.Earlier != nil && wanted.Earlier.RewriteVersion+1 == f.rewrite:
		file.Unchanged = []client.ByteRange{{Length: min(f.unchanged, sharedBlockBytes-9)}}
	}
	if file.Size > file.From {
		file.Times = timeindex.Of(timeindex.Run{Length: file.Size - file.From, First: f.modified, Last: f.modified})
	}
	_ = json.NewEncoder(to).Encode(file) // It has nothing that can fail.
	for part := range client.Between(file.Unchanged, file.From, file.Size) {
		to.WriteString(f.content[part.Offset:][:part.Length])
	}
}

func (f modelFile) description() client.Description {
	return client.Description{Names: f.names, Modified: time.Unix(f.modified, 0).UTC(), Tags: map[string]string{"stamp": fmt.Sprint(f.stamp)}}
}

// restoredFile is what a restore would write under a name.
type restoredFile struct {
	id             uint64
	content, stamp string
	modified       int64
}

func (s *source) byName() map[string]restoredFile {
	files := map[string]restoredFile{}
	for id, f := range s.files {
		for _, name := range f.names {
			files[name] = restoredFile{id, f.content, fmt.Sprint(f.stamp), f.modified}
		}
	}
	return files
}
