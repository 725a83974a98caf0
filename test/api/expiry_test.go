package api_test

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

const (
	anHour       = "Quarry-TTL: 3600"
	fromModified = "Quarry-TTL-Anchor: modified"
)

func expiresAt(moment time.Time) string {
	return "Quarry-Expires-At: " + moment.Format(time.RFC3339Nano)
}

// wantAnHourFromNow sends a write whose answer must expire an hour after some
// moment of the exchange. The cluster shares this machine's clock.
func wantAnHourFromNow(t *testing.T, send func() testcluster.Answer) testcluster.Answer {
	t.Helper()
	start := time.Now().Truncate(time.Millisecond)
	answer := send().Want(t, 200)
	if anchor := answer.Expiry(t).Add(-time.Hour); anchor.Before(start) || anchor.After(time.Now()) {
		t.Fatalf("%v: the hour counts from %v, but the request began at %v", answer, anchor, start)
	}
	return answer
}

func TestExpiryAnchoredAtCreationStays(t *testing.T) {
	file, _ := begin(t)
	first := wantAnHourFromNow(t, func() testcluster.Answer { return file.Append(tenBytes, anHour) })
	for _, w := range writes[1:4] {
		w.send(file).Want(t, 200).WantSame(t, first, "Quarry-Expires-At")
	}
	file.Post("?expiry", "Quarry-TTL: none")
	file.Post("?expiry", anHour, "Quarry-TTL-Anchor: created").WantSame(t, first, "Quarry-Expires-At")
}

func TestExpiryAnchoredAtModificationMoves(t *testing.T) {
	file, _ := begin(t)
	last := file.Put(tenBytes, anHour, fromModified)
	for _, w := range writes[1:4] {
		last = wantAnHourFromNow(t, func() testcluster.Answer { return w.send(file) })
	}
	for _, query := range []string{"?tier=cold", "?link=" + file.Beside("-link").Argument(), "?repack", "?rename=" + file.Beside("-new").Argument()} {
		file.Post(query).WantSame(t, last, "Quarry-Expires-At")
	}
}

func TestPutStartsTheExpiryAnew(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes, anHour)
	wantAnHourFromNow(t, func() testcluster.Answer { return file.Put(tenBytes, anHour) })
	wantHeader(t, file.Put(tenBytes), "Quarry-Expires-At", "")
}

func TestOnlyTheCreatingAppendSetsTheExpiry(t *testing.T) {
	file, _ := begin(t)
	file.Append(tenBytes)
	wantHeader(t, file.Append(tenBytes, anHour), "Quarry-Expires-At", "")
	wantHeader(t, file.Must("PATCH", "?offset=0", tenBytes, anHour), "Quarry-Expires-At", "")
}

func TestExpiresAtKeepsItsFractions(t *testing.T) {
	file, _ := begin(t)
	moment := time.Now().Add(time.Hour).Truncate(time.Second).Add(123 * time.Millisecond).In(time.FixedZone("", 2*3600))
	file.Put(tenBytes, expiresAt(moment))
	answer := file.Append(tenBytes)
	if !answer.Expiry(t).Equal(moment) || !strings.Contains(answer.Header.Get("Quarry-Expires-At"), ".123") {
		t.Fatalf("expires at %s, want %v", answer.Header.Get("Quarry-Expires-At"), moment)
	}
}

func TestExpiryInThePastIsRefused(t *testing.T) {
	file, _ := begin(t)
	before := file.Put(tenBytes)
	past := expiresAt(time.Now().Add(-time.Minute))
	awaitTime(time.Now().Add(time.Second))
	for _, headers := range [][]string{{past}, {"Quarry-TTL: 1"}, {"Quarry-TTL: 1", fromModified}} {
		file.Do("POST", "?expiry", nil, headers...).WantError(t, 400, "expiry_in_past")
	}
	file.Do("PUT", "", nil, past).WantError(t, 400, "expiry_in_past")
	wantUntouched(file, before)
}

func TestNothingBringsAnExpiredFileBack(t *testing.T) {
	forEachWrite(t, func(t *testing.T, w write) {
		file, other := begin(t)
		old := file.Put(tenBytes, "Quarry-TTL: 1", fromModified)
		awaitExpiry(t, old)
		if !w.creates() {
			w.send(other).WantError(t, 404, "not_found")
			file.WantMissing()
			file.Beside("-other").WantMissing()
			return
		}
		fresh := w.send(other, "If-None-Match: *").Want(t, 200)
		wantChanged(t, fresh, old, "Quarry-File-Id")
		wantHeader(t, file.WantContent([]byte(w.body)), "Quarry-Expires-At", "")
	})
}

func TestFileLivesExactlyUntilItsExpiry(t *testing.T) {
	file, other := begin(t)
	expiry := file.Put(tenBytes, "Quarry-TTL: 2").Expiry(t)
	for {
		asked := time.Now()
		answer := other.Do("GET", "", nil)
		if answer.Status == 404 {
			if early := time.Until(expiry); early > 0 {
				t.Fatalf("gone %v early", early)
			}
			return
		}
		answer.Want(t, 200).WantBody(t, tenBytes)
		if asked.After(expiry) {
			t.Fatalf("still there %v after its expiry", asked.Sub(expiry))
		}
		awaitTime(asked.Add(10 * time.Millisecond))
	}
}

func TestExpiryTakesEveryNameOfTheFile(t *testing.T) {
	file, _ := begin(t)
	file.Put(tenBytes)
	for name := range spread {
		file.Post("?link=" + file.Beside(name).Argument())
	}
	awaitExpiry(t, file.Beside(0).Post("?expiry", expiresAt(time.Now().Add(5*time.Second))))
	for name := range spread {
		if name%2 == 0 {
			file.Beside(name).WantMissing()
		}
		file.Beside(name).Append([]byte("new"))
		file.Beside(name).WantContent([]byte("new"))
	}
	file.WantMissing()
}

func TestChunksOutliveTheirFile(t *testing.T) {
	file, _ := begin(t)
	check := func(answer testcluster.Answer) {
		t.Helper()
		permanent := answer.Header.Get("Quarry-Expires-At") == ""
		for _, extent := range file.Layout().Extents {
			if extent.Expires != nil && (permanent || extent.Expires.Before(answer.Expiry(t))) {
				t.Fatalf("%v: a chunk expires at %v, its file at %q", answer, extent.Expires, answer.Header.Get("Quarry-Expires-At"))
			}
		}
	}
	check(file.Append(tenBytes, "Quarry-TTL: 599"))
	check(file.Append(tenBytes))
	check(file.Post("?expiry", "Quarry-TTL: 3599", fromModified))
	check(file.Append(tenBytes))
	check(file.Post("?repack"))
	check(file.Post("?expiry", expiresAt(time.Now().AddDate(100, 0, 0))))
	check(file.Post("?expiry", "Quarry-TTL: none"))
	check(file.Append(tenBytes, "Quarry-TTL: 1"))
	check(file.Post("?repack"))
}
