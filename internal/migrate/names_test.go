package migrate_test

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

func isImport(r *http.Request) bool { return r.URL.Path == "/v1/imports" }

func (s side) link(name, newName string)   { must(s.file(name).Link(s.t.Context(), s.file(newName))) }
func (s side) rename(name, newName string) { must(s.file(name).Rename(s.t.Context(), s.file(newName))) }
func (s side) remove(name string)          { s.must(s.file(name).Delete(s.t.Context())) }
func (s side) id(name string) string       { return must(s.file(name).Stat(s.t.Context())).FileID }

func (m *move) wantEqual() {
	m.to.t.Helper()
	if from, to := m.from.state(), m.to.state(); !maps.Equal(from, to) {
		m.to.t.Fatalf("the source has\n%q, and the copy\n%q", from, to)
	}
}

// withoutCensus makes a cluster look like one of the releases that have no exports.
type withoutCensus struct{}

func (withoutCensus) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/census" {
		return &http.Response{StatusCode: http.StatusNotFound, Body: io.NopCloser(strings.NewReader(`{"error": {"code": "not_found"}}`))}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

func fromBothKindsOfSource(t *testing.T, test func(*testing.T, *move)) {
	t.Parallel()
	for name, transport := range map[string]http.RoundTripper{"exports": nil, "earlier": withoutCensus{}} {
		t.Run(name, func(t *testing.T) {
			m := begin(t)
			m.toSource = transport
			m.from.bucket("other", `{}`)
			m.from.bucket("work", `{}`)
			test(t, m)
		})
	}
}

func TestARemovedLinkGetsNoLaterContent(t *testing.T) {
	fromBothKindsOfSource(t, func(t *testing.T, m *move) {
		m.from.put("default/first", "a")
		m.from.put("work/report", "published")
		m.from.link("work/report", "default/latest")
		m.from.link("work/report", "default/report")
		m.from.link("work/report", "other/report")
		m.once(isImport, func() {
			m.from.remove("default/report")
			m.from.put("work/report", "secret")
			m.from.put("default/report", "withdrawn")
		})
		m.sync(migrate.Options{}, results{})
		m.to.want(map[string]string{"default/first": "a", "default/latest": "secret", "default/report": "withdrawn", "other/report": "secret", "work/report": "secret"})
		if m.to.id("other/report") != m.to.id("work/report") {
			t.Error("the remaining names have separate files")
		}
	})
}

func TestLinksThatAreMadeDuringARunStayLinks(t *testing.T) {
	fromBothKindsOfSource(t, func(t *testing.T, m *move) {
		m.from.put("default/first", "a")
		m.from.put("work/last", "b")
		m.once(isImport, func() {
			m.from.link("default/first", "work/ahead")
			m.from.link("work/last", "default/behind")
		})
		m.sync(migrate.Options{}, results{})
		if m.to.id("default/first") != m.to.id("work/ahead") || m.to.id("work/last") != m.to.id("default/behind") {
			t.Error("the new names have separate files")
		}
	})
}

func TestAFileThatIsRenamedDuringARunIsCopied(t *testing.T) {
	m := begin(t)
	m.from.bucket("other", `{}`)
	m.from.bucket("work", `{}`)
	m.from.put("default/log.1", "monday")
	m.from.put("other/film", "long")
	m.from.put("work/log", "tuesday")
	m.once(func(r *http.Request) bool { _, err := m.to.file("other/film").Stat(r.Context()); return err == nil }, func() {
		m.from.rename("default/log.1", "default/log.2")
		m.from.rename("work/log", "default/log.1")
		m.from.put("work/log", "wednesday")
	})
	m.sync(migrate.Options{}, results{})
	m.to.want(map[string]string{"default/log.2": "monday", "default/log.1": "tuesday", "work/log": "wednesday", "other/film": "long"})

	m.from.put("other/clip", "short")
	m.once(isImport, func() {
		m.from.rename("default/log.2", "default/copied")
		m.from.rename("work/log", "default/unlisted")
	})
	m.sync(lastStep, results{"default/log.2": migrate.Deleted, "work/log": migrate.Deleted})
	m.to.want(map[string]string{"default/copied": "monday", "default/log.1": "tuesday", "default/unlisted": "wednesday", "other/film": "long", "other/clip": "short"})
}

func TestALongRotationDuringARunIsFollowed(t *testing.T) {
	m := begin(t)
	m.from.bucket("other", `{}`)
	name := func(age int) string { return "default/log." + string(rune('a'+age)) }
	for age := range 20 {
		m.from.put(name(age), name(age))
	}
	m.from.bucket("media", `{}`)
	m.from.put("media/film", "long")
	m.from.put("other/log", "newest")
	m.from.bucket("work", `{"trash_seconds": 3600}`)
	m.from.put("work/trashed", "gone")
	m.once(func(r *http.Request) bool { _, err := m.to.file("media/film").Stat(r.Context()); return err == nil }, func() {
		for age := 20; age > 0; age-- {
			m.from.rename(name(age-1), name(age))
		}
		m.from.rename("other/log", name(0))
		m.from.remove("work/trashed")
	})
	m.sync(migrate.Options{}, results{})
	m.wantEqual()
}

func TestAFileThatMovesIntoANewBucketKeepsItsCopy(t *testing.T) {
	m := begin(t)
	m.from.bucket("work", `{}`)
	m.from.put("work/log", "lines")
	m.sync(migrate.Options{}, results{})
	m.from.put("default/first", "a")
	m.once(isImport, func() {
		m.from.bucket("archive", `{}`)
		m.from.rename("work/log", "archive/log")
	})
	m.sync(lastStep, results{"archive/log": restore.Failed, "work/log": migrate.Extra})
}

func TestALinkThatPassesBetweenEqualFilesLeavesThemSeparate(t *testing.T) {
	m, then := begin(t), time.Now().Add(-time.Hour)
	m.from.bucket("other", `{}`)
	for _, name := range []string{"default/a", "default/b"} {
		twin := client.Import{Name: name, Size: 6, Description: client.Description{Created: then, Modified: then}}
		must(m.from.ImportBatch(t.Context(), []client.Import{twin}, [][]byte{[]byte("header")}))
	}
	// An imported link has no time, so nothing but the names tells the two files apart.
	m.from.must(m.from.ImportLink(t.Context(), "default/a", "default/_current"))
	m.sync(migrate.Options{}, results{})
	m.from.remove("default/_current")
	m.from.must(m.from.ImportLink(t.Context(), "default/b", "default/_current"))
	m.sync(migrate.Options{}, results{"default/_current": restore.Taken})
	m.sync(lastStep, results{})
	m.wantEqual()
}

func TestANewLinkThatSortsFirstJoinsTheCopy(t *testing.T) {
	m := begin(t)
	m.from.put("default/b", "content")
	m.sync(migrate.Options{}, results{})
	copied := m.to.id("default/b")
	m.from.link("default/b", "default/a")
	if m.sync(migrate.Options{}, results{}); m.to.id("default/a") != copied {
		t.Error("the link has another file")
	}
}

func TestACopyGetsTheTimesOfLaterLinksAndTiers(t *testing.T) {
	m := begin(t)
	wantSameTimes := func() {
		t.Helper()
		originals := map[string]*client.Exported{}
		m.from.each(func(name, _ string, file *client.Exported) { originals[name] = file })
		m.to.each(func(name, _ string, file *client.Exported) {
			if want := originals[name]; !file.Named.Equal(want.Named) || !file.TierSet.Equal(want.TierSet) {
				t.Errorf("%s has %+v, not %+v", name, file.Description, want.Description)
			}
		})
	}
	for _, name := range []string{"default/linked", "default/unlinked", "default/warmed"} {
		m.from.put(name, name)
	}
	m.sync(migrate.Options{}, results{})
	m.from.link("default/linked", "default/newest")
	m.sync(migrate.Options{}, results{})
	wantSameTimes()

	m.from.link("default/unlinked", "default/brief")
	m.from.remove("default/brief")
	must(m.from.file("default/warmed").SetTier(t.Context(), client.Cold))
	must(m.from.file("default/warmed").SetTier(t.Context(), client.Hot))
	m.sync(lastStep, results{})
	wantSameTimes()
}

func TestAFileIsCopiedAgainIfItsSuccessorMovesOn(t *testing.T) {
	fromBothKindsOfSource(t, func(t *testing.T, m *move) {
		m.from.put("default/current", "first")
		m.from.put("default/next", "second")
		succeed := sync.OnceFunc(func() {
			m.from.rename("default/current", "default/done-1")
			m.from.rename("default/next", "default/current")
		})
		moveOn := sync.OnceFunc(func() { m.from.rename("default/current", "default/done-2") })
		m.before.Store(new(func(r *http.Request) error {
			if r.URL.Path == "/v1/buckets" { // The listed files have been copied.
				succeed()
			} else if info, _ := m.to.file("default/current").Stat(r.Context()); info.Size == int64(len("second")) {
				moveOn()
			}
			return nil
		}))
		m.toSource = watched{m.toSource, func(r *http.Request) { // The verification asks both clusters at once.
			if r.URL.Path != "/v1/buckets" {
				_ = (*m.before.Load())(r)
			}
		}}
		m.sync(migrate.Options{}, results{"default/next": migrate.Extra})
		if got := m.to.state(); !strings.HasPrefix(got["default/done-1"], "first") || !strings.HasPrefix(got["default/done-2"], "second") {
			t.Errorf("the copy has %q", got)
		}
	})
}

// watched shows each request to a function before it is sent.
type watched struct {
	next http.RoundTripper
	see  func(*http.Request)
}

func (w watched) RoundTrip(r *http.Request) (*http.Response, error) {
	w.see(r)
	return cmp.Or(w.next, http.DefaultTransport).RoundTrip(r)
}

// A file that moves out of each bucket just before that is listed is never met.
func TestASourceThatCannotBeFollowedLosesNoCopyAndIsNotCalledComplete(t *testing.T) {
	m := begin(t)
	m.from.bucket("work", `{}`)
	m.from.put("default/restless", "a")
	m.from.put("default/steady", "b")
	m.toSource = withoutCensus{}
	m.sync(migrate.Options{}, results{})
	here, there := "default", "work"
	m.toSource = watched{withoutCensus{}, func(r *http.Request) {
		if r.URL.Path == "/v1/files/"+here+"/" {
			m.from.rename(here+"/restless", there+"/restless")
			here, there = there, here
		}
	}}
	if _, err := m.try(migrate.Options{Delete: true}); !errors.Is(err, migrate.ErrWriters) {
		t.Errorf("a run that deletes got %v", err)
	}
	m.to.want(map[string]string{"default/restless": "a", "default/steady": "b"})
	for transport, want := range map[http.RoundTripper]bool{withoutCensus{}: true, http.DefaultTransport: false} {
		source := must(migrate.Open(t.Context(), m.from.cluster, client.Options{Transport: transport}))
		if got := source.MayHideFiles(migrate.Options{}); got != want {
			t.Errorf("through %T, the source may hide files: %v", transport, got)
		}
		source.Close()
	}
}
