package inspect

import (
	"context"

	"fernhill.example/quarry/internal/roster"
	"fernhill.example/quarry/internal/task"
)

// Reports asks nodes for their accounts. That of one which does not answer soon is nil.
func (in Inspector) Reports(ctx context.Context, nodes []*roster.Node) []*Report {
	ctx, cancel := in.Runtime.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reports := make([]*Report, len(nodes))
	task.Each(in.Runtime, len(nodes), len(nodes), func(i int) {
		if report := (&Report{}); in.Stores.Network.Call(ctx, nodes[i].Address, reportRoute, &ReportRequest{}, report) == nil {
			reports[i] = report
		}
	})
	return reports
}

// Leaders returns each group's report from its newest leader.
func Leaders(reports []*Report) map[uint32]*GroupReport {
	return observation{reports: reports}.leaders()
}
