package launch

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
)

// plainFolder has files that list two gateways without HTTPS, apart from the names in removed.
func plainFolder(t *testing.T, removed []string, serve func(w http.ResponseWriter, gateway string, authority *config.Authority)) (dir string, old *config.Authority) {
	roles := []config.Role{config.Meta, config.Store, config.Store, config.Store, config.Gateway, config.Gateway}
	old, err := config.NewAuthority(config.Plan{Hosts: []config.Host{{Host: "127.0.0.1", Roles: roles}}})
	must(t, err)
	for _, name := range []string{"gateway-1", "gateway-2"} {
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { serve(w, name, old) }))
		defer server.Start()
		t.Cleanup(server.Close)
		old.Member(name).HTTPPort = server.Listener.Addr().(*net.TCPAddr).Port
	}
	dir = t.TempDir()
	_, err = old.Save(dir)
	must(t, errors.Join(err, WriteDescription(dir, describeWithout(old, removed))))
	return dir, old
}

func TestARemovedGatewayIsNotBelievedOverPlainHTTP(t *testing.T) {
	for knowing, removed := range map[string][]string{ClusterFile: {"gateway-2"}, "gateway-1": nil} {
		t.Run("only "+knowing+" knows", func(t *testing.T) {
			dir, old := plainFolder(t, removed, func(w http.ResponseWriter, gateway string, authority *config.Authority) {
				records := outOfTouch
				switch gateway {
				case "gateway-2":
					records = falseKeys
				case knowing:
					records = removalOf("gateway-2")
				}
				_ = json.NewEncoder(w).Encode(records(authority))
			})
			_, err := ChangeFolder(t.Context(), dir, func(*Folder) error { return nil })
			must(t, err)
			wantNoThief(t, load(t, dir, ClientsFile), old)
		})
	}
}

func TestARotationSaysWhyTheAuthorityIsRefused(t *testing.T) {
	dir, _ := plainFolder(t, nil, func(w http.ResponseWriter, _ string, _ *config.Authority) { w.WriteHeader(http.StatusUnauthorized) })
	if _, err := OpenRotation(t.Context(), filepath.Join(dir, ClusterFile), "", client.Options{}); !errors.Is(err, errOtherAuthority) {
		t.Errorf("it got %v", err)
	}
}
