package members

import (
	"cmp"
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/roster"
)

const recordsTimeout = 2 * time.Second

// Records lists every node that has ever joined, and returns the roster that says so. It
// answers also while the root group is down, as that is when a node has to be revived.
func (o Operator) Records(ctx context.Context) (config.Records, *roster.Roster) {
	ctx, cancel := o.Runtime.WithTimeout(ctx, recordsTimeout)
	defer cancel()
	known, err := o.Meta.RefreshNodes(ctx)
	records := config.Records{Current: err == nil, Version: known.ClusterVersion}
	for i, n := range slices.Concat(known.Nodes, known.Removed) {
		records.Nodes = append(records.Nodes, config.NodeRecord{
			ID: n.Id, Name: n.Name, Role: config.Role(n.Role), Rack: n.Rack, Zone: n.Zone, Class: n.Class(), Address: n.Address, HTTPListen: n.HttpListen,
			Serial: n.Serial, RevivedAt: n.RevivedAt, Removed: i >= len(known.Nodes),
		})
	}
	slices.SortFunc(records.Nodes, func(a, b config.NodeRecord) int { return cmp.Compare(a.ID, b.ID) })
	return records, known
}
