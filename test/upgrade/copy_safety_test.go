package upgrade

import (
	"maps"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func beginMove(t *testing.T, program string) *move {
	m := &move{t: t, from: testcluster.Start(t, testcluster.Options{Shards: 2, Program: program}), names: map[string]bool{}}
	m.to = m.from.Beside(t, testcluster.Options{Shards: 2})
	return m
}

func TestACopyNamesTheOwnersAndAnchorsThatItGuesses(t *testing.T) {
	t.Parallel()
	m := beginMove(t, testcluster.Release(t, releases[0]))
	m.do(m.from, "PUT", "/v1/buckets/audit", []byte(`{"rules": [{"prefix": "app", "ttl_seconds": 864000}]}`))
	m.write("POST", "audit/app.log", "?append", []byte("line\n"), "Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified")
	m.write("PUT", "audit/salaries", "", []byte("secret"))
	m.link("audit/salaries", "default/link")
	m.write("DELETE", "audit/salaries", "", nil)
	for _, name := range []string{"audit/app.log", "default/link"} {
		t.Run(name, func(t *testing.T) { (&move{t: t, from: m.from, to: m.to}).sync(0, name) })
	}
}

func TestACopyOfFormat5NamesTheAnchorsThatItGuesses(t *testing.T) {
	t.Parallel()
	m := beginMove(t, testcluster.Release(t, movedByCopying[1]))
	m.do(m.from, "PUT", "/v1/buckets/audit", []byte(`{"rules": [{"prefix": "app", "ttl_seconds": 864000}]}`))
	m.write("POST", "audit/app.log", "?append", []byte("line\n"), "Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified")
	m.sync(0, "audit/app.log")
}

func TestACopyDeletesNothingOfAnotherSourceWithoutAnID(t *testing.T) {
	t.Parallel()
	program := testcluster.Release(t, movedByCopying[1])
	m := beginMove(t, program)
	m.do(m.from, "PUT", "/v1/buckets/alpha", nil)
	m.write("PUT", "alpha/file", "", []byte("first"))
	m.sync(0, "Copied and verified 1 name")
	m.from = m.to.Beside(t, testcluster.Options{Shards: 2, Program: program})
	m.write("PUT", "default/file", "", []byte("second"))
	m.sync(0, "and 0 were deleted", "--overwrite", "--delete")
	m.do(m.to, "GET", pathOf("alpha/file"), nil).WantBody(t, []byte("first"))
}

func TestACopyOfWhatMaySlideDoesNotExpireFirst(t *testing.T) {
	t.Parallel()
	m := beginMove(t, testcluster.Release(t, movedByCopying[1]))
	m.do(m.from, "PUT", "/v1/buckets/audit", []byte(`{"rules": [{"prefix": "app", "ttl_seconds": 864000}]}`))
	for _, name := range []string{"audit/app.log", "audit/other.log"} {
		m.write("POST", name, "?append", []byte("line\n"), "Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified")
	}
	m.sync(0, "Copied and verified 2 names")
	for name := range m.names {
		there := m.do(m.from, "HEAD", pathOf(name), nil).Expiry(t)
		want, slack := there, time.Duration(0)
		if name == "audit/app.log" { // Its rule may have given that expiry, and counts from the last write here. The source shows that in seconds.
			want, slack = there.Add((864000-3600)*time.Second).Truncate(time.Second), time.Millisecond
		}
		here := m.do(m.to, "HEAD", pathOf(name), nil).Expiry(t)
		if here.Before(want) || here.After(want.Add(slack)) {
			t.Errorf("%s expires at %v, and its original at %v", name, here, there)
		}
		if later := m.do(m.to, "POST", pathOf(name)+"?append", []byte("next\n")).Expiry(t); !later.After(here) {
			t.Errorf("an append has not put off the expiry of %s", name)
		}
	}
	m.sync(1, "audit/app.log: was written later here", "--overwrite") // That may be within the second of its original.
}

func TestACopyOfAnEarlierReleaseKeepsAForeignLinkClosed(t *testing.T) {
	t.Parallel()
	m := beginMove(t, testcluster.Release(t, releases[0]))
	m.do(m.from, "PUT", "/v1/buckets/audit", nil)
	m.write("PUT", "audit/salaries", "", []byte("secret"))
	m.link("audit/salaries", "default/link")
	m.write("DELETE", "audit/salaries", "", nil)
	m.sync(0, "default/link")
	for _, cluster := range []*testcluster.Cluster{m.from, m.to} {
		var key struct{ Token string }
		m.do(cluster, "POST", "/v1/keys", []byte(`{"name": "a reader", "right": "read", "buckets": ["default"]}`)).Decode(t, &key)
		testcluster.Endpoint{URL: cluster.Gateways[0], Token: key.Token}.Do(t, "GET", pathOf("default/link"), nil).Want(t, 403)
	}
}

func TestLimitedKeysReadInACopyWhatTheyReadInItsSource(t *testing.T) {
	t.Parallel()
	for _, commit := range slices.Concat(movedByCopying, releases) {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			m := beginMove(t, testcluster.Release(t, commit))
			m.fillWithLinks()
			m.sync(0, "Copied and verified 8 names")
			m.do(m.from, "POST", "/v1/keys", []byte(`{"name": "quarry sync --from (temporary)", "right": "read", "buckets": ["audit"]}`))
			m.sync(0, "8 were here already", "--overwrite")
			var left struct{ Keys []struct{ Name string } }
			if m.do(m.from, "GET", "/v1/keys", nil).Decode(t, &left); len(left.Keys) > 0 {
				t.Errorf("the source is left with the keys %v", left.Keys)
			}
			if there, here := m.limitedReads(m.from), m.limitedReads(m.to); !maps.Equal(there, here) {
				t.Errorf("a limited key gets %v from the source, and %v from the copy", there, here)
			}
		})
	}
}

func (m *move) fillWithLinks() {
	m.do(m.from, "PUT", "/v1/buckets/audit", nil)
	for _, name := range []string{"default/log", "default/rotated", "default/moved", "default/shared", "audit/left once", "audit/left twice"} {
		m.write("POST", name, "?append", []byte("first\n"))
		m.write("POST", name, "?append", []byte("second\n"))
	}
	m.link("default/shared", "audit/listed first")
	m.link("audit/left once", "default/only link")
	m.link("audit/left twice", "default/link 1")
	m.link("audit/left twice", "default/link 2")
	for name, newName := range map[string]string{"default/rotated": "default/rotated.1", "default/moved": "audit/moved"} {
		m.write("POST", name, "?rename="+testcluster.Escape(newName), nil)
		delete(m.names, name)
		m.names[newName] = true
	}
	for _, name := range []string{"audit/left once", "audit/left twice"} {
		m.write("DELETE", name, "", nil)
		delete(m.names, name)
	}
	m.write("POST", "default/only link", "?append", []byte("third\n"))
}

// limitedReads returns the status of each name for a key that lists its buckets.
func (m *move) limitedReads(cluster *testcluster.Cluster) map[string]int {
	var key struct{ Token string }
	m.do(cluster, "POST", "/v1/keys", []byte(`{"name": "a reader", "right": "read", "buckets": ["audit", "default"]}`)).Decode(m.t, &key)
	statuses := map[string]int{}
	for name := range m.names {
		statuses[name] = testcluster.Endpoint{URL: cluster.Gateways[0], Token: key.Token}.Do(m.t, "GET", pathOf(name), nil).Status
	}
	return statuses
}

func TestACopyOfAnEarlierReleaseNeedsItsWritersStopped(t *testing.T) {
	t.Parallel()
	for _, commit := range slices.Concat(movedByCopying, releases) {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			m := beginMove(t, testcluster.Release(t, commit))
			m.write("PUT", "default/log", "", []byte("line"))
			wantOutput(t, m.to, 1, "--writers-stopped", "sync", "--from", m.from.Dir)
			m.write("POST", "default/log", "?rename=default%2Flog.1", nil)
			wantOutput(t, m.to, 1, "--delete is refused", "sync", "--from", m.from.Dir, "--delete")
			m.do(m.to, "GET", pathOf("default/log"), nil).WantBody(t, []byte("line"))
			m.sync(0, "and 1 were deleted", "--delete")
			m.do(m.to, "GET", pathOf("default/log.1"), nil).WantBody(t, []byte("line"))
		})
	}
}

func TestACopyTellsItsOwnFilesFromTheWorkOfClients(t *testing.T) {
	t.Parallel()
	m := beginMove(t, testcluster.Binary(t))
	m.keepAPinnedCopyThroughARotation()
	m.tellCopiesFromWork()
}

func (m *move) keepAPinnedCopyThroughARotation() {
	m.write("PUT", "default/log", "", []byte("evidence"), "Quarry-TTL: 5000")
	m.sync(0, "Copied and verified 1 name")
	m.do(m.to, "POST", pathOf("default/log")+"?expiry", nil, "Quarry-TTL: none")
	m.write("POST", "default/log", "?rename=default%2Flog.1", nil)
	m.write("PUT", "default/log", "", []byte("later"))
	m.sync(1, "default/log: was written later here", "--overwrite")
	m.do(m.to, "GET", pathOf("default/log"), nil).WantBody(m.t, []byte("evidence"))
	m.do(m.to, "DELETE", pathOf("default/log"), nil)
	m.sync(0, "Copied and verified 1 name")
}

func (m *move) tellCopiesFromWork() {
	names := []string{"default/untouched", "default/rewritten", "default/linked", "default/mortal"}
	for _, name := range names {
		m.write("PUT", name+".old", "", []byte("old"))
		m.write("PUT", name, "", []byte("young"))
	}
	m.link("default/untouched", "default/second name")
	m.sync(0, "Copied and verified 9 names")
	m.do(m.to, "PUT", pathOf("default/rewritten"), []byte("YOUNG"))
	m.do(m.to, "POST", pathOf("default/linked")+"?link=default%2Fmine", nil, newIdempotencyKey())
	m.do(m.to, "POST", pathOf("default/mortal")+"?expiry", nil, "Quarry-TTL: 5000")
	for _, name := range names {
		m.write("POST", name+".old", "?rename="+testcluster.Escape(name), nil)
	}
	m.sync(1, "3 differences", "--overwrite")
	for i, content := range []string{"old", "YOUNG", "young", "young"} {
		m.do(m.to, "GET", pathOf(names[i]), nil).WantBody(m.t, []byte(content))
	}
}
