package mirror_test

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/mirror"
	"fernhill.example/quarry/test/testcluster"
)

const mib = 1 << 20

var head, tail = testcluster.Content("head", mib), []byte("a further line\n")

func withOneByteChanged(content []byte) []byte {
	changed := slices.Clone(content)
	changed[len(changed)/2]++
	return changed
}

func TestAGrowingFileShipsOnlyItsTail(t *testing.T) {
	bothWays(t, func(p *pair, plan planner, source, target side) {
		source.write("log", head)
		p.sync(plan, results{"log": mirror.Created})
		for range 2 {
			source.extend("log", tail)
			p.sync(plan, results{"log": mirror.Extended})
			p.wantMovedAtMost(8 << 10)
		}
		p.sync(plan, results{})
		p.wantMovedAtMost(0)

		// A ledger that is damaged or lost costs a comparison.
		p.must(os.WriteFile(p.Ledger, head, 0o600))
		source.extend("log", tail)
		p.sync(plan, results{"log": mirror.Extended})
		source.extend("log", tail)
		p.sync(plan, results{"log": mirror.Extended})
		p.wantMovedAtMost(8 << 10)
		p.want(target, "log", head, tail, tail, tail, tail)
	})
}

func TestAFileThatWasRewrittenAndIsLongerIsReplaced(t *testing.T) {
	bothWays(t, func(p *pair, plan planner, source, target side) {
		for _, ledger := range []string{p.Ledger, ""} {
			for i, rewritten := range []side{source, target} {
				p.Ledger = ledger
				source.write("log", head)
				_, err := p.try(plan)
				p.must(err)
				rewritten.write("log", withOneByteChanged(head))
				source.extend("log", tail)
				p.sync(plan, results{"log": mirror.Replaced})
				p.want(target, "log", [][]byte{withOneByteChanged(head), head}[i], tail)
			}
		}
	})
}

func TestAChangeThatKeepsSizeAndTimeIsNotMissed(t *testing.T) {
	bothWays(t, func(p *pair, plan planner, source, target side) {
		moment := time.Unix(1e9, 5)
		for round, ledger := range []string{p.Ledger, p.Ledger, p.Ledger, "", ""} {
			p.Ledger = ledger
			content := []byte{byte(round)}
			source.write("file", content)
			// Whichever side is the source gets the same time as before.
			if local, _ := p.here().read("file"); bytes.Equal(local, content) {
				p.must(os.Chtimes(p.path("file"), moment, moment))
			} else {
				_, err := p.file("file").SetMtime(p.Context(), moment)
				p.must(err)
			}
			_, err := p.try(plan)
			p.must(err)
			p.want(target, "file", content)
		}
	})
}

func TestANewTimeAloneLeavesTheContentAndItsLife(t *testing.T) {
	p := begin(t)
	p.Options = []client.WriteOption{client.WithExpiry(client.AfterModification(time.Hour))}
	p.here().write("file", head)
	p.sync(mirror.PlanUpload, results{"file": mirror.Created})
	before, err := p.file("file").Stat(p.Context())
	p.must(errors.Join(err, os.Chtimes(p.path("file"), time.Time{}, time.Unix(5, 6))))
	p.sync(mirror.PlanUpload, results{"file": mirror.Retimed})
	if after, err := p.file("file").Stat(p.Context()); err != nil || after.ETag != before.ETag || after.Expires != before.Expires || after.Mtime.UnixNano() != 5e9+6 {
		t.Fatalf("%+v has become %+v: %v", before, after, err)
	}
	p.sync(mirror.PlanDownload, results{})
	p.wantMovedAtMost(0)
}

// once does something just before the first request of a method.
func (p *pair) once(method string, do func()) {
	var once sync.Once
	p.before = func(r *http.Request) error {
		if r.Method == method && !r.URL.Query().Has("list") {
			once.Do(do)
		}
		return nil
	}
}

func TestARewriteBetweenTheComparisonAndTheTailYieldsNoMix(t *testing.T) {
	bothWays(t, func(p *pair, plan planner, source, target side) {
		source.write("log", head)
		p.sync(plan, results{"log": mirror.Created})
		source.extend("log", tail)
		rotated := testcluster.Content("rotated", 2*mib)
		p.once(http.MethodGet, func() { source.write("log", rotated) })
		p.sync(plan, results{"log": mirror.Replaced})
		p.want(target, "log", rotated)
	})
}

// changer changes the source once the first bytes have been read.
type changer struct {
	results
	change func()
}

func (c changer) Moved(int64) { c.change() }

func TestAFileThatChangesDuringItsUploadIsStoredInOneVersion(t *testing.T) {
	p := begin(t)
	other := testcluster.Content("other", mib)
	for name, test := range map[string]struct {
		change      func(string, []byte)
		with, whole []byte
	}{"rewritten": {p.here().write, other, other}, "truncated": {p.here().write, tail, tail}, "appended": {p.here().extend, tail, head}} {
		p.Folder = t.TempDir()
		p.here().write(name, head)
		plan, err := mirror.PlanUpload(t.Context(), p.Job)
		p.must(err)
		p.must(plan.Run(t.Context(), changer{results{}, sync.OnceFunc(func() { test.change(name, test.with) })}))
		p.want(p.there(), name, test.whole)
	}
}

func TestALongTailGoesOnWhereItWasInterrupted(t *testing.T) {
	p := begin(t)
	long := testcluster.Content("long", 17*mib)
	p.here().write("log", head)
	p.sync(mirror.PlanUpload, results{"log": mirror.Created})
	p.here().extend("log", long)
	p.before = func(r *http.Request) error {
		if r.ContentLength == mib {
			return errors.New("interrupted")
		}
		return nil
	}
	p.sync(mirror.PlanUpload, results{"log": mirror.Failed})
	p.want(p.there(), "log", head, long[:16*mib])
	p.before = nil
	p.sync(mirror.PlanUpload, results{"log": mirror.Extended})
	p.want(p.there(), "log", head, long)
}
