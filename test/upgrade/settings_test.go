package upgrade

import (
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

const (
	bucketTarget = "/v1/buckets/" + bucket
	rules        = `{"rules": [
		{"prefix": "", "cold_after_seconds": 604800, "abort_after_seconds": 172800},
		{"name": "a label", "prefix": "debug/", "ttl_seconds": 86400, "ttl_anchor": "modified"},
		{"prefix": "debug/slow/", "cold_after_seconds": 7200}]}`
)

func (a *archive) makeBucket() {
	a.administer("PUT", bucketTarget, rules)
	a.rules = a.succeeded(a.ask(a.Admin(0), "GET", bucketTarget, nil))
}

func (a *archive) checkRules() {
	var got, want struct{ Rules []map[string]any }
	a.rules.Decode(a.t, &want)
	a.succeeded(a.ask(a.Admin(0), "GET", bucketTarget, nil)).WantSame(a.t, a.rules, "ETag").Decode(a.t, &got)
	if !reflect.DeepEqual(got, want) || len(got.Rules) != 3 {
		a.t.Fatalf("the rules are %v, and were %v", got, want)
	}
	// Each shard has its own copy. The rule with the longest prefix says nothing of expiry, so the next one decides.
	for i := range 16 {
		key := fmt.Sprint("debug/slow/", i)
		if life := time.Until(a.put(key, []byte(key)).Expiry(a.t)); life.Round(time.Hour) != 24*time.Hour {
			a.t.Fatalf("%s expires in %v, and its rule says a day", key, life)
		}
	}
}

// checkUsage follows checkFiles, once no upload is unfinished.
func (a *archive) checkUsage() {
	var want client.Usage
	counted := map[string]bool{}
	for _, file := range a.files {
		if file != nil && !counted[file.headers.Get("Quarry-File-Id")] {
			counted[file.headers.Get("Quarry-File-Id")] = true
			want.Files, want.Bytes = want.Files+1, want.Bytes+int64(len(file.content))
		}
	}
	a.WaitUsage(a.t, bucket, want)
}

// An accessKey may read the bucket, unless it has been revoked.
type accessKey struct {
	ID, Token, Secret string

	object  string
	revoked bool
}

func (a *archive) makeKeys(prefix string) {
	for _, revoked := range []bool{false, true} {
		key := accessKey{object: prefix + "s3/whole", revoked: revoked}
		request := fmt.Sprintf(`{"name": "reader-%d", "right": "read", "buckets": [%q]}`, len(a.keys), bucket)
		a.administer("POST", "/v1/keys", request).Decode(a.t, &key)
		if revoked {
			a.administer("DELETE", "/v1/keys/"+key.ID, "")
		}
		a.keys = append(a.keys, key)
	}
}

// rotateKeys ends the tokens with which the cluster was founded.
func (a *archive) rotateKeys() {
	a.keys = append(a.keys, accessKey{Token: a.Token, object: "any", revoked: true}, accessKey{Token: a.AdminToken, object: "any", revoked: true})
	a.RotateKeys(a.t)
}

func (a *archive) checkKeys() {
	listed := string(a.succeeded(a.ask(a.Admin(0), "GET", "/v1/keys", nil)).Body)
	for _, key := range a.keys {
		holder := testcluster.Endpoint{URL: a.Gateways[0], Token: key.Token}
		read := a.ask(holder, "GET", target(key.object), nil)
		if key.revoked {
			read.Want(a.t, http.StatusUnauthorized)
			continue
		}
		read.Want(a.t, http.StatusOK)
		a.ask(holder, "DELETE", target(key.object), nil).Want(a.t, http.StatusForbidden)
		a.ask(holder, "GET", "/v1/files/default/?list", nil).Want(a.t, http.StatusForbidden)
		if a.checkObject(a.s3As(key.ID, key.Secret), key.object) == "" {
			a.t.Fatalf("%s has lost its checksum", key.object)
		}
		if !strings.Contains(listed, key.ID) {
			a.t.Fatalf("the key %s is not among %s", key.ID, listed)
		}
	}
}
