package entry

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestLifetimeIsNeverShorterThanTheExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expiry := rapid.Int64Range(1, Never).Draw(t, "expiry")
		granularity := rapid.Int64Range(1, int64(MaxTTL)).Draw(t, "granularity")
		lifetime := Lifetime(expiry, time.Duration(granularity))
		if lifetime == Never {
			if expiry < Never-granularity-int64(lifetimeMargin) {
				t.Fatalf("an expiry of %d was made permanent", expiry)
			}
			return
		}
		if extra := lifetime - expiry; extra < int64(lifetimeMargin) || extra >= int64(lifetimeMargin)+granularity {
			t.Fatalf("the lifetime is %d past the expiry", extra)
		}
		if lifetime%granularity != 0 {
			t.Fatalf("%d is not in whole units", lifetime)
		}
	})
}

func TestHorizonCoversEveryKindOfExpiry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		created := rapid.Int64Range(1, LatestExpiry).Draw(t, "created")
		e := &Entry{CreatedAt: created, ModifiedAt: rapid.Int64Range(created, LatestExpiry).Draw(t, "modified")}
		ttl := rapid.Int64Range(1, int64(MaxTTL)).Draw(t, "ttl")
		e.Expiry = rapid.SampledFrom([]*Expiry{nil, {At: ttl}, {Ttl: ttl}, {Ttl: ttl, Anchor: Anchor_ANCHOR_MODIFIED}}).Draw(t, "expiry")
		granularity := time.Duration(rapid.Int64Range(1, int64(24*time.Hour)).Draw(t, "granularity"))
		if horizon := e.Expiry.NextHorizon(e.ExpiresAt(), granularity); horizon < e.ExpiresAt() {
			t.Fatalf("the horizon %d is before the expiry %d", horizon, e.ExpiresAt())
		}
	})
}
