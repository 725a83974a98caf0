package launch

import (
	"encoding/json"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

// serveRecords answers in a gateway's name and at its address, after a delay.
func serveRecords(t *testing.T, dir string, gateway *config.Member, delay time.Duration, records config.Records) {
	identity, err := config.Load(config.IdentityDir(dir, gateway.Name))
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(delay)
		_ = json.NewEncoder(w).Encode(records)
	}))
	server.TLS, server.Config.ErrorLog = identity.PublicTLSConfig(), log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	gateway.Host, gateway.HTTPPort = "127.0.0.1", server.Listener.Addr().(*net.TCPAddr).Port
}

func TestAnOldAuthorityLetsNoRemovedGatewayBack(t *testing.T) {
	for _, knowing := range []string{ClusterFile, "gateway-1"} {
		t.Run("only "+knowing+" knows", func(t *testing.T) {
			roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway, config.Gateway, config.Repacker}
			old, err := config.NewAuthority(config.Plan{Hosts: []config.Host{{Host: "10.0.0.1", Roles: roles}}, PublicNames: config.PublicNames{Aliases: []string{"127.0.0.1"}}})
			dir := t.TempDir()
			if err == nil {
				_, err = old.Save(dir)
			}
			if err != nil {
				t.Fatal(err)
			}
			member, thief := old.Member("gateway-1"), old.Member("gateway-2")
			serveRecords(t, dir, thief, 0, config.Records{Current: true, Keys: map[string][]string{config.UserKey: {"the thief's"}}})
			var truth config.Records
			var removed []string
			if knowing == ClusterFile {
				removed = []string{thief.Name}
			} else {
				truth = config.Records{Current: true, Nodes: []config.NodeRecord{{ID: thief.ID, Name: thief.Name, Role: config.Gateway, Removed: true}}}
			}
			serveRecords(t, dir, member, 50*time.Millisecond, truth)
			if _, err = old.Save(dir); err == nil {
				err = WriteDescription(dir, describeWithout(old, removed))
			}
			if err == nil {
				_, err = ChangeFolder(t.Context(), dir, func(*Folder) error { return nil })
			}
			if err != nil {
				t.Fatal(err)
			}
			clients, err := client.LoadCluster(filepath.Join(dir, ClientsFile))
			if err != nil || !slices.Equal(clients.Gateways, []string{member.URL()}) || !slices.Equal(clients.RemovedGateways, []string{thief.Name}) || clients.Token == "the thief's" {
				t.Errorf("clients get the gateways %v, of which %v are removed, and the token %q: %v", clients.Gateways, clients.RemovedGateways, clients.Token, err)
			}
		})
	}
}
