package migrate_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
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

func TestAFileThatWasFoundEqualCountsAsACopy(t *testing.T) {
	m, options := begin(t), lastStep
	options.Ledgers = t.TempDir()
	m.from.put("default/staged", "next")
	m.from.put("default/index", "last")
	m.copyWithoutNotes()
	m.sync(options, results{})
	m.from.rename("default/staged", "default/index")
	m.sync(options, results{"default/staged": migrate.Deleted})
	m.to.want(map[string]string{"default/index": "next"})
}

// copyWithoutNotes does what the releases before version 10 did.
func (m *move) copyWithoutNotes() {
	m.from.each(func(name, content string, file *client.Exported) {
		must(m.to.ImportBatch(m.to.t.Context(), []client.Import{{Name: name, Size: file.Size, Description: file.Description}}, [][]byte{[]byte(content)}))
	})
}

func TestACopyWithoutANoteGetsTheSourcesNewExpiry(t *testing.T) {
	knownbug.Open(t, "sync-from-spares-a-copy-without-a-note")
	m := begin(t)
	m.from.put("default/log", "a")
	must(m.from.file("default/log").SetExpiry(t.Context(), client.AfterCreation(time.Hour)))
	m.copyWithoutNotes()
	must(m.from.file("default/log").SetExpiry(t.Context(), client.AfterCreation(9*time.Hour)))
	m.sync(lastStep, results{})
}
