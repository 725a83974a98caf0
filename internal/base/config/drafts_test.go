package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

func TestAnInterruptedSaveBlocksNoLaterOne(t *testing.T) {
	dir := found(t, threeHosts)
	admit := func() (*config.Authority, config.Member) {
		authority := must(config.LoadAuthority(dir))
		return authority, must(authority.Admit(config.NodeSpec{Role: config.Store, Host: "10.0.0.2"}))
	}

	// The first Save ends after its first identity, as the place of the second is taken.
	authority, _ := admit()
	obstacle := config.IdentityDir(dir, must(authority.Admit(config.NodeSpec{Role: config.Repacker, Host: "10.0.0.2"})).Name)
	if err := os.Mkdir(obstacle, 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := authority.Save(dir); err == nil {
		t.Fatal("an identity was overwritten")
	}
	authority, added := admit()
	must(authority.Save(dir))

	// This one ends just after it has written the authority.
	if err := os.Rename(config.IdentityDir(dir, added.Name), config.IdentityDir(dir, ".draft-"+added.Name)); err != nil {
		t.Fatal(err)
	}
	must(must(config.LoadAuthority(dir)).Save(dir))
	if got := identity(dir, added.Name).Serial; got != added.Serial {
		t.Errorf("the identity has the serial %d, and the authority %d", got, added.Serial)
	}
	if drafts := must(filepath.Glob(config.IdentityDir(dir, ".*"))); len(drafts) > 0 {
		t.Errorf("%v are left", drafts)
	}
}
