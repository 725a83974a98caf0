package api_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// ruledBucket is a new bucket, whose rules are set through one gateway and whose
// files are written through the other.
type ruledBucket struct {
	t            *testing.T
	admin, other testcluster.Endpoint
	name         string
}

func newRuledBucket(t *testing.T) ruledBucket {
	t.Parallel()
	cluster := shared.Get(t)
	b := ruledBucket{t, cluster.Admin(0), cluster.Gateway(1), rand.Text()}
	b.set("").Want(t, 200)
	return b
}

func (b ruledBucket) set(body string) testcluster.Answer {
	return b.admin.Do(b.t, "PUT", "/v1/buckets/"+b.name, []byte(body))
}

func (b ruledBucket) do(method, key string, headers ...string) testcluster.Answer {
	b.t.Helper()
	return b.other.Do(b.t, method, "/v1/files/"+b.name+"/"+key, tenBytes, headers...).Want(b.t, 200)
}

func (b ruledBucket) tier(key string) string {
	var layout testcluster.Layout
	b.other.Do(b.t, "GET", "/v1/files/"+b.name+"/"+key+"?layout", nil).Want(b.t, 200).Decode(b.t, &layout)
	return string(layout.Tier)
}

func TestDefaultTTLCountsForNewFilesThatAskForNone(t *testing.T) {
	b := newRuledBucket(t)
	b.do("PUT", "old")
	b.set(`{"rules": [{"prefix": "", "ttl_seconds": 7200}, {"prefix": "short/", "ttl_seconds": 3600}]}`).Want(t, 200)
	b.set("").Want(t, 200)
	wantLife := func(answer testcluster.Answer, want time.Duration) {
		t.Helper()
		if life := time.Until(answer.Expiry(t)).Round(10 * time.Minute); life != want {
			t.Errorf("%v lives for %v, want %v", answer, life, want)
		}
	}
	wantLife(b.do("PUT", "put"), 2*time.Hour)
	wantLife(b.do("POST", "short/appended?append"), time.Hour)
	wantLife(b.do("PUT", "own", "Quarry-TTL: 10800"), 3*time.Hour)
	wantHeader(t, b.do("PUT", "permanent", "Quarry-TTL: none"), "Quarry-Expires-At", "")
	wantHeader(t, b.do("POST", "put?expiry", "Quarry-TTL: none"), "Quarry-Expires-At", "")
	wantHeader(t, b.do("POST", "old?append"), "Quarry-Expires-At", "")
	wantLife(b.do("PUT", "old"), 2*time.Hour)
	b.set(`{"rules": []}`).Want(t, 200)
	wantHeader(t, b.do("PUT", "later"), "Quarry-Expires-At", "")
}

func TestFilesGoColdHoweverTheyCameUnderTheRule(t *testing.T) {
	b := newRuledBucket(t)
	for i := range spread {
		b.do("PUT", fmt.Sprint("cool/old", i))
		b.do("PUT", fmt.Sprint("early", i))
		b.do("POST", fmt.Sprintf("early%d?rename=%s/cool/early%d", i, b.name, i))
		b.do("PUT", fmt.Sprint("late", i))
	}
	b.do("PUT", "outside")
	b.set(`{"rules": [{"prefix": "cool/", "cold_after_seconds": 1}, {"prefix": "cool/not/", "cold_after_seconds": 3600}]}`).Want(t, 200)
	b.do("PUT", "cool/not/yet")
	before := b.do("PUT", "cool/same")
	for i := range spread {
		b.do("POST", fmt.Sprintf("cool/new%d?append", i))
		b.do("POST", fmt.Sprintf("late%d?link=%s/cool/late%d", i, b.name, i))
	}
	keys := []string{"cool/same"}
	for i := range spread {
		for _, kind := range []string{"old", "early", "late", "new"} {
			keys = append(keys, fmt.Sprint("cool/", kind, i))
		}
	}
	for _, key := range keys {
		testcluster.Eventually(t, time.Minute, func() error {
			if tier := b.tier(key); tier != "cold" {
				return fmt.Errorf("%s is %s", key, tier)
			}
			return nil
		})
	}
	b.do("GET", "cool/same").WantBody(t, tenBytes).WantSameVersion(t, before)
	if b.tier("outside") != "hot" || b.tier("cool/not/yet") != "hot" {
		t.Fatal("a file went cold that no rule makes so yet")
	}
}

func TestBadRulesChangeNothing(t *testing.T) {
	b := newRuledBucket(t)
	const good = `{"rules":[{"name":"n","prefix":"p","ttl_seconds":5,"ttl_anchor":"modified","cold_after_seconds":6}]}` + "\n"
	b.set(good).Want(t, 200)
	for _, bad := range []string{
		`{`, `{"rule": []}`, `{"rules": [{}]}`, `{"rules": [null]}`, `{"rules": [{"ttl_seconds": -1}]}`, `{"rules": [{"ttl_seconds": 4000000000}]}`,
		`{"rules": [{"ttl_seconds": 1, "ttl_anchor": "read"}]}`, `{"rules": [{"cold_after_seconds": 1, "ttl_anchor": "created"}]}`,
	} {
		b.set(bad).WantError(t, 400, "bad_request")
	}
	b.admin.Do(t, "GET", "/v1/buckets/"+b.name, nil).WithoutUsage().WantBody(t, []byte(good))
	b.admin.Do(t, "GET", "/v1/buckets/x"+b.name, nil).WantError(t, 404, "no_such_bucket")
}
