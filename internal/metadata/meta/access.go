package meta

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/commit"
	"fernhill.example/quarry/internal/metadata/raftgroup"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A recovery takes the roster back, and every node then adopts that one. So it first
// asks the nodes which keys and members have been ended since.

// maxLostRosters bounds the command. Nearly all nodes give the same answer.
const maxLostRosters = 16

// maxNamedNodes bounds the calls that a gateway can cause.
const maxNamedNodes = 4096

var accessRoute = rpc.Route{Name: "node.access"}

// GiveAccess lets the meta nodes ask who this node's roster lets in.
func (c *Client) GiveAccess(mux rpc.Mux) {
	rpc.Handle(mux, accessRoute, func(context.Context, *AccessRequest) (*roster.Roster, error) {
		access := c.Roster().Access()
		access.FormerAccess, access.LostAccess = c.formerAccess(), c.lostAccess()
		return access, nil
	})
}

// accessReport is one node's answer.
type accessReport struct {
	name   string
	role   config.Role
	access *roster.Roster
	// keyIDs is set if the node has a seal with a salt that this one lacks.
	keyIDs *roster.Roster
	// former has the rosters that the node knows from other timelines.
	former []*roster.FormerAccess
}

func (r accessReport) fromGateway() bool  { return r.role == config.Gateway }
func (r accessReport) fromMetaNode() bool { return r.role == config.Meta }

// unlisted are the nodes whose heartbeats name an address that the roster lacks, as it does if they have joined since a backup.
type unlisted struct {
	mu     sync.Mutex
	byName map[string]string
}

func (u *unlisted) hear(account *roster.Node, current *roster.Roster) {
	if account == nil {
		return
	}
	listed := current.Node(account.Name).GetAddress() == account.Address
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byName == nil {
		u.byName = map[string]string{}
	}
	if delete(u.byName, account.Name); !listed {
		u.byName[account.Name] = account.Target()
	}
}

func (u *unlisted) targets() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Sorted(maps.Values(u.byName))
}

// whoMayKnow returns the roster's nodes, and the others that this node or the operator's gateway has heard of. A meta node
// must be in the roster: it is believed in everything, and one that has joined since may also have been removed since.
func (s *Server) whoMayKnow(known *roster.Roster, named []string) (targets []rpc.Target) {
	var listed []string
	for _, n := range known.Nodes {
		listed = append(listed, n.Target())
	}
	taken := map[string]bool{known.NodeByID(s.id).Target(): true}
	for i, text := range slices.Concat(listed, s.unlisted.targets(), named[:min(len(named), maxNamedNodes)]) {
		target, err := rpc.ParseTarget(text)
		if err == nil && !taken[text] && !known.Ends(text) && (i < len(listed) || target.Role != string(config.Meta)) {
			taken[text], targets = true, append(targets, target)
		}
	}
	return targets
}

// evidence is what the nodes say about the time that a recovery loses.
type evidence struct {
	known *roster.Roster
	// lost and seals are the rosters and the seals of key ids that count, and staysOut has the nodes that they call removed.
	lost     *roster.LostRosters
	seals    []*roster.Roster
	staysOut map[string]bool
	// heard names the stores and repackers that have answered.
	heard  []string
	doubts []doubt
}

// gatherEvidence returns nil if this node has no replica of the root group. It does not listen to the nodes that the operator calls removed.
func (s *Server) gatherEvidence(ctx context.Context, named, confirmed []string) *evidence {
	if !slices.ContainsFunc(s.host.Status(), func(g raftgroup.GroupStatus) bool { return g.Group == roster.RootGroup }) {
		return nil
	}
	ctx, cancel := s.rt.WithTimeout(ctx, 2*commit.CallTimeout)
	defer cancel()
	known := s.client.Roster()
	targets := s.whoMayKnow(known, named)
	reports, sealed := make([]accessReport, len(targets)), make([]accessReport, len(targets))
	task.Each(s.rt, len(reports), len(reports), func(i int) {
		node, access := targets[i], &roster.Roster{}
		if s.client.network.Call(ctx, node.String(), accessRoute, &AccessRequest{}, access) == nil && rosterSchema.Check(rpc.Marshal(access)) == nil {
			if reports[i] = (accessReport{name: node.Name, role: config.Role(node.Role), access: access}); reports[i].fromGateway() {
				spareMetaNodes(access, known)
			}
			// Whoever hands it back, a meta node has said it.
			sealed[i] = accessReport{role: config.Meta, access: known.OpenAccess(s.sealSecret, access.SealedAccess)}
			if sealed[i].access == nil {
				reports[i].keyIDs = openKeyIDs(s.sealSecret, access.SealedKeyIds)
			}
			reports[i].former = formerIn(access, known)
			access.SealedAccess, access.SealedKeyIds, access.FormerAccess, access.LostAccess = nil, nil, nil, nil
		}
	})
	reports = slices.DeleteFunc(reports, func(r accessReport) bool { return slices.Contains(confirmed, r.name) })
	reports = withoutRemovedNodes(append(slices.Concat(oneForEachNode(reports), sealed), accessReport{role: config.Meta, access: known.Access()}))
	e := &evidence{known: known, lost: credible(slices.Clone(reports)), seals: laterKeyIDs(reports, known)}
	e.weigh(reports, s.sealSecret)
	return e
}

// keepOutCommand returns the root group's first command in a recovery.
func (s *Server) keepOutCommand(e *evidence) []byte {
	known, lost, seals := e.known, e.lost, e.seals
	withSalts := append(slices.Clone(lost.Rosters), known)
	for _, later := range seals { // They come last, so that an answer with salts wins.
		lost.Rosters = append(lost.Rosters, later.WithSaltsFrom(withSalts, fmt.Sprintf("%016x%016x", s.rt.Random(), s.rt.Random()), seals...))
	}
	return rpc.Marshal(&roster.Command{Kind: &roster.Command_KeepOut{KeepOut: lost}, SealSalt: s.saltAfter(lost, known)})
}

// saltAfter returns a salt that no ended meta node knows. The old folders' may be known to one,
// and so is this node's own if only the others know that a meta certificate has ended.
func (s *Server) saltAfter(lost *roster.LostRosters, known *roster.Roster) string {
	for _, later := range slices.Concat(lost.Rosters, lost.WithoutKeys) {
		removed := slices.DeleteFunc(slices.Clone(later.Removed), func(n *roster.Node) bool { return known.WasRemoved(n.Name) })
		revived := slices.DeleteFunc(slices.Clone(later.Nodes), func(n *roster.Node) bool { return n.RevivedAt <= known.Node(n.Name).GetRevivedAt() })
		for _, ended := range slices.Concat(removed, revived) {
			if salt := roster.SealSaltFor(ended, s.rt.Random); salt != "" {
				return salt
			}
		}
	}
	return known.SealSalt
}

// oneForEachNode keeps a store that answers at two addresses from counting as two.
func oneForEachNode(reports []accessReport) []accessReport {
	heard := map[string]bool{}
	return slices.DeleteFunc(reports, func(r accessReport) bool {
		again := heard[r.name]
		heard[r.name] = true
		return again
	})
}

// spareMetaNodes takes out of a gateway's answer what would shut a meta node out. One that
// was taken over could otherwise end the metadata for good, which no admin's key can.
func spareMetaNodes(access, known *roster.Roster) {
	access.Nodes = nil // Only meta nodes are revived.
	access.Removed = slices.DeleteFunc(access.Removed, func(n *roster.Node) bool { return known.Node(n.Name).GetRole() == string(config.Meta) })
}

// withoutRemovedNodes drops the answers of nodes that only an old roster takes for members. The meta nodes and their seals
// are heard first, and the gateways last, so that such a node cannot silence the rest by accusing them.
func withoutRemovedNodes(reports []accessReport) []accessReport {
	heed := func(accuses, accused func(accessReport) bool) {
		lost := credible(slices.DeleteFunc(slices.Clone(reports), func(r accessReport) bool { return !accuses(r) }))
		said := slices.Concat(lost.Rosters, lost.WithoutKeys)
		reports = slices.DeleteFunc(reports, func(r accessReport) bool {
			return accused(r) && slices.ContainsFunc(said, func(later *roster.Roster) bool { return later.WasRemoved(r.name) })
		})
	}
	heed(accessReport.fromMetaNode, func(r accessReport) bool { return !r.fromMetaNode() })
	heed(func(r accessReport) bool { return !r.fromGateway() }, accessReport.fromGateway)
	heed(func(accessReport) bool { return true }, accessReport.fromGateway)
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
