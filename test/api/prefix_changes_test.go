package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

type changedFile struct {
	Key        string
	Size       int
	ID         string `json:"file_id"`
	Gone       bool
	FormerKeys []string `json:"former_keys"`
}

type prefixChanges struct {
	Files           []changedFile
	Next            string
	More, List, Gap bool
}

// team is a bucket, and a key that may read what begins with team/ there.
type team struct {
	t             *testing.T
	bucket        string
	admin, reader testcluster.Endpoint
}

func newTeam(t *testing.T, bucket string) team {
	t.Parallel()
	m := team{t: t, bucket: bucket, admin: shared.Get(t).Admin(0)}
	m.admin.Do(t, "PUT", "/v1/buckets/"+bucket, nil).Want(t, http.StatusOK)
	m.reader = m.newReader()
	return m
}

func (m team) newReader() testcluster.Endpoint {
	var key struct{ Token string }
	scope := fmt.Appendf(nil, `{"name": "team", "right": "read", "buckets": [%q], "prefix": "team/"}`, m.bucket)
	m.admin.Do(m.t, "POST", "/v1/keys", scope).Want(m.t, http.StatusOK).Decode(m.t, &key)
	reader := m.admin
	reader.Token = key.Token
	return reader
}

func (m team) post(target, body string) (id string) {
	m.t.Helper()
	return m.admin.Do(m.t, "POST", "/v1/files/"+strings.ReplaceAll(target, "$", m.bucket), []byte(body)).Want(m.t, http.StatusOK).Header.Get("Quarry-File-Id")
}

func (m team) get(query string, status int) (page prefixChanges) {
	m.t.Helper()
	answer := m.reader.Do(m.t, "GET", "/v1/files/"+m.bucket+"/?"+query, nil).Want(m.t, status)
	if strings.Contains(string(answer.Body), "secret") && status != http.StatusForbidden {
		m.t.Errorf("?%s tells of %s", query, answer.Body)
	}
	if status == http.StatusOK && !strings.HasPrefix(query, "grep") {
		answer.Decode(m.t, &page)
	}
	return page
}

func TestTheFeedOfAPrefixTellsNothingBeyondAKeysRights(t *testing.T) {
	m := newTeam(t, "feed-rights")
	first := m.get("changes&prefix=team/logs/", http.StatusOK)
	if !first.List || first.Gap || first.Next == "" {
		t.Fatalf("the first answer is %+v", first)
	}
	moved, hidden := m.post("$/team/logs/moved?append", "1\n"), m.post("$/team/logs/hidden?append", "1\n")
	m.post("$/team/logs/moved?rename=$/team/old/moved", "")
	m.post("$/team/logs/hidden?rename=$/secret/hidden", "")
	m.post("$/secret/hidden?append", "secret\n")
	arrived := m.post("$/secret/arrived?append", "12\n")
	m.post("$/secret/arrived?link=$/secret/too", "")
	m.post("$/secret/arrived?rename=$/team/logs/arrived", "")
	foreign := m.post("default/secret-of-feed?append", "secret\n")
	m.post("default/secret-of-feed?link=$/team/logs/guest", "")
	m.post("default/secret-of-feed?link=$/team/logs/guest-2", "")
	m.post("$/team/logs/guest-2?rename=$/team/logs/guest-3", "")

	page := m.get("changes&prefix=team/logs/&after="+first.Next, http.StatusOK)
	if page.List { // A shard has changed its leader.
		page.Files = append(slices.DeleteFunc(page.Files, func(f changedFile) bool { return f.ID == arrived }), changedFile{Key: "team/logs/arrived", Size: 3, ID: arrived})
	}
	slices.SortFunc(page.Files, func(a, b changedFile) int { return strings.Compare(a.Key, b.Key) })
	want := []changedFile{
		{"team/logs/arrived", 3, arrived, false, nil},
		{"team/logs/hidden", 2, hidden, true, []string{"team/logs/hidden"}},
		{"team/logs/moved", 2, moved, true, []string{"team/logs/moved"}},
	}
	if fmt.Sprint(page.Files) != fmt.Sprint(want) || page.Gap {
		t.Errorf("the feed has %+v, want %+v", page, want)
	}
	for id, key := range map[string]string{moved: "team/old/moved", arrived: "team/logs/arrived", hidden: "", foreign: "", "1": "", "18446744073709551615": ""} {
		found, status := m.get("list&prefix=team/logs/&file="+id, http.StatusOK).Files, http.StatusOK
		if key == "" {
			status = http.StatusNotFound
		}
		if len(found) != min(len(key), 1) || key != "" && found[0].Key != key {
			t.Errorf("the file %s is found as %+v, want %q", id, found, key)
		}
		m.get("grep=&prefix=team/&file="+id, status)
	}
	for _, query := range []string{"changes", "changes&prefix=secret/", "list&file=" + hidden, "grep=&file=" + hidden} {
		m.get(query, http.StatusForbidden)
	}
	for _, query := range []string{"changes&after=x", "changes&after=" + first.Next[:len(first.Next)-2], "list&file=0", "grep=&file=a"} {
		m.get(query+"&prefix=team/", http.StatusBadRequest)
	}
}

func TestAKeyLearnsNoNameThatEndedBeforeItWasMade(t *testing.T) {
	m := newTeam(t, "feed-history")
	cursor := m.get("changes&prefix=team/", http.StatusOK).Next
	m.post("$/team/secret?append", "1\n")
	m.admin.Do(t, "DELETE", "/v1/files/feed-history/team/secret", nil).Want(t, http.StatusNoContent)
	m.reader = m.newReader()
	// Were the answers to differ, the key could spell the name out.
	for _, prefix := range []string{"team/", "team/s", "team/x"} {
		page := m.get("changes&prefix="+prefix+"&after="+cursor, http.StatusOK)
		if !page.Gap || !page.List || len(page.Files) > 0 {
			t.Errorf("the feed of %s has %+v", prefix, page)
		}
		if page = m.get("changes&prefix="+prefix+"&after="+page.Next, http.StatusOK); page.Gap {
			t.Errorf("from the key's own cursor, the feed of %s has %+v", prefix, page)
		}
	}
}
