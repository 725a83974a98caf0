package inspect

import (
	"context"
	"math"
	"regexp"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/roster"
)

// mostBytes is the most that a store counts for, so that no sum overflows. Some file systems claim exabytes.
const mostBytes = 1 << 50

var releaseName = regexp.MustCompile(`^[!-~]{0,64}$`)

// Reports asks nodes for their accounts. That of one which does not answer soon, or talks nonsense, is nil.
func (in Inspector) Reports(ctx context.Context, nodes []*roster.Node) []*Report {
	ctx, cancel := in.Runtime.WithTimeout(ctx, statusTimeout)
	defer cancel()
	reports := make([]*Report, len(nodes))
	task.Each(in.Runtime, len(nodes), len(nodes), func(i int) {
		if report := (&Report{}); in.Stores.Network.Call(ctx, nodes[i].Target(), reportRoute, &ReportRequest{}, report) == nil && report.fits(nodes[i]) {
			report.StoredBytes, report.FreeBytes = min(report.StoredBytes, mostBytes), min(report.FreeBytes, mostBytes)
			reports[i] = report
		}
	})
	return reports
}

// fits reports whether a node of that role could truly say this.
func (r *Report) fits(node *roster.Node) bool {
	const mostReportBytes = 1 << 20
	role := config.Role(node.Role)
	if role != config.Meta && (len(r.Groups) > 0 || r.SizeVT() > mostReportBytes) || role != config.Gateway && r.Appends != nil {
		return false
	}
	if !releaseName.MatchString(r.Release) { // It is shown on terminals.
		return false
	}
	amounts := append([]float64{r.CpuSeconds, r.SyncSeconds, float64(r.MemoryBytes), float64(r.StoredBytes), float64(r.FreeBytes), r.Appends.GetSeconds()}, r.Appends.GetBoundsSeconds()...)
	for _, amount := range amounts {
		if possible := amount >= 0 && amount <= math.MaxInt64; !possible { // Nor is NaN.
			return false
		}
	}
	return true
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
