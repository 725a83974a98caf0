package members

import (
	"context"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/placement"
)

// State is how far a node is on its way out.
type State string

// The states.
const (
	InService State = "in service"
	Draining  State = "draining"
	// Drained holds nothing, and will be given nothing.
	Drained State = "drained"
)

// Membership is who is in the cluster, and what is on the move.
type Membership struct {
	Nodes   []Member `json:"nodes"`
	Removed []string `json:"removed"`
	// Replicas is how many each group should have.
	Replicas     int `json:"replicas"`
	MovingGroups int `json:"moving_groups"`
	// GroupsSettled says that no group moves, and that none is about to.
	GroupsSettled bool `json:"groups_settled"`
	// UnevenBytes is what the present round of rebalancing set out to move.
	UnevenBytes int64 `json:"uneven_bytes"`
}

// Member is one node.
type Member struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Rack    string `json:"rack"`
	Zone    string `json:"zone,omitempty"`
	Class   string `json:"class,omitempty"` // A store's: "ssd" or "hdd".
	Address string `json:"address"`
	Up      bool   `json:"up"`
	State   State  `json:"state"`
	// Replicas and Leads count the root group too.
	Replicas    int   `json:"replicas"`
	Leads       int   `json:"leads"`
	StoredBytes int64 `json:"stored_bytes"`
	// CopiesLeft on a draining store leaves out the shards that have yet to count theirs.
	CopiesLeft      int64 `json:"copies_left"`
	UncountedShards int   `json:"uncounted_shards"`
	// CopiesKept of those left have been replaced, and stay until their successors are known to be true.
	CopiesKept int64 `json:"copies_kept"`
	// FolderMarked says that a store started on an empty folder or an old copy, for which the operator has not vouched.
	FolderMarked bool `json:"folder_marked"`
}

// List describes the members.
func (o Operator) List(ctx context.Context) (Membership, error) {
	current, err := o.Meta.RefreshNodes(ctx)
	if err != nil {
		return Membership{}, err
	}
	up := slices.DeleteFunc(slices.Clone(current.Nodes), isDown)
	reports := o.Reports(ctx, up)
	leaders, reportOf := inspect.Leaders(reports), map[*roster.Node]*inspect.Report{}
	for i, node := range up {
		reportOf[node] = reports[i]
	}
	list := Membership{Removed: []string{}, Replicas: current.WantedReplicas()}
	for _, node := range current.Nodes {
		member, report := describe(current, node, leaders), reportOf[node]
		member.Up, member.StoredBytes = report != nil, report.GetStoredBytes()
		for _, group := range report.GetGroups() {
			if leaders[group.Group] == group {
				member.Leads++
			}
		}
		list.Nodes = append(list.Nodes, member)
	}
	for _, node := range current.Removed {
		if current.Gone(node.Name) {
			list.Removed = append(list.Removed, node.Name)
		}
	}
	for _, g := range current.Groups {
		if g.Moving {
			list.MovingGroups++
		}
	}
	list.GroupsSettled = list.MovingGroups == 0 && placement.PlanCells(current) == nil &&
		len(placement.PlanGroups(current, func(*roster.Node) bool { return false })) == 0
	list.UnevenBytes = placement.Surplus(current.Rebalance)
	return list, nil
}

func describe(current *roster.Roster, node *roster.Node, leaders map[uint32]*inspect.GroupReport) Member {
	m := Member{Name: node.Name, Role: node.Role, Rack: node.Rack, Address: node.Address, State: InService, Replicas: current.GroupsOn(node.Id), FolderMarked: node.Emptied}
	m.Class, m.Zone = string(node.Class()), node.Zone
	if !node.Draining() {
		return m
	}
	if node.Role == string(config.Store) {
		for shard := uint32(1); int(shard) <= current.Shards(); shard++ {
			remainders := leaders[shard].GetRemainders()
			if i := slices.IndexFunc(remainders, func(r *inspect.Remainder) bool { return r.Store == node.Name && r.DrainedAt == node.DrainedAt }); i >= 0 {
				m.CopiesLeft += remainders[i].Copies
				m.CopiesKept += remainders[i].Kept
			} else {
				m.UncountedShards++
			}
		}
	}
	if m.State = Draining; m.Replicas == 0 && m.CopiesLeft == 0 && m.UncountedShards == 0 && !isLeavingPanels(current, node, leaders) {
		m.State = Drained
	}
	return m
}
