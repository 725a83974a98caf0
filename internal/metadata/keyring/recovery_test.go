package keyring

import (
	"errors"
	"testing"

	"fernhill.example/quarry/internal/base/sim"
	"fernhill.example/quarry/internal/base/timeline"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A key is made after the backup, and so is lost by "quarry recover". The operator makes it anew through one
// gateway, while another has had no request since.
func TestAGatewayForgetsAKeyThatARecoveryLost(t *testing.T) {
	play(t, func(_ *sim.Process, maker, other *Ring, way *link, lost *Key) {
		way.roster = (&roster.Roster{}).Recover(timeline.Floor(1))
		_, _ = maker.List(t.Context())
		_, _ = maker.ByToken(t.Context(), secrets.AdminToken)
		_, made, err := maker.Create(t.Context(), "", "name", Scope{Right: Append, Buckets: []string{"logs"}})
		if err != nil {
			t.Error(err)
			return
		}
		_, _ = way.RefreshRoster(t.Context()) // As a heartbeat would.
		if _, err := other.ByToken(t.Context(), made.Token()); err != nil {
			t.Errorf("the other gateway has the newest roster, and answers the new key with: %v", err)
		}
		if _, err := other.ByToken(t.Context(), lost.Token()); !errors.Is(err, ErrUnknown) {
			t.Errorf("it lets the lost key in, whose revocation gets: %v", maker.Revoke(t.Context(), "", lost.ID()))
		}
	})
}

// What stores hand back in a recovery has only the keys' ids, and must never stand in for their records.
func TestARecoveryWidensNoKey(t *testing.T) {
	limited := &roster.Key{Id: "a", Right: roster.Right_RIGHT_CREATE, Prefix: "team/", ExpiresAt: 1 << 32}
	old := &roster.Roster{Keys: []*roster.Key{limited.CloneVT()}}
	later := &roster.Roster{Version: 9, Keys: []*roster.Key{limited, {Id: "b", Right: roster.Right_RIGHT_READ, Prefix: "team/"}}}
	got := old.Apply(&roster.Command{Kind: &roster.Command_KeepOut{KeepOut: &roster.LostRosters{Rosters: []*roster.Roster{later.Access()}}}})
	if got.Revocations == 0 || len(got.Keys) != 1 || !got.Keys[0].EqualVT(limited) {
		t.Error(got)
	}
}
