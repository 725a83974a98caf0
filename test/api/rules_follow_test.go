package api_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func (b ruledBucket) head(key string) (status int, life time.Duration) {
	answer := b.other.Do(b.t, "HEAD", "/v1/files/"+b.name+"/"+key, nil)
	if answer.Header.Get("Quarry-Expires-At") != "" {
		life = time.Until(answer.Expiry(b.t)).Round(30 * time.Minute)
	}
	return answer.Status, life
}

// wantLives takes keys and the hours that they have left. Zero is for ever.
func (b ruledBucket) wantLives(hours map[string]int) {
	b.t.Helper()
	for key, want := range hours {
		if status, life := b.head(key); status != 200 || life != time.Duration(want)*time.Hour {
			b.t.Errorf("%s gets %d and lives for %v, want %d hours", key, status, life, want)
		}
	}
}

func TestFilesFollowTheirRulesAsSoonAsTheChangeIsAnswered(t *testing.T) {
	b := newRuledBucket(t)
	b.set(`{"rules": [{"prefix": "in/", "ttl_seconds": 3600}]}`).Want(t, 200)
	for _, key := range []string{"in/plain", "in/audit/a", "in/moved", "in/late"} {
		b.do("PUT", key)
	}
	b.do("PUT", "in/own", "Quarry-TTL: 3600")
	b.do("PUT", "in/never", "Quarry-TTL: none")
	b.do("POST", "in/moved?rename="+b.name+"/out")

	b.set(`{"rules": [{"prefix": "in/", "ttl_seconds": 10800}, {"prefix": "in/audit/", "never_expires": true}]}`).Want(t, 200)
	b.do("POST", "in/late?rename="+b.name+"/in/audit/late")
	lives := map[string]int{"in/plain": 3, "out": 3, "in/audit/a": 0, "in/audit/late": 0, "in/own": 1, "in/never": 0}
	b.wantLives(lives)

	b.set(`{"rules": [{"prefix": "in/", "ttl_seconds": 7200}]}`).Want(t, 200)
	b.wantLives(lives)

	b.set(`{"rules": [{"prefix": "in/", "ttl_seconds": 7200, "existing": true}]}`).Want(t, 200)
	lives["in/plain"], lives["in/audit/a"], lives["in/audit/late"] = 2, 2, 2
	b.wantLives(lives)

	b.set(`{"rules": []}`).Want(t, 200)
	b.wantLives(map[string]int{"in/plain": 0, "out": 0, "in/own": 1})
}

func TestFilesOutliveTheRuleThatWasRemoved(t *testing.T) {
	b := newRuledBucket(t)
	const ttl = 10 * time.Second
	b.set(fmt.Sprintf(`{"rules": [{"prefix": "", "ttl_seconds": %.0f}]}`, ttl.Seconds())).Want(t, 200)
	var puts sync.WaitGroup // In a row they could outlast the rule.
	for i := range spread {
		puts.Go(func() { b.do("PUT", fmt.Sprint(i)) })
	}
	puts.Wait()
	b.set(`{"rules": []}`).Want(t, 200)
	time.Sleep(ttl + time.Second)
	for i := range spread {
		b.do("GET", fmt.Sprint(i)).WantBody(t, tenBytes)
	}

	b.set(`{"rules": [{"prefix": "", "ttl_seconds": 5, "existing": true}]}`).Want(t, 200)
	b.set(`{"rules": []}`).Want(t, 200)
	for i := range spread {
		if status, _ := b.head(fmt.Sprint(i)); status != 404 {
			t.Errorf("a file that is older than a rule for existing files gets %d", status)
		}
	}
}

func TestRulesWithTwoMeaningsAreRefused(t *testing.T) {
	b := newRuledBucket(t)
	for _, bad := range []string{
		`{"prefix": "", "ttl_seconds": 5}, {"prefix": "kept/", "ttl_seconds": 0, "cold_after_seconds": 5}`,
		`{"prefix": "", "ttl_seconds": 5}, {"prefix": "", "never_expires": true}`,
		`{"ttl_seconds": 5, "never_expires": true}`, `{"cold_after_seconds": 5, "never_cold": true}`,
		`{"cold_after_seconds": 5, "existing": true}`, `{"ttl_seconds": 5, "ttl_anchor": "same"}`,
	} {
		b.set(`{"rules": [`+bad+`]}`).WantError(t, 400, "bad_request")
	}
}

func TestANewLifetimeCanKeepTheAnchor(t *testing.T) {
	b := newRuledBucket(t)
	for anchor, slides := range map[string]bool{"created": false, "modified": true} {
		b.do("PUT", anchor, "Quarry-TTL: 3600", "Quarry-TTL-Anchor: "+anchor)
		set := b.do("POST", anchor+"?expiry", "Quarry-TTL: 7200", "Quarry-TTL-Anchor: same").Expiry(t)
		if moved := b.do("POST", anchor+"?append").Expiry(t).After(set); moved != slides {
			t.Errorf("with the anchor %s, whether an append moves the expiry is %v", anchor, moved)
		}
		b.wantLives(map[string]int{anchor: 2})
	}
}
