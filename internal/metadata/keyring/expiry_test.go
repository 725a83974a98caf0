package keyring

import (
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

func TestAKeyAndItsURLsExpireOnAGatewayThatIsCutOff(t *testing.T) {
	play(t, func(p *sim.Process, maker, other *Ring, way *link, _ *Key) {
		_, key, err := maker.Create(t.Context(), "", "name", Scope{Right: Read, Expiry: p.Now().Add(5 * time.Second)})
		if err != nil {
			t.Error(err)
			return
		}
		ticket, _, _ := maker.Share(key, "logs/", time.Hour)
		lent, err := other.ByTicket(t.Context(), ticket, "logs/file")
		way.cut = true
		if _, refusal := admittedFor(p, other, key); err != nil || !errors.Is(refusal, errExpired) || p.Now().Sub(key.Expiry()).Abs() > time.Second/10 {
			t.Errorf("shared with %v, and refused %v after its expiry with %v", err, p.Now().Sub(key.Expiry()), refusal)
		}
		for _, err := range []error{key.Revocation(), key.Check(t.Context()), lent.Revocation(), lent.Check(t.Context())} {
			if !errors.Is(err, ErrUnknown) {
				t.Error("work that is under way ends with", err)
			}
		}
	})
}

func TestASlowClockAdmitsNoExpiredKeyOrURL(t *testing.T) {
	play(t, func(p *sim.Process, maker, slow *Ring, way *link, _ *Key) {
		_, key, err := maker.Create(t.Context(), "", "name", Scope{Right: Read, Expiry: p.Now().Add(time.Hour)})
		if err != nil {
			t.Error(err)
			return
		}
		ticket, expiry, _ := maker.Share(key, "logs/", time.Minute)
		way.shardTime = expiry
		if _, err := slow.ByTicket(t.Context(), ticket, "logs/file"); !errors.Is(err, errExpiredTicket) {
			t.Error("the URL got", err)
		}
		way.shardTime = key.Expiry()
		if _, err := slow.ByToken(t.Context(), key.Token()); !errors.Is(err, errExpired) {
			t.Error("the key got", err)
		}
	})
}

func TestAFastClockLengthensNoSharedURL(t *testing.T) {
	play(t, func(p *sim.Process, _, fast *Ring, way *link, _ *Key) {
		way.ahead = 24 * time.Hour
		_, key, err := fast.Create(t.Context(), "", "name", Scope{Right: Read})
		if err != nil {
			t.Error(err)
			return
		}
		_, expiry, err := fast.Share(key, "logs/", time.Minute)
		if life := expiry.Sub(way.ClusterTime()); err != nil || life > time.Minute+time.Second {
			t.Errorf("the URL lasts %v: %v", life, err)
		}
	})
}

func TestExpiredKeysMakeRoomAndOthersDoNot(t *testing.T) {
	play(t, func(p *sim.Process, maker, fast *Ring, way *link, _ *Key) {
		brief, _, err := maker.Create(t.Context(), "", "brief", Scope{Right: Read, Expiry: p.Now().Add(time.Hour)})
		for err == nil {
			_, _, err = maker.Create(t.Context(), "", "lasting", Scope{Right: Read})
		}
		if !errors.Is(err, ErrInvalid) || !way.roster.HasKey(brief.GetId()) {
			t.Error("a full roster:", err)
		}
		task.Sleep(t.Context(), p, time.Hour)
		way.ahead = time.Minute
		if _, _, err = fast.Create(t.Context(), "", "early", Scope{Right: Read}); err == nil || !way.roster.HasKey(brief.GetId()) {
			t.Error("a fast clock has ended a key:", err)
		}
		way.ahead = 0
		if _, _, err = maker.Create(t.Context(), "", "next", Scope{Right: Read}); err != nil || way.roster.HasKey(brief.GetId()) || len(way.roster.Keys) != roster.MaxKeys {
			t.Error("once a key has expired:", err)
		}
	})
}
