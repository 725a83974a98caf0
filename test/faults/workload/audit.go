package workload

import (
	"context"
	"net/http"
	"time"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/promise"
)

const (
	auditTimeout     = time.Minute
	auditPauseLoaded = 15 * time.Second
	auditPauseQuiet  = 2 * time.Second
)

// Settle follows the load and the faults. It waits until the cluster is whole
// and has no orphans, or has had its time for that, and then reads everything.
// The reads come last so that they meet whatever reclamation deleted wrongly.
func (w *Workload) Settle(ctx context.Context) {
	w.settle(ctx, promise.HealingLimit, func(audit history.Audit) bool { return audit.Whole() && audit.Swept() })
}

// SettleWithin is Settle for a drill, which does not wait for orphans to go.
func (w *Workload) SettleWithin(ctx context.Context, limit time.Duration) {
	w.settle(ctx, limit, history.Audit.Whole)
}

func (w *Workload) settle(ctx context.Context, limit time.Duration, well func(history.Audit) bool) {
	waiting, stop := context.WithTimeout(ctx, limit)
	defer stop()
	for turn := 0; ; turn++ {
		audit, err := w.audit(waiting, turn)
		if err == nil && well(audit) || !sleep(waiting, auditPauseQuiet) {
			break
		}
	}
	reading, stop := context.WithTimeout(ctx, promise.HealingLimit)
	defer stop()
	w.readBack(reading)
	w.readBackShipped(reading)
}

func (w *Workload) auditUnderLoad(ctx context.Context) {
	for turn := 0; sleep(ctx, auditPauseLoaded); turn++ {
		_, _ = w.audit(ctx, turn) // faults may well prevent it
	}
}

// audit records the status and an fsck, asking the gateways in turn.
func (w *Workload) audit(ctx context.Context, turn int) (history.Audit, error) {
	ctx, cancel := context.WithTimeout(ctx, auditTimeout)
	defer cancel()
	gateway := w.gateways[turn%len(w.gateways)].url
	var status struct{ Healthy bool }
	if err := w.admin(ctx, http.MethodGet, gateway+"/v1/status", nil, &status); err != nil {
		return history.Audit{}, err
	}
	audit := history.Audit{Healthy: status.Healthy}
	if err := w.admin(ctx, http.MethodPost, gateway+"/v1/fsck", nil, &audit); err != nil {
		return history.Audit{}, err
	}
	w.noteMembers(ctx, gateway, &audit)
	audit.At = w.recorder.Now()
	w.recorder.Record(history.Event{Audit: &audit})
	return audit, nil
}

func (w *Workload) noteMembers(ctx context.Context, gateway string, audit *history.Audit) {
	var members struct {
		Nodes   []struct{ Name, Role, Rack string }
		Removed []string
	}
	_ = w.admin(ctx, http.MethodGet, gateway+"/v1/nodes", nil, &members) // the audit counts without them
	audit.Racks, audit.Removed = map[string]string{}, members.Removed
	for _, node := range members.Nodes {
		if node.Role == "store" {
			audit.Racks[node.Name] = node.Rack
		}
	}
}
