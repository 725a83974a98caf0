package keyring

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// group is the root group, and link one gateway's way to it, without heartbeats.
type group struct{ roster *roster.Roster }

type link struct {
	*group
	copy      *roster.Roster
	cut       bool
	calls     int
	shardTime time.Time
	rt        task.Runtime
	// ahead is how fast the gateway's clock is.
	ahead time.Duration
}

var secrets = config.Secrets{Token: "token", AdminToken: "admin", KeySeed: "seed", AuthorityTokenHash: config.HashToken("authority")}

var errCut = errors.New("no answer")

func (l *link) Roster() *roster.Roster { return l.copy }

func (l *link) ShardTime() time.Time { return l.shardTime }

func (l *link) ClusterTime() time.Time { return l.rt.Now().Add(-l.ahead) }

func (*link) AskTime(context.Context) {}

func (*link) Heard() int64 { return 0 }

func (*link) Leap() (time.Duration, bool) { return 0, true }

func (l *link) CachedRoster() *roster.Roster { return l.copy }

func (l *link) RefreshRoster(ctx context.Context) (*roster.Roster, error) {
	current, _, err := l.ChangeRosterOnce(ctx, nil)
	return current, err
}

func (l *link) ChangeRosterOnce(_ context.Context, command *roster.Command) (_ *roster.Roster, receipt *roster.Receipt, _ error) {
	if l.calls++; l.cut {
		return l.copy, nil, errCut
	}
	if next := l.roster.Apply(command); next != l.roster {
		l.roster, receipt = next, command.Receipt
	}
	l.copy = l.roster
	return l.copy, receipt, nil
}

func (g *group) gateway(rt task.Runtime) (*Ring, *link) {
	l := &link{group: g, copy: g.roster, rt: rt}
	return New(rt, l, secrets), l
}

// play runs a story about a key that one gateway made and another is shown.
func play(t *testing.T, story func(p *sim.Process, maker, other *Ring, way *link, key *Key)) {
	t.Helper()
	if err := sim.NewWorld(1).Run(func(p *sim.Process) {
		root := &group{&roster.Roster{}}
		maker, _ := root.gateway(p)
		other, way := root.gateway(p)
		_, key, err := maker.Create(t.Context(), "", "name", Scope{Right: Append, Buckets: []string{"logs"}})
		if err == nil {
			_, err = other.ByToken(t.Context(), key.Token())
		}
		if err != nil {
			t.Errorf("a new key: %v", err)
			return
		}
		story(p, maker, other, way, key)
	}); err != nil {
		t.Fatal(err)
	}
}

// admittedFor shows a key until it is turned away, and returns when and how.
func admittedFor(p *sim.Process, ring *Ring, key *Key) (time.Duration, error) {
	ctx, began := context.Background(), p.Elapsed()
	for p.Elapsed()-began < time.Minute {
		if _, err := ring.ByToken(ctx, key.Token()); err != nil {
			return p.Elapsed() - began, err
		}
		task.Sleep(ctx, p, 10*time.Millisecond)
	}
	return time.Minute, nil
}

func TestRevocationReachesOtherGateways(t *testing.T) {
	play(t, func(p *sim.Process, maker, other *Ring, _ *link, key *Key) {
		revoked := maker.Revoke(t.Context(), "", key.ID())
		if took, err := admittedFor(p, other, key); revoked != nil || took > 2*time.Second || !errors.Is(err, ErrUnknown) {
			t.Errorf("revoked with %v, and refused after %v with %v", revoked, took, err)
		}
	})
}

func TestACutOffGatewayRidesOutAnElectionAndThenCannotTell(t *testing.T) {
	play(t, func(p *sim.Process, _, other *Ring, way *link, key *Key) {
		way.cut = true
		took, err := admittedFor(p, other, key)
		if took < 5*time.Second || took > TrustFor+time.Second/4 || err == nil || errors.Is(err, ErrUnknown) {
			t.Errorf("refused after %v with %v", took, err)
		}
		if _, err := other.ByToken(t.Context(), "token"); err != nil {
			t.Errorf("the token of cluster.json: %v", err)
		}
		way.cut = false
		if _, err := other.ByToken(t.Context(), key.Token()); err != nil {
			t.Errorf("once the root is back: %v", err)
		}
	})
}

func TestAGatewayThatSleptDoesNotBelieveItsOldCopy(t *testing.T) {
	play(t, func(p *sim.Process, maker, other *Ring, _ *link, key *Key) {
		revoked := maker.Revoke(t.Context(), "", key.ID())
		task.Sleep(t.Context(), p, TrustFor)
		if _, err := other.ByToken(t.Context(), key.Token()); revoked != nil || !errors.Is(err, ErrUnknown) {
			t.Errorf("revoked with %v, and shown with %v", revoked, err)
		}
	})
}

func TestMadeUpKeysDoNotFloodTheRoot(t *testing.T) {
	play(t, func(p *sim.Process, _, other *Ring, way *link, _ *Key) {
		began, before := p.Elapsed(), way.calls
		task.Each(p, 10_000, 100, func(i int) {
			if _, err := other.ByAccessKey(t.Context(), fmt.Sprintf("%s%018d", idPrefix, i)); !errors.Is(err, ErrUnknown) {
				t.Error(err)
			}
		})
		if calls, took := way.calls-before, p.Elapsed()-began; calls > int(took/renewalPace)+1 {
			t.Errorf("%d calls in %v", calls, took)
		}
	})
}

func TestALateCommandDoesNotBringARevokedKeyBack(t *testing.T) {
	play(t, func(_ *sim.Process, maker, other *Ring, way *link, key *Key) {
		late := &roster.Command{Kind: &roster.Command_AddKey{AddKey: &roster.AddKey{Key: way.roster.Keys[0]}}}
		if err := maker.Revoke(t.Context(), "", key.ID()); err != nil || way.roster.Apply(late).HasKey(key.ID()) {
			t.Errorf("the key is back, or %v", err)
		}
		// This gateway has not heard of the revocation, and must try again.
		if _, _, err := other.Create(t.Context(), "", "next", Scope{Right: Read}); err != nil {
			t.Error(err)
		}
	})
}

func TestPrintingAKeyShowsNoSecret(t *testing.T) {
	play(t, func(_ *sim.Process, _, _ *Ring, _ *link, key *Key) {
		if text := fmt.Sprintf("%v %+v %#v", key, key, key); strings.Contains(text, key.Secret()) {
			t.Error(text)
		}
	})
}

func BenchmarkJudgeAnAppend(b *testing.B) {
	scope := Scope{Right: Append, Buckets: []string{"logs"}}
	b.Run("bucket", func(b *testing.B) { judgeAppends(b, scope) })
	scope.Prefix, scope.Expiry = "web/", time.Now().Add(24*time.Hour)
	b.Run("prefix and expiry", func(b *testing.B) { judgeAppends(b, scope) })
}

func judgeAppends(b *testing.B, scope Scope) {
	b.Helper()
	ring, _ := (&group{&roster.Roster{}}).gateway(task.System())
	_, made, err := ring.Create(b.Context(), "", "name", scope)
	if err != nil {
		b.Fatal(err)
	}
	ctx, token := b.Context(), made.Token()
	b.ReportAllocs()
	for b.Loop() {
		key, err := ring.ByToken(ctx, token)
		if err != nil || key.Allow(Append, "logs/web/a") != nil || key.Reach("logs/web/a") != nil || key.Check(ctx) != nil {
			b.Fatal("refused", err)
		}
	}
}

// pausedLink loses its next question to a pause of the gateway.
type pausedLink struct {
	*link
	rt    task.Runtime
	pause time.Duration
}

func (l *pausedLink) RefreshRoster(ctx context.Context) (*roster.Roster, error) {
	if l.pause == 0 {
		return l.link.RefreshRoster(ctx)
	}
	task.Sleep(ctx, l.rt, l.pause)
	l.pause = 0
	return l.copy, errCut
}

func TestAPauseInTheCheckOfAKeyDoesNotFailIt(t *testing.T) {
	play(t, func(p *sim.Process, _, _ *Ring, way *link, key *Key) {
		if _, err := New(p, &pausedLink{way, p, 32 * time.Second}, secrets).ByToken(t.Context(), key.Token()); err != nil {
			t.Error(err)
		}
	})
}
