package launch_test

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

func TestANodeThatListensOnAnotherHostIsNotRevived(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway}
	authority, err := config.NewAuthority(config.Plan{Hosts: []config.Host{{Host: "127.0.0.1", Roles: roles}}})
	check(t, err)
	authority.Member("meta-1").PeerPort = listener.Addr().(*net.TCPAddr).Port
	dir := t.TempDir()
	_, err = authority.Save(dir)
	check(t, err)
	check(t, config.WriteJSON(filepath.Join(dir, launch.ClusterFile), launch.Describe(authority)))
	revive := func() error {
		_, err := launch.ChangeFolder(t.Context(), dir, func(f *launch.Folder) error {
			_, err := f.Revive(t.Context(), "meta-1", "")
			return err
		})
		return err
	}

	if err := revive(); err == nil || !strings.Contains(err.Error(), "not lost") {
		t.Fatalf("reviving a node that listens: %v", err)
	}
	check(t, listener.Close())
	check(t, revive())
}
