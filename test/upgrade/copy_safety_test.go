package upgrade

import (
	"testing"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func beginMove(t *testing.T, program string) *move {
	m := &move{t: t, from: testcluster.Start(t, testcluster.Options{Shards: 2, Program: program}), names: map[string]bool{}}
	m.to = m.from.Beside(t, testcluster.Options{Shards: 2})
	return m
}

func TestACopyNamesTheOwnersAndAnchorsThatItGuesses(t *testing.T) {
	t.Parallel()
	m := beginMove(t, testcluster.Release(t, movedByCopying[1]))
	m.do(m.from, "PUT", "/v1/buckets/audit", []byte(`{"rules": [{"prefix": "app", "ttl_seconds": 864000}]}`))
	m.write("POST", "audit/app.log", "?append", []byte("line\n"), "Quarry-TTL: 3600", "Quarry-TTL-Anchor: modified")
	m.write("PUT", "audit/salaries", "", []byte("secret"))
	m.link("audit/salaries", "default/link")
	m.write("DELETE", "audit/salaries", "", nil)
	for _, name := range []string{"audit/app.log", "default/link"} {
		t.Run(name, func(t *testing.T) { (&move{t: t, from: m.from, to: m.to}).sync(0, name) })
	}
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
		if here := m.do(m.to, "HEAD", pathOf(name), nil).Expiry(t); !here.Equal(there) {
			t.Errorf("%s expires at %v, and its original at %v", name, here, there)
		}
		if here := m.do(m.to, "POST", pathOf(name)+"?append", []byte("next\n")).Expiry(t); !here.After(there) {
			t.Errorf("an append has not put off the expiry of %s", name)
		}
	}
	m.sync(1, "audit/app.log: was written later here", "--overwrite") // That may be within the second of its original.
}

func TestACopyOfAnEarlierReleaseKeepsAForeignLinkClosed(t *testing.T) {
	knownbug.Open(t, "sync-from-opens-a-foreign-link")
	t.Parallel()
	m := beginMove(t, testcluster.Release(t, movedByCopying[1]))
	m.do(m.from, "PUT", "/v1/buckets/audit", nil)
	m.write("PUT", "audit/salaries", "", []byte("secret"))
	m.link("audit/salaries", "default/link")
	m.write("DELETE", "audit/salaries", "", nil)
	m.sync(0, "default/link")
	var key struct{ Token string }
	m.do(m.to, "POST", "/v1/keys", []byte(`{"name": "a reader", "right": "read", "buckets": ["default"]}`)).Decode(t, &key)
	testcluster.Endpoint{URL: m.to.Gateways[0], Token: key.Token}.Do(t, "GET", pathOf("default/link"), nil).Want(t, 403)
}

func TestACopyIntoAnUnfinishedUpgradeFollowsARenameOverAYoungerFile(t *testing.T) {
	knownbug.Open(t, "sync-from-before-the-finish-spares-its-own-copy")
	t.Parallel()
	m := &move{t: t, from: testcluster.Start(t, testcluster.Options{Shards: 2}), names: map[string]bool{}}
	m.to = m.from.Beside(t, testcluster.Options{Shards: 2, Program: testcluster.LastRelease(t)})
	for _, node := range m.to.Nodes {
		node.Install(t, testcluster.Binary(t))
		m.to.WaitHealthy(t)
	}
	m.to.UseProgram(testcluster.Binary(t))
	m.write("PUT", "default/staged", "", []byte("staged"))
	m.write("PUT", "default/index", "", []byte("index"))
	m.sync(0, "Copied and verified 2 names")
	m.write("POST", "default/staged", "?rename=default%2Findex", nil)
	m.sync(0, "Copied and verified 1 name", "--overwrite", "--delete")
}
