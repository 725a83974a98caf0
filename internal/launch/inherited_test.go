package launch

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/config"
)

func TestClientsFollowTheOperatorsAddressesUntilTheirOwnAreEdited(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	path, clientsPath, generated := filepath.Join(dir, ClusterFile), filepath.Join(dir, ClientsFile), Describe(authority)
	want := func(t *testing.T, gateway, endpoint string) {
		t.Helper()
		if got := load(t, dir, ClientsFile); !slices.Equal(got.Gateways, []string{gateway}) || got.S3.Endpoint != endpoint {
			t.Fatalf("clients get %v and %s instead of %s and %s", got.Gateways, got.S3.Endpoint, gateway, endpoint)
		}
	}
	for name, beside := range map[string]*config.Authority{"with the authority": authority, "without it": nil} {
		t.Run(name, func(t *testing.T) {
			editCluster := func(gateway, endpoint string) {
				edited := load(t, dir, ClusterFile)
				edited.Gateways, edited.S3.Endpoint = []string{gateway}, endpoint
				must(t, config.WriteJSON(path, edited))
				must(t, rewriteDescription(path, beside, edited))
			}
			must(t, WriteDescription(dir, generated))
			for _, urls := range [][2]string{{"http://a", "http://s3.a"}, {generated.Gateways[0], generated.S3.Endpoint}, {"http://b", "http://s3.b"}} {
				editCluster(urls[0], urls[1])
				want(t, urls[0], urls[1])
			}

			text, err := os.ReadFile(clientsPath)
			must(t, err)
			must(t, os.WriteFile(clientsPath, []byte(strings.ReplaceAll(string(text), "http://b", "https://own")), 0o600))
			for _, gateway := range []string{"https://own", "http://c"} {
				editCluster(gateway, "http://s3.c")
				want(t, "https://own", "http://s3.c")
			}
		})
	}

	t.Run("the operator's file is lost", func(t *testing.T) {
		edited := generated
		edited.Gateways, edited.S3.Endpoint = []string{"https://a"}, "https://s3.a"
		must(t, WriteDescription(dir, edited))
		must(t, os.Remove(path))
		must(t, rewriteDescription(path, authority, generated))
		if got := load(t, dir, ClientsFile); got.Gateways[0] != "https://a" || got.S3.Endpoint != "https://s3.a" {
			t.Errorf("clients get %v and %s", got.Gateways, got.S3.Endpoint)
		}
	})
}

func TestClientsStillFollowTheOperatorsAddressesAfterTheCAIsRenewed(t *testing.T) {
	dir, authority := afterRemovalOfGateway2(t)
	path := filepath.Join(dir, ClusterFile)
	authority.Member("gateway-2").Removed = false
	before := Describe(authority)
	before.Gateways = []string{"https://retired"}
	must(t, WriteDescription(dir, before))
	authority.Member("gateway-2").Removed = true
	must(t, rewriteDescription(path, authority, Describe(authority)))

	edited := load(t, dir, ClusterFile)
	if edited.CA == before.CA {
		t.Fatal("the removal has left the CA as it was")
	}
	edited.Gateways = []string{"https://present"}
	must(t, config.WriteJSON(path, edited))
	must(t, rewriteDescription(path, authority, edited))
	if got := load(t, dir, ClientsFile).Gateways; !slices.Equal(got, edited.Gateways) {
		t.Errorf("clients get %v", got)
	}
}
