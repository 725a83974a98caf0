package migrate_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

func TestACopyKeepsItsRetentionAndGrowsWithItsOriginal(t *testing.T) {
	m, ctx := begin(t), t.Context()
	contents := map[string]string{"default/ruled/log": "a", "default/former/log": "b", "default/ruled/empty": "", "default/ruled/linked": "c", "default/ruled/cold": "d"}
	for name, content := range contents {
		m.from.put(name, content)
	}
	must(m.from.file("default/ruled/linked").Link(ctx, m.from.file("default/link")))
	m.from.bucket("default", `{"rules": [{"prefix": "", "retain_seconds": 7200, "ttl_seconds": 1, "existing": true}]}`)
	m.from.bucket("default", `{"rules": [{"prefix": "ruled/", "retain_seconds": 3600}]}`)
	for _, options := range []migrate.Options{{}, {Overwrite: true}, lastStep} {
		contents["default/link"] = contents["default/ruled/linked"]
		m.sync(options, results{})
		m.to.want(contents)
		for name := range contents {
			if got, want := must(m.to.file(name).Stat(ctx)), must(m.from.file(name).Stat(ctx)); !got.RetainedUntil.Equal(want.RetainedUntil) || time.Until(got.RetainedUntil) < time.Hour {
				t.Fatalf("%s is %+v, and its original %+v", name, got, want)
			} else if err := m.to.file(name).Delete(ctx); !errors.Is(err, client.ErrRetained) {
				t.Fatalf("the deletion of %s ends with %v", name, err)
			}
			if name == "default/ruled/cold" {
				must(m.from.file(name).SetTier(ctx, client.Cold))
			}
		}
		for _, name := range []string{"default/ruled/log", "default/former/log", "default/ruled/empty", "default/ruled/linked"} {
			more := strings.Repeat("more", 300_000)
			must(m.from.file(name).Append(ctx, []byte(more)))
			contents[name] += more
		}
	}
}

func TestNoRunReplacesOrDeletesARetainedFile(t *testing.T) {
	m := begin(t)
	m.from.put("default/log", "wired 900")
	m.from.put("default/other", "kept")
	m.sync(migrate.Options{}, results{})
	m.from.put("default/log", "wired 100 and more")
	m.from.must(m.from.file("default/other").Delete(t.Context()))
	m.to.bucket("default", `{"rules": [{"prefix": "", "retain_seconds": 3600}]}`)
	if got, _ := m.try(lastStep); got["default/log"] != restore.Failed {
		t.Errorf("the run reports %v", got)
	}
	m.to.want(map[string]string{"default/log": "wired 900", "default/other": "kept"})
}

func TestANewRetentionLocksNoStaleCopy(t *testing.T) {
	m, ctx := begin(t), t.Context()
	m.from.put("default/ledger", "draft")
	m.from.put("default/mistake", "must go")
	m.sync(migrate.Options{}, results{})
	m.from.put("default/ledger", "final")
	m.from.must(m.from.file("default/mistake").Delete(ctx))
	m.from.bucket("default", `{"rules": [{"prefix": "", "retain_seconds": 3600}]}`)
	m.sync(migrate.Options{Overwrite: true}, results{"default/mistake": migrate.Extra, "default": restore.Failed})
	m.sync(lastStep, results{"default/mistake": migrate.Deleted})
	m.to.want(map[string]string{"default/ledger": "final"})
	if rules := must(m.to.BucketRules(ctx, "default")); len(rules) != 1 || rules[0].RetainSeconds != 3600 {
		t.Errorf("the copy has the rules %v", rules)
	}
}

// trailReport hears whether a run names the audit trail.
type trailReport struct {
	results
	bucket string
}

func (r *trailReport) Omission(what migrate.Omission, subject string) {
	if what == migrate.AuditTrail {
		r.bucket = subject
	}
}

func TestACopyNamesTheTrailThatItEnds(t *testing.T) {
	m, ctx := begin(t), t.Context()
	m.from.must(m.from.StartAudit(ctx, "default"))
	source := must(migrate.Open(ctx, m.from.cluster, client.Options{}))
	defer source.Close()
	for _, want := range []string{"default", ""} {
		report := &trailReport{results: results{}}
		if m.to.must(migrate.Run(ctx, source, m.to.Client, migrate.Options{Target: m.to.cluster}, report)); report.bucket != want {
			t.Errorf("the run names the trail in %q, not %q", report.bucket, want)
		}
		m.to.must(m.to.StartAudit(ctx, "default"))
	}
}
