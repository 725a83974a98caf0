package migrate_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
	"fernhill.example/quarry/test/knownbug"
)

func TestAClientsChangeOfACopysSettingsStays(t *testing.T) {
	m, ctx := begin(t), t.Context()
	for _, name := range []string{"default/kept", "default/grown", "default/cold", "default/untouched"} {
		m.from.put(name, "a")
		must(m.from.file(name).SetExpiry(ctx, client.AfterCreation(time.Hour)))
	}
	m.sync(migrate.Options{}, results{})
	must(m.to.file("default/kept").SetExpiry(ctx, client.AfterCreation(9*time.Hour)))
	must(m.to.file("default/grown").SetExpiry(ctx, client.AfterCreation(9*time.Hour)))
	must(m.to.file("default/cold").SetTier(ctx, client.Cold))
	must(m.from.file("default/grown").Append(ctx, []byte("b")))
	must(m.from.file("default/untouched").SetExpiry(ctx, client.AfterCreation(9*time.Hour)))
	m.sync(lastStep, results{"default/kept": migrate.Newer, "default/grown": migrate.Newer})
	m.to.each(func(name, _ string, file *client.Exported) {
		if !file.Cold && file.Lifetime.TTL != 9*time.Hour {
			t.Errorf("%s has %+v", name, file.Description)
		}
	})
}

func TestACopyWithAClientsSettingsOutlastsAnotherFileInTheSource(t *testing.T) {
	fromBothKindsOfSource(t, func(t *testing.T, m *move) {
		ctx, names := t.Context(), []string{"default/pinned", "default/cold", "default/grown before", "default/grown after", "default/only grown", "default/put anew"}
		m.from.bucket("default", `{"rules": [{"prefix": "", "ttl_seconds": 3600}]}`)
		for _, name := range names {
			m.from.put(name, "a")
		}
		m.sync(migrate.Options{}, results{})
		pin := func(name string) { must(m.to.file(name).SetExpiry(ctx, client.AfterCreation(9*time.Hour))) }
		grow := func(name string) { must(m.to.file(name).Append(ctx, []byte("+"))) }
		pin("default/pinned")
		must(m.to.file("default/cold").SetTier(ctx, client.Cold))
		grow("default/grown before")
		pin("default/grown before")
		pin("default/grown after")
		grow("default/grown after")
		grow("default/only grown")
		pin("default/put anew")
		m.to.put("default/put anew", "b")
		time.Sleep(1100 * time.Millisecond) // An earlier release shows only whole seconds.
		m.from.rename("default/pinned", "default/rotated")
		for _, name := range names {
			m.from.put(name, "later")
		}
		m.sync(lastStep, results{names[0]: migrate.Newer, names[1]: migrate.Newer, names[2]: migrate.Newer, names[3]: migrate.Newer})
		m.to.want(map[string]string{names[0]: "a", names[1]: "a", names[2]: "a+", names[3]: "a+", names[4]: "later", names[5]: "later", "default/rotated": "a"})
	})
}

func TestAChangedCopyFromElsewhereIsBroughtUpToDate(t *testing.T) {
	m, ctx, then := begin(t), t.Context(), time.Now().Add(-time.Minute)
	restored := client.Import{Name: "default/log", Size: 1, CopyOf: restore.NoteOn("elsewhere", 1), Description: client.Description{Created: then, Modified: then}}
	must(m.from.ImportBatch(ctx, []client.Import{restored}, [][]byte{[]byte("a")}))
	must(m.from.file("default/log").SetExpiry(ctx, client.AfterCreation(9*time.Hour)))
	m.sync(migrate.Options{}, results{})
	m.from, m.to = m.to, m.from
	must(m.from.file("default/log").Append(ctx, []byte("b")))
	m.sync(lastStep, results{})
	m.to.want(map[string]string{"default/log": "ab"})
}

// copyWithoutNotes does what the releases before version 10 did.
func (m *move) copyWithoutNotes() {
	m.from.each(func(name, content string, file *client.Exported) {
		must(m.to.ImportBatch(m.to.t.Context(), []client.Import{{Name: name, Size: file.Size, Description: file.Description}}, [][]byte{[]byte(content)}))
	})
}

func TestACopyWithoutANoteGetsTheSourcesNewExpiry(t *testing.T) {
	m := begin(t)
	m.from.put("default/log", "a")
	must(m.from.file("default/log").SetExpiry(t.Context(), client.AfterCreation(time.Hour)))
	m.copyWithoutNotes()
	must(m.from.file("default/log").SetExpiry(t.Context(), client.AfterCreation(9*time.Hour)))
	m.sync(lastStep, results{})
	m.to.each(func(name, _ string, file *client.Exported) {
		if file.Lifetime.TTL != 9*time.Hour {
			t.Errorf("%s has %+v", name, file.Description)
		}
	})
}

func TestAClientsChangeOfACopyWithoutANoteStays(t *testing.T) {
	m, ctx := begin(t), t.Context()
	for _, name := range []string{"default/brief", "default/cold", "default/lasting"} {
		m.from.put(name, "a")
	}
	must(m.from.file("default/lasting").SetExpiry(ctx, client.AfterCreation(9*time.Hour)))
	m.copyWithoutNotes()
	must(m.to.file("default/brief").SetExpiry(ctx, client.AfterCreation(time.Hour)))
	must(m.to.file("default/cold").SetTier(ctx, client.Cold))
	must(m.from.file("default/lasting").SetExpiry(ctx, client.AfterCreation(time.Hour))) // A pinned copy looks like this once it has been restored.
	m.sync(lastStep, results{"default/brief": migrate.Newer, "default/lasting": migrate.Newer})
	m.to.each(func(name, _ string, file *client.Exported) {
		if file.Cold != (name == "default/cold") {
			t.Errorf("%s has %+v", name, file.Description)
		}
	})
}

func TestACopyWithoutANoteGivesWayToAnOlderFile(t *testing.T) {
	knownbug.Open(t, "sync-from-spares-a-copy-without-a-note")
	m := begin(t)
	m.from.put("default/staged", "next")
	m.from.put("default/index", "last")
	m.copyWithoutNotes()
	m.from.rename("default/staged", "default/index")
	m.sync(lastStep, results{"default/staged": migrate.Deleted})
}
