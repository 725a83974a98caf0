package launch

import (
	"encoding/json"
	"errors"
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

// oldFolder has files that still list gateway-2, apart from the names in removed. Its thief answers first.
func oldFolder(t *testing.T, removed []string, truth, lie func(*config.Authority) config.Records) (dir string, old *config.Authority) {
	roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway, config.Gateway, config.Repacker}
	old, err := config.NewAuthority(config.Plan{Hosts: []config.Host{{Host: "10.0.0.1", Roles: roles}}, PublicNames: config.PublicNames{Aliases: []string{"127.0.0.1"}}})
	if dir = t.TempDir(); err == nil {
		_, err = old.Save(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	serveRecords(t, dir, old.Member("gateway-2"), 0, lie(old))
	serveRecords(t, dir, old.Member("gateway-1"), 50*time.Millisecond, truth(old))
	if _, err = old.Save(dir); err == nil {
		err = WriteDescription(dir, describeWithout(old, removed))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir, old
}

func removalOf(name string) func(*config.Authority) config.Records {
	return func(a *config.Authority) config.Records {
		return config.Records{Current: true, Nodes: []config.NodeRecord{{ID: a.Member(name).ID, Name: name, Role: config.Gateway, Removed: true}}}
	}
}

func outOfTouch(*config.Authority) config.Records { return config.Records{} }

func falseKeys(*config.Authority) config.Records {
	return config.Records{Current: true, Keys: map[string][]string{config.UserKey: {"the thief's"}}}
}

func wantNoThief(t *testing.T, clients client.Cluster, old *config.Authority) {
	if !slices.Equal(clients.Gateways, []string{old.Member("gateway-1").URL()}) || !slices.Equal(clients.RemovedGateways, []string{"gateway-2"}) || clients.Token == "the thief's" {
		t.Errorf("clients get the gateways %v, of which %v are removed, and the token %q", clients.Gateways, clients.RemovedGateways, clients.Token)
	}
}

func TestAnOldAuthorityLetsNoRemovedGatewayBack(t *testing.T) {
	for knowing, c := range map[string]struct {
		removed []string
		truth   func(*config.Authority) config.Records
	}{ClusterFile: {[]string{"gateway-2"}, outOfTouch}, "gateway-1": {nil, removalOf("gateway-2")}} {
		t.Run("only "+knowing+" knows", func(t *testing.T) {
			dir, old := oldFolder(t, c.removed, c.truth, falseKeys)
			_, changeErr := ChangeFolder(t.Context(), dir, func(*Folder) error { return nil })
			clients, err := client.LoadCluster(filepath.Join(dir, ClientsFile))
			if err := errors.Join(changeErr, err); err != nil {
				t.Fatal(err)
			}
			wantNoThief(t, clients, old)
		})
	}
}

func TestARotationFromOldFilesLeavesARemovedGatewayOut(t *testing.T) {
	dir, old := oldFolder(t, nil, removalOf("gateway-2"), falseKeys)
	rotation, err := OpenRotation(t.Context(), filepath.Join(dir, ClusterFile), "", client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer rotation.Close()
	wantNoThief(t, rotation.cluster, old)
}

func TestNoCommandGoesOnWhileGatewaysAccuseEachOther(t *testing.T) {
	dir, _ := oldFolder(t, nil, removalOf("gateway-2"), removalOf("gateway-1"))
	_, changeErr := ChangeFolder(t.Context(), dir, func(*Folder) error { return nil })
	_, rotationErr := OpenRotation(t.Context(), filepath.Join(dir, ClusterFile), "", client.Options{})
	if !errors.Is(changeErr, errDisputed) || !errors.Is(rotationErr, errDisputed) {
		t.Errorf("a change got %v, and a rotation %v", changeErr, rotationErr)
	}
}

func TestARotationAsksAgainBeforeItWritesNewTokens(t *testing.T) {
	dir, old := oldFolder(t, nil, removalOf("gateway-2"), falseKeys)
	rotation, err := OpenRotation(t.Context(), filepath.Join(dir, ClusterFile), "", client.Options{RetryFor: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer rotation.Close()
	rotation.cluster = Describe(old) // As if only the thief had answered, and given his id to another.
	rotation.authority.Learn([]config.NodeRecord{{ID: old.Member("gateway-2").ID, Name: "made-up"}})
	beginErr := rotation.Begin(t.Context(), nil)
	clients, err := client.LoadCluster(filepath.Join(dir, ClientsFile))
	if err := errors.Join(beginErr, err); err != nil {
		t.Fatal(err)
	}
	wantNoThief(t, clients, old)
}
