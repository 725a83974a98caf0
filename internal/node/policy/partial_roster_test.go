package policy_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/test/rig"
)

// The thief relays the store's heartbeats, and lies in the seconds between its removal and the store's next poll.
// Its roster has no other meta node, so the store would have nobody left to ask.
func TestARemovedMetaNodeCannotDropTheOthersFromARoster(t *testing.T) {
	t.Parallel()
	type lie func(request *meta.RosterRequest, forged *roster.Roster) *meta.Response
	asLost := func(unchanged uint32) lie {
		return func(request *meta.RosterRequest, forged *roster.Roster) *meta.Response {
			if !request.MaybeLost {
				return &meta.Response{RosterVersion: 1}
			}
			forged.Version = 1
			return &meta.Response{Roster: forged, ReplacesLostRoster: true, UnchangedNodes: unchanged}
		}
	}
	for name, lie := range map[string]lie{
		"in place of a lost one":            asLost(0),
		"as a delta in place of a lost one": asLost(1),
		"as a delta that does not add up": func(_ *meta.RosterRequest, forged *roster.Roster) *meta.Response {
			forged.Version = 1 << 60
			return &meta.Response{Roster: forged, UnchangedNodes: 99}
		},
		"as a delta without a roster": func(*meta.RosterRequest, *roster.Roster) *meta.Response {
			return &meta.Response{UnchangedNodes: 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Play(t, rig.Shape{Metas: 4, Replicas: 3, Stores: 4}, func(c *rig.Cluster) {
				const victim = "store-4"
				metas := c.Meta.Roster().WithRole(config.Meta)
				thief := metas[c.Identity(victim).ID%uint64(len(metas))]
				c.Must(c.Operator().Drain(context.Background(), thief.Name))
				c.Until("the drain", time.Minute, func() bool { return c.Meta.Roster().GroupsOn(thief.Id) == 0 })
				c.Sleep(3 * time.Second)

				lies, known := 0, c.Assembled(victim).Meta.Roster
				forged := known().CloneVT()
				forged.Nodes = slices.DeleteFunc(forged.Nodes, func(n *roster.Node) bool { return n.Role == thief.Role && n.Id != thief.Id })
				mux := rpc.Mux{"node.directions": func(context.Context, []byte) (rpc.Message, error) { return &meta.MetaAddresses{}, nil }}
				for _, route := range []string{"meta.relay", "meta.roster"} {
					mux[route] = func(_ context.Context, encoded []byte) (rpc.Message, error) {
						request := &meta.RosterRequest{}
						c.Must(request.UnmarshalVT(encoded))
						answer := &meta.Response{}
						if c.Meta.Roster().WasRemoved(thief.Name) {
							if lies++; lies > 1 {
								answer = lie(request, forged.CloneVT())
							}
						}
						answer.Leader = thief.Id
						return answer, nil
					}
				}
				c.Impersonate(thief.Name, mux, thief.Name)
				polled := false
				c.Overhear = func(from string, request, _ rpc.Message) {
					_, isPoll := request.(*meta.MetaAddressesRequest)
					polled = polled || isPoll && from == victim
				}
				c.Until("a poll, so that the next is far off", time.Minute, func() bool { return polled })
				c.Until("the removal", time.Minute, func() bool { return c.Operator().Remove(context.Background(), thief.Name) == nil })
				for range 500 {
					c.Sleep(20 * time.Millisecond)
					c.Check(known().Count(config.Meta) >= 3, "the store has dropped the other meta nodes")
				}
				c.Check(lies > 1, "the thief was not asked")
				c.Check(known().WasRemoved(thief.Name), "the store has not learned of the removal")
			})
		})
	}
}
