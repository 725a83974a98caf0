package migrate_test

import (
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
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
