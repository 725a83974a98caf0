package promise

import (
	"net/http"
	"testing"

	"fernhill.example/quarry/test/faults/history"
)

func TestEachForgedMountAndBackupIsCaught(t *testing.T) {
	type (
		write = history.Shipment
		read  = history.ShippedFile
	)
	for name, forgery := range map[string]struct {
		doctor         func(*write, *read)
		mounts, backup bool // hold
	}{
		"none":           {doctor: func(*write, *read) {}, mounts: true, backup: true},
		"lost":           {doctor: func(_ *write, r *read) { r.Runs = nil }},
		"missing file":   {doctor: func(_ *write, r *read) { r.Status, r.Runs = http.StatusNotFound, nil }},
		"cut":            {doctor: func(_ *write, r *read) { r.Runs[0].Lines-- }},
		"torn":           {doctor: func(_ *write, r *read) { r.Torn = "ship" }},
		"twice":          {doctor: func(_ *write, r *read) { r.Runs = append(r.Runs, r.Runs...) }},
		"from later":     {doctor: func(w *write, _ *read) { w.Call = 6 }},
		"a failed write": {doctor: func(w *write, _ *read) { w.Status = 0 }, backup: true},
		"a failed read":  {doctor: func(_ *write, r *read) { r.Status = 0 }, backup: true},
	} {
		writes := []write{{Files: []string{"log"}, Lines: 3, Attempts: 1, Call: 1, Return: 2, Status: http.StatusOK}}
		reads := []read{{File: "log", Call: 4, Return: 5, Status: http.StatusOK, Runs: []history.Run{{Lines: 3}}}}
		forgery.doctor(&writes[0], &reads[0])
		h := &history.History{Shipments: writes, MountWrites: writes, MountReads: reads, RestoredFiles: reads}
		report := check(h, nil)
		if (report.Verdicts[0].Violations == 0) != forgery.mounts || (report.Verdicts[1].Violations == 0) != forgery.backup {
			t.Errorf("%s: %v", name, report)
		}
	}
}
