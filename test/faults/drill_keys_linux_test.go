package faults

import (
	"encoding/json"
	"net/http"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/workload"
	"fernhill.example/quarry/test/testcluster"
)

// The load has a key of its own, which the rotations must spare. An append is repeated across one,
// and another key's append has the same idempotency key.
func TestRotationsUnderLoadEndTheOldTokensAndNothingElse(t *testing.T) {
	d := newDrill(t, testcluster.Options{})
	d.useOwnKey()
	tick := func(gateway testcluster.Endpoint, offset string) {
		t.Helper()
		answer := d.ask(gateway, "POST", testcluster.FilePath("ticks")+"?append", "tick\n", "Idempotency-Key: 1").Want(t, http.StatusOK)
		if got := answer.Header.Get("Quarry-Offset"); got != offset {
			t.Errorf("an append landed at %s, and should have at %s", got, offset)
		}
	}
	d.run(func() {
		old := []string{d.cluster.Token, d.cluster.AdminToken}
		tick(d.cluster.Gateway(0), "0")
		d.strike(&history.Fault{Kind: "kill the meta leader during a rotation"}, func() {
			victim := d.leader()
			rotation := d.quarry("key", "rotate", "token", "admin_token", "s3")
			d.kill(victim)()
			if !rotation.Succeeds() {
				t.Log("the operator runs it again:", rotation.Output())
				d.quarry("key", "rotate", "token", "admin_token", "s3").Must(t)
			}
		})
		d.readTokens()
		wantRotated := func() {
			for index := range d.cluster.Gateways {
				for _, token := range old {
					d.ask(d.withToken(index, token), "GET", testcluster.FilePath("ticks"), "").Want(t, http.StatusUnauthorized)
				}
				tick(d.cluster.Gateway(index), "0")
				tick(d.cluster.Admin(index), "5")
			}
		}
		wantRotated()
		d.strike(&history.Fault{Kind: "restart the gateways"}, func() { d.each(d.cluster.Role("gateway"), (*node).Restart) })
		wantRotated()
	})
}

type accessKey struct{ ID, Token, Secret string }

func (d *drill) createKey(right string) (key accessKey) {
	d.ask(d.cluster.Admin(0), "POST", "/v1/keys", `{"name": "drill", "right": "`+right+`"}`, "Idempotency-Key: create").Want(d.t, http.StatusOK).Decode(d.t, &key)
	return key
}

// useOwnKey gives the load a key that is not one of cluster.json.
func (d *drill) useOwnKey() {
	key := d.createKey("admin")
	d.clients.Token, d.clients.AdminToken, d.clients.S3 = key.Token, key.Token, workload.Credentials{AccessKey: key.ID, SecretKey: key.Secret}
}

// readTokens takes up the tokens that a rotation has written to cluster.json.
func (d *drill) readTokens() {
	fields := readFields(d.t, filepath.Join(d.cluster.Dir, "cluster.json"))
	must(d.t, json.Unmarshal(fields["token"], &d.cluster.Token))
	must(d.t, json.Unmarshal(fields["admin_token"], &d.cluster.AdminToken))
}

func (d *drill) withToken(gateway int, token string) testcluster.Endpoint {
	return testcluster.Endpoint{URL: d.cluster.Gateways[gateway], Token: token}
}

// awaitRefusal waits until every gateway refuses the token.
func (d *drill) awaitRefusal(token string) {
	for index := range d.cluster.Gateways {
		if !poll(testcluster.Timeout, func() bool {
			return d.ask(d.withToken(index, token), "HEAD", "/v1/buckets/default", "").Status == http.StatusUnauthorized
		}) {
			d.t.Fatal(d.cluster.Gateways[index], "goes on taking a token that has ended")
		}
	}
}
