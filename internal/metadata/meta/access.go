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
	name   string
	role   config.Role
	access *roster.Roster
}

func (r accessReport) fromGateway() bool { return r.role == config.Gateway }

// keepOutCommand returns the root group's first command in a recovery, or nil if this node has no replica of it.
func (s *Server) keepOutCommand(ctx context.Context) []byte {
	if !slices.ContainsFunc(s.host.Status(), func(g raftgroup.GroupStatus) bool { return g.Group == roster.RootGroup }) {
		return nil
	}
	ctx, cancel := s.rt.WithTimeout(ctx, 2*witnessTimeout)
	defer cancel()
	known := s.client.Roster()
	reports, sealed := make([]accessReport, len(known.Nodes)), make([]accessReport, len(known.Nodes))
	task.Each(s.rt, len(reports), len(reports), func(i int) {
		node, access := known.Nodes[i], &roster.Roster{}
		if node.Id != s.id && s.client.network.Call(ctx, node.Target(), accessRoute, &AccessRequest{}, access) == nil && rosterSchema.Check(rpc.Marshal(access)) == nil {
			if reports[i] = (accessReport{node.Name, config.Role(node.Role), access}); reports[i].fromGateway() {
				spareMetaNodes(access, known)
			}
			// Whoever hands it back, a meta node has said it.
			sealed[i] = accessReport{role: config.Meta, access: known.OpenAccess(s.sealSecret, access.SealedAccess)}
			access.SealedAccess = nil
		}
	})
	reports = append(slices.Concat(reports, sealed), accessReport{role: config.Meta, access: known.Access()})
	// The old folders may have a salt that a meta node knew before its certificate ended.
	return rpc.Marshal(&roster.Command{Kind: &roster.Command_KeepOut{KeepOut: credible(withoutRemovedGateways(reports))}, SealSalt: known.SealSalt})
}

// spareMetaNodes takes out of a gateway's answer what would shut a meta node out. One that
// was taken over could otherwise end the metadata for good, which no admin's key can.
func spareMetaNodes(access, known *roster.Roster) {
	access.Nodes = nil // Only meta nodes are revived.
	access.Removed = slices.DeleteFunc(access.Removed, func(n *roster.Node) bool { return known.Node(n.Name).GetRole() == string(config.Meta) })
}

// withoutRemovedGateways drops the answers of gateways that only an old roster takes for members.
// The other roles are heard first, so that such a gateway cannot silence the rest by accusing them.
func withoutRemovedGateways(reports []accessReport) []accessReport {
	heed := func(accusers []accessReport) {
		lost := credible(accusers)
		said := slices.Concat(lost.Rosters, lost.WithoutKeys)
		reports = slices.DeleteFunc(reports, func(r accessReport) bool {
			return r.fromGateway() && slices.ContainsFunc(said, func(later *roster.Roster) bool { return later.WasRemoved(r.name) })
		})
	}
	heed(slices.DeleteFunc(slices.Clone(reports), accessReport.fromGateway))
	heed(slices.Clone(reports))
	return reports
}

// credible returns the different answers. It takes two stores to be believed on their own word, or one that was taken over could remove every node.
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
