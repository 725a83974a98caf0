package workload

import (
	"context"
	"encoding/json"
	"fmt"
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
	waiting, stop := context.WithTimeout(ctx, promise.HealingLimit)
	defer stop()
	for turn := 0; ; turn++ {
		audit, err := w.audit(waiting, turn)
		if err == nil && audit.Whole() && audit.Swept() || !sleep(waiting, auditPauseQuiet) {
			break
		}
	}
	reading, stop := context.WithTimeout(ctx, promise.HealingLimit)
	defer stop()
	w.readBack(reading)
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
	if err := w.admin(ctx, http.MethodGet, gateway+"/v1/status", &status); err != nil {
		return history.Audit{}, err
	}
	audit := history.Audit{Healthy: status.Healthy}
	if err := w.admin(ctx, http.MethodPost, gateway+"/v1/fsck", &audit); err != nil {
		return history.Audit{}, err
	}
	audit.At = w.recorder.Now()
	w.recorder.Record(history.Event{Audit: &audit})
	return audit, nil
}

func (w *Workload) admin(ctx context.Context, method, url string, answer any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+w.cluster.AdminToken)
	response, err := w.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	return json.NewDecoder(response.Body).Decode(answer)
}
