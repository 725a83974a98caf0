package inspect

import (
	"context"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// Reports asks nodes for their accounts. That of one which does not answer soon is nil.
func (in Inspector) Reports(ctx context.Context, nodes []*roster.Node) []*Report {
	ctx, cancel := in.Runtime.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reports := make([]*Report, len(nodes))
	task.Each(in.Runtime, len(nodes), len(nodes), func(i int) {
		if report := (&Report{}); in.Stores.Network.Call(ctx, nodes[i].Target(), reportRoute, &ReportRequest{}, report) == nil {
			reports[i] = report
		}
	})
	return reports
}

// Leaders returns each group's report from its newest leader.
func Leaders(reports []*Report) map[uint32]*GroupReport {
	leaders := map[uint32]*GroupReport{}
	for _, report := range reports {
		for _, group := range report.GetGroups() {
			if group.Leads && group.Term > leaders[group.Group].GetTerm() {
				leaders[group.Group] = group
			}
		}
	}
	return leaders
}

var reportRoute = rpc.Route{Name: "node.report"}

// ServeReports adds the handler by which a node accounts for itself.
func ServeReports(mux rpc.Mux, report func() *Report) {
	rpc.Handle(mux, reportRoute, func(context.Context, *ReportRequest) (*Report, error) { return report(), nil })
}
