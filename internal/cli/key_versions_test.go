package cli_test

import (
	"path/filepath"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/testcluster"
)

// The operator has no authority.json, so his requests look like those of anyone else who has the admin_token.
func TestARotationOfTheAdminTokenEndsTheVersionsThatTheOperatorDoesNotKeep(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 2})
	founding, path := load(t, cluster.Dir, "cluster.json"), filepath.Join(t.TempDir(), "cluster.json")
	check(t, config.WriteJSON(path, founding))
	admin := func() testcluster.Endpoint {
		return testcluster.Endpoint{URL: cluster.Gateways[0], Token: load(t, path).AdminToken}
	}
	begin := func(name string) (version client.NewKey) {
		admin().Do(t, "POST", "/v1/rotations/"+name+"?begin", nil).Want(t, 200).Decode(t, &version)
		return version
	}
	handedOut, strayToken, strayS3 := begin("token"), begin("token"), begin("s3")
	start(t, path, "key", "rotate", "token", "--keep-old").exits(0)
	start(t, path, "key", "versions").exits(0, handedOut.ID, strayToken.ID, strayS3.ID, "unfinished")

	start(t, path, "key", "rotate", "admin_token", "--spare", handedOut.ID+"X").exits(2, "--spare takes the id")
	start(t, path, "key", "rotate", "s3", "--spare", handedOut.ID).exits(2, "--spare")
	start(t, path, "key", "rotate", "admin_token", "--spare", handedOut.ID).
		exits(0, strayToken.ID+" of token has ended", strayS3.ID+" of s3 has ended", handedOut.ID+" of token is still valid")
	wantKeys(t, cluster, load(t, path), 200)
	for token, status := range map[string]int{founding.Token: 200, handedOut.Token: 200, strayToken.Token: 401, strayS3.Token: 401} {
		for _, gateway := range cluster.Gateways {
			testcluster.Endpoint{URL: gateway, Token: token}.Do(t, "HEAD", "/v1/buckets/default", nil).Want(t, status)
		}
	}

	admin().Do(t, "POST", "/v1/rotations/s3?finish", []byte(`{"keep": "`+begin("s3").Token+`"}`))
	start(t, path, "key", "rotate", "admin_token").exits(0, `someone else has its secret: run "quarry key rotate s3"`)

	// A repeat of the request ends no version that was begun since.
	last := testcluster.Endpoint{URL: cluster.Gateways[0], Token: begin("admin_token").Token}
	finish := func() {
		last.Do(t, "POST", "/v1/rotations/admin_token?finish", []byte(`{"keep": "`+last.Token+`"}`), "Idempotency-Key: once").Want(t, 200)
	}
	finish()
	var later client.NewKey
	last.Do(t, "POST", "/v1/rotations/token?begin", nil).Want(t, 200).Decode(t, &later)
	finish()
	testcluster.Endpoint{URL: last.URL, Token: later.Token}.Do(t, "HEAD", "/v1/buckets/default", nil).Want(t, 200)
}

func TestKeepOldIsRefusedIfAnOldSecretWouldHaveToEnd(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	saved := []client.Cluster{load(t, cluster.Dir, "cluster.json")}
	for len(saved) < roster.MaxClusterKeyVersions {
		if len(saved) == roster.MaxClusterKeyVersions-1 { // The last place goes to a version that nobody saves.
			cluster.Admin(0).Do(t, "POST", "/v1/rotations/token?begin", nil).Want(t, 200)
		}
		start(t, cluster.Dir, "key", "rotate", "token", "--keep-old", "--end-newest").exits(0)
		saved = append(saved, load(t, cluster.Dir, "cluster.json"))
	}
	start(t, cluster.Dir, "key", "rotate", "token", "--keep-old").exits(1, "cannot keep more", "--finish")
	for _, keys := range saved {
		wantKeys(t, cluster, keys, 200)
	}
}

func TestKeepOldEndsNoSecretOfAnotherCopy(t *testing.T) {
	t.Parallel()
	cluster, older := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1}), t.TempDir()
	if err := launch.WriteDescription(older, load(t, cluster.Dir, "cluster.json")); err != nil {
		t.Fatal(err)
	}
	for range roster.MaxClusterKeyVersions - 1 {
		start(t, cluster.Dir, "key", "rotate", "token", "--keep-old").exits(0)
	}
	start(t, older, "key", "rotate", "token", "--keep-old").exits(1, "lacks the newest", "--end-newest")
	start(t, cluster.Dir, "key", "rotate", "token", "--keep-old", "--end-newest").exits(1, "--finish")
	wantKeys(t, cluster, load(t, cluster.Dir, "cluster.json"), 200)
}
