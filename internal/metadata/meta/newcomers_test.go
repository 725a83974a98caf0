package meta_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/rig"
)

// endKeyAndSalt revokes a key, and has the stores' seals made with a salt that no backup has.
func endKeyAndSalt(c *rig.Cluster) {
	c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: 99, Name: "meta-9", Role: config.Meta}))
	changeRosterTo(c, &roster.Command{Kind: &roster.Command_RevokeKey{RevokeKey: "revoked"}})
	c.Sleep(witnessWindow)
}

func TestARecoveryAsksNodesThatJoinedSinceTheBackup(t *testing.T) {
	t.Parallel()
	for _, lead := range []string{"the operator's gateway names it", "its heartbeats come"} {
		t.Run(lead, func(t *testing.T) {
			rig.Play(t, replicated, func(c *rig.Cluster) {
				addBareKey(c, "kept")
				addBareKey(c, "revoked")
				backup := quietBackup(c)
				c.AddGateway("gateway-2")
				endKeyAndSalt(c)
				c.Carry = func(_ context.Context, from string, message rpc.Message) error {
					if request, ok := message.(*meta.AcceptLossRequest); ok && lead == "its heartbeats come" {
						request.Nodes = nil
					} else if _, ok := message.(*meta.RosterRequest); ok && from == "gateway-2" && lead != "its heartbeats come" {
						return rpc.ErrNotSent
					}
					return nil
				}
				restartMachines(c, allMetas, backup)
				c.Sleep(5 * time.Second)
				current := recoverOnce(c)
				c.Check(current.HasKey("kept") && !current.HasKey("revoked") && current.WasRemoved("meta-9"), "the roster is %v", current)
			})
		})
	}
}

func TestThievesGainNothingByBeingNamedInARecovery(t *testing.T) {
	t.Parallel()
	type thief struct{ name, address string }
	for name, thieves := range map[string][]thief{
		"one store at two addresses": {{"store-4", "here"}, {"store-4", "there"}},
		"two removed stores":         {{"store-8", "here"}, {"store-9", "there"}},
		"a removed gateway":          {{"gateway-9", "here"}},
		"a removed meta node":        {{"meta-9", "here"}},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 3, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				backup, liar := quietBackup(c), rpc.Mux{}
				rpc.Handle(liar, rpc.Route{Name: "node.access"}, func(context.Context, *meta.AccessRequest) (*roster.Roster, error) {
					return &roster.Roster{Version: 1 << 60, Removed: []*roster.Node{{Name: "store-1"}}}, nil
				})
				var named []string
				for i, thief := range thieves {
					role, _, _ := strings.Cut(thief.name, "-")
					if thief.name != "store-4" {
						c.Must(c.Operator().RevokeIdentity(context.Background(), config.NodeRecord{ID: uint64(90 + i), Name: thief.name, Role: config.Role(role)}))
					}
					c.ServeAs(rpc.Identity{Name: thief.name, Role: role}, liar, thief.address)
					named = append(named, rpc.Target{Role: role, Name: thief.name, Address: thief.address}.String())
				}
				c.Must(c.Append("default/lost", []byte("lost")))
				c.Sleep(witnessWindow)
				c.CutPower("store-4")
				c.Carry = func(_ context.Context, _ string, message rpc.Message) error {
					if request, ok := message.(*meta.AcceptLossRequest); ok {
						request.Nodes = slices.Concat(request.Nodes, named)
					}
					return nil
				}
				restartMachines(c, allMetas, backup)
				c.Check(!recoverOnce(c).WasRemoved("store-1"), "the lie was believed")
			})
		})
	}
}

// Only the stores know, and no gateway.
func TestARecoveryOpensSealsFromAfterAMetaCertificateHasEnded(t *testing.T) {
	knownbug.Open(t, "recover-cannot-open-later-seals")
	rig.Play(t, replicated, func(c *rig.Cluster) {
		addBareKey(c, "revoked")
		backup := quietBackup(c)
		endKeyAndSalt(c)
		restartMachines(c, allMetas, backup)
		c.Check(!recoverOnce(c).HasKey("revoked"), "the revoked key is back")
	})
}
