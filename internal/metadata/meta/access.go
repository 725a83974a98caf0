package meta

import (
	"cmp"
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A recovery takes the roster back, and every node then adopts that one. So it first
// asks the nodes which keys and members have been ended since.

// maxLostRosters bounds the command. Nearly all nodes give the same answer.
const maxLostRosters = 16

var accessRoute = rpc.Route{Name: "node.access"}

// GiveAccess lets the meta nodes ask who this node's roster lets in.
func (c *Client) GiveAccess(mux rpc.Mux) {
	rpc.Handle(mux, accessRoute, func(context.Context, *AccessRequest) (*roster.Roster, error) { return c.Roster().Access(), nil })
}

// accessReport is one node's answer.
type accessReport struct {
	role   config.Role
	access *roster.Roster
}

// keepOutCommand returns the root group's first command in a recovery, or nil if this node has no replica of it.
func (s *Server) keepOutCommand(ctx context.Context) []byte {
	if !slices.ContainsFunc(s.host.Status(), func(g raftgroup.GroupStatus) bool { return g.Group == roster.RootGroup }) {
		return nil
	}
	ctx, cancel := s.rt.WithTimeout(ctx, 2*witnessTimeout)
	defer cancel()
	known := s.client.Roster()
	reports := make([]accessReport, len(known.Nodes))
	task.Each(s.rt, len(reports), len(reports), func(i int) {
		node, access := known.Nodes[i], &roster.Roster{}
		if node.Id != s.id && s.client.network.Call(ctx, node.Target(), accessRoute, &AccessRequest{}, access) == nil && rosterSchema.Check(rpc.Marshal(access)) == nil {
			reports[i] = accessReport{config.Role(node.Role), access}
		}
	})
	reports = append(reports, accessReport{config.Meta, known.Access()})
	return rpc.Marshal(&roster.Command{Kind: &roster.Command_KeepOut{KeepOut: credible(reports)}})
}

// credible returns the different answers. It takes two stores to be believed, or one that was taken over could remove every node.
func credible(reports []accessReport) *roster.LostRosters {
	reports = slices.DeleteFunc(reports, func(r accessReport) bool { return r.access == nil })
	slices.SortStableFunc(reports, func(a, b accessReport) int { return cmp.Compare(b.access.Version, a.access.Version) })
	type answer struct {
		trusted bool
		content string
	}
	lost, said := &roster.LostRosters{}, map[answer]int{}
	for _, report := range reports {
		content := report.access.CloneVT()
		content.Version = 0
		a := answer{report.role == config.Meta || report.role == config.Gateway, string(rpc.Marshal(content))}
		switch said[a]++; {
		case a.trusted && said[a] == 1 && len(lost.Rosters) < maxLostRosters:
			lost.Rosters = slices.Insert(lost.Rosters, 0, report.access)
		case !a.trusted && said[a] == 2 && len(lost.WithoutKeys) < maxLostRosters:
			lost.WithoutKeys = slices.Insert(lost.WithoutKeys, 0, report.access)
		}
	}
	return lost
}
