package keyring

import (
	"context"
	"errors"
	"sync"
	"testing"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

func rotate(t *testing.T, ring *Ring, name string) *Key {
	t.Helper()
	next, err := ring.BeginRotation(t.Context(), name)
	if err == nil {
		err = ring.FinishRotation(t.Context(), name, next.Token())
	}
	if err != nil {
		t.Error(err)
	}
	return next
}

func TestAGatewayThatSleptThroughARotationRefusesTheOldKey(t *testing.T) {
	for name, old := range FoundingTokens(secrets) {
		play(t, func(p *sim.Process, maker, other *Ring, _ *link, created *Key) {
			inUse, _ := other.ByToken(t.Context(), old)
			next := rotate(t, maker, name)
			task.Sleep(t.Context(), p, TrustFor)
			if _, err := other.ByToken(t.Context(), old); !errors.Is(err, ErrUnknown) || inUse.Check(t.Context()) == nil {
				t.Errorf("the old %s: %v", name, err)
			}
			if key, err := other.ByToken(t.Context(), next.Token()); err != nil || key.right != inUse.right || key.cluster != inUse.cluster || key.Namespace() != inUse.Namespace() {
				t.Errorf("the new %s: %+v, %v", name, key, err)
			}
			if _, err := other.ByToken(t.Context(), created.Token()); err != nil {
				t.Errorf("a created key, after rotating %s: %v", name, err)
			}
		})
	}
}

func TestNoSecretFollowsFromATokenOfClusterJSON(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, _ *link, created *Key) {
		for _, key := range []*Key{created, rotate(t, maker, config.AdminKey), rotate(t, maker, config.S3Key)} {
			if deriveSecret(secrets.AdminToken, key.id) == key.Secret() || deriveSecret(secrets.Token, key.id) == key.Secret() {
				t.Errorf("the secret of %s follows from a token", key.id)
			}
		}
	})
}

func TestAnEndedVersionNeitherComesBackNorMakesASuccessor(t *testing.T) {
	play(t, func(_ *sim.Process, maker, other *Ring, way *link, _ *Key) {
		attacker, _ := other.ByToken(t.Context(), secrets.AdminToken)
		ctx := With(t.Context(), attacker)
		stolen, _ := other.BeginRotation(ctx, config.AdminKey)
		late := &roster.SetClusterKey{Key: way.roster.ClusterKeys[0]}
		rotate(t, maker, config.AdminKey)
		if way.roster.Apply(&roster.Command{Kind: &roster.Command_SetClusterKey{SetClusterKey: late}}) != way.roster {
			t.Error("a late command took effect")
		}
		if _, err := other.BeginRotation(ctx, config.AdminKey); !errors.Is(err, ErrUnknown) {
			t.Errorf("a request that was let in before the rotation: %v", err)
		}
		if err := maker.FinishRotation(t.Context(), config.AdminKey, stolen.Token()); !errors.Is(err, ErrInvalid) {
			t.Errorf("keeping an ended version: %v", err)
		}
	})
}

func TestOnlyTheNewestVersionCanBeKept(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, _ *link, _ *Key) {
		if err := maker.FinishRotation(t.Context(), config.UserKey, secrets.Token); !errors.Is(err, ErrInvalid) {
			t.Errorf("finishing a rotation that has not begun: %v", err)
		}
		older := secrets.Token
		for range 2 * roster.MaxClusterKeyVersions {
			next, err := maker.BeginRotation(t.Context(), config.UserKey)
			if err != nil {
				t.Error(err)
				return
			}
			for _, keep := range []string{secrets.Token, older} {
				if err := maker.FinishRotation(t.Context(), config.UserKey, keep); !errors.Is(err, ErrInvalid) {
					t.Errorf("keeping an older version: %v", err)
				}
				if _, err := maker.ByToken(t.Context(), keep); err != nil {
					t.Errorf("the oldest version, or the one before the new one: %v", err)
				}
			}
			older = next.Token()
		}
		if err := maker.FinishRotation(t.Context(), config.UserKey, older); err != nil {
			t.Errorf("keeping the newest: %v", err)
		}
	})
}

func TestNoSecretFollowsFromTheSeedAndAnID(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, _ *link, created *Key) {
		for _, key := range []*Key{created, rotate(t, maker, config.AdminKey), rotate(t, maker, config.UserKey), rotate(t, maker, config.S3Key)} {
			if deriveSecret(secrets.KeySeed, key.id) == key.Secret() {
				t.Errorf("a removed gateway can work out the secret of %s", key.id)
			}
		}
	})
}

func TestOnlyAGatewaysProofEndsAVersion(t *testing.T) {
	for name, old := range FoundingTokens(secrets) {
		play(t, func(_ *sim.Process, maker, other *Ring, way *link, _ *Key) {
			inUse, _ := other.ByToken(t.Context(), old)
			way.cut = true
			other.HearOfEnded([][]byte{nil, []byte(old), proofOfEnd("", inUse)})
			if _, err := other.ByToken(t.Context(), old); err != nil {
				t.Errorf("%s after forged proofs: %v", name, err)
			}
			rotate(t, maker, name)
			other.HearOfEnded(way.roster.EndedKeys)
			if _, err := other.ByToken(t.Context(), old); !errors.Is(err, ErrUnknown) || inUse.Check(t.Context()) == nil {
				t.Errorf("the old %s: %v", name, err)
			}
		})
	}
}

// No rotation has waited for it, so it cannot know that the tokens in its identity still count.
func TestAGatewayThatHasNotJoinedLetsNoFoundingTokenIn(t *testing.T) {
	play(t, func(p *sim.Process, _, _ *Ring, way *link, _ *Key) {
		added, addedWay := way.gateway(p)
		added.Gateway, addedWay.cut = "gateway-9", true
		for name, token := range FoundingTokens(secrets) {
			if _, err := added.ByToken(t.Context(), token); !errors.Is(err, errNotJoined) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

// Such a version would be in no list, and would outlive the key's revocation.
func TestAListedKeyGetsNoVersionOfAKeyOfClusterJSON(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, way *link, _ *Key) {
		_, thief, _ := maker.Create(t.Context(), "", "monitoring", Scope{Right: Admin})
		for _, name := range config.ClusterKeys {
			if _, err := maker.BeginRotation(With(t.Context(), thief), name); !errors.Is(err, ErrForbidden) || len(way.roster.ClusterKeys) > 0 {
				t.Errorf("beginning to rotate %s: %v", name, err)
			}
		}
	})
}

// The request was let in before its key ended, and its body came afterwards, to a gateway that has heard nothing yet.
func TestAnEndedKeyMakesNoOther(t *testing.T) {
	play(t, func(_ *sim.Process, maker, other *Ring, _ *link, _ *Key) {
		_, listed, _ := other.Create(t.Context(), "", "monitoring", Scope{Right: Admin})
		admin, _ := other.ByToken(t.Context(), secrets.AdminToken)
		if err := maker.Revoke(t.Context(), "", listed.ID()); err != nil {
			t.Error(err)
		}
		if _, _, err := other.Create(With(t.Context(), listed), "", "heir", Scope{Right: Admin}); !errors.Is(err, ErrUnknown) {
			t.Errorf("a revoked key: %v", err)
		}
		rotate(t, maker, config.AdminKey)
		if _, _, err := other.Create(With(t.Context(), admin), "", "heir", Scope{Right: Admin}); !errors.Is(err, ErrUnknown) {
			t.Errorf("an ended admin token: %v", err)
		}
	})
}

// The thief does all that he can between the two steps of the authority's rotation.
func TestAnOldAdminTokenCannotHoldUpTheAuthoritysRotation(t *testing.T) {
	play(t, func(_ *sim.Process, maker, other *Ring, _ *link, _ *Key) {
		authority, _ := maker.ByToken(t.Context(), "authority")
		stolen, _ := other.ByToken(t.Context(), secrets.AdminToken)
		thiefs := []*Key{stolen}
		for range roster.MaxClusterKeyVersions {
			own, _ := other.BeginRotation(With(t.Context(), stolen), config.AdminKey)
			thiefs = append(thiefs, own)
		}
		operator := With(t.Context(), authority)
		next, _ := maker.BeginRotation(operator, config.AdminKey)
		for _, thief := range thiefs {
			ctx := With(t.Context(), thief)
			for _, name := range config.ClusterKeys {
				if _, err := other.BeginRotation(ctx, name); err == nil {
					t.Errorf("an old admin_token began to rotate %s", name)
				}
			}
			_ = other.FinishRotation(ctx, config.AdminKey, thief.Token())
		}
		if _, err := maker.BeginRotation(With(t.Context(), next), config.UserKey); err != nil {
			t.Errorf("a rotation with the new admin_token: %v", err)
		}
		if err := maker.FinishRotation(operator, config.AdminKey, next.Token()); err != nil {
			t.Errorf("finishing: %v", err)
		}
		if _, err := maker.ByToken(t.Context(), next.Token()); err != nil {
			t.Errorf("the new admin_token: %v", err)
		}
		for _, thief := range thiefs {
			if _, err := maker.ByToken(t.Context(), thief.Token()); !errors.Is(err, ErrUnknown) {
				t.Errorf("a token of the thief: %v", err)
			}
		}
	})
}

func TestAListedKeyMakesNoKeyThatMakesOthers(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, _ *link, _ *Key) {
		admin, _ := maker.ByToken(t.Context(), secrets.AdminToken)
		_, listed, err := maker.Create(With(t.Context(), admin), "", "monitoring", Scope{Right: Admin})
		if err != nil {
			t.Error(err)
		}
		ctx := With(t.Context(), listed)
		if _, _, err := maker.Create(ctx, "", "heir", Scope{Right: Admin}); !errors.Is(err, ErrForbidden) {
			t.Errorf("an admin key for all buckets: %v", err)
		}
		for right, buckets := range map[Right][]string{Admin: {"logs"}, Write: nil} {
			if _, key, err := maker.Create(ctx, "", "lesser", Scope{Right: right, Buckets: buckets}); err != nil || key.AllowCluster() == nil {
				t.Errorf("a key to %s in %q: %v", right, buckets, err)
			}
		}
	})
}

// delayed is a way to the root group on which something happens before each command arrives.
type delayed struct {
	*link
	meanwhile func()
}

func (d delayed) ChangeRosterOnce(ctx context.Context, command *roster.Command) (*roster.Roster, *roster.Receipt, error) {
	d.meanwhile()
	return d.link.ChangeRosterOnce(ctx, command)
}

func TestAKeyThatIsDelayedPastARotationNeedsAValidMaker(t *testing.T) {
	for name, want := range map[string]error{config.AdminKey: ErrUnknown, config.UserKey: nil} {
		play(t, func(p *sim.Process, maker, _ *Ring, way *link, _ *Key) {
			slow := New(p, delayed{way, sync.OnceFunc(func() { rotate(t, maker, name) })}, secrets)
			admin, _ := slow.ByToken(t.Context(), secrets.AdminToken)
			before := len(way.roster.Keys)
			_, _, err := slow.Create(With(t.Context(), admin), "", "heir", Scope{Right: Admin})
			if made := len(way.roster.Keys) > before; !errors.Is(err, want) || made != (want == nil) {
				t.Errorf("past a rotation of %s: made is %v, with %v", name, made, err)
			}
		})
	}
}

func TestNoVersionOutlivesTheAdminTokenThatBeganIt(t *testing.T) {
	play(t, func(_ *sim.Process, maker, _ *Ring, _ *link, _ *Key) {
		thief, _ := maker.ByToken(t.Context(), secrets.AdminToken)
		begun, _ := maker.BeginRotation(With(t.Context(), thief), config.UserKey)
		rotate(t, maker, config.AdminKey)
		if _, err := maker.ByToken(t.Context(), begun.Token()); !errors.Is(err, ErrUnknown) {
			t.Errorf("the thief's version of token: %v", err)
		}
	})
}
