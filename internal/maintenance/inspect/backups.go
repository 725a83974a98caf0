package inspect

import (
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// backupsOf takes the first shard's summary, or nil. A late backup is no problem of the cluster's, which stays healthy.
func backupsOf(answer *catalog.Answer) []client.BackupStatus {
	backups := []client.BackupStatus{}
	for _, b := range answer.GetSummary().GetBackups() {
		report := client.BackupReport{Target: b.Target, LagSeconds: b.Lag(answer.Now).Seconds(), OverdueAfterSeconds: time.Duration(b.OverdueAfter).Seconds()}
		backups = append(backups, client.BackupStatus{ID: b.Id, BackupReport: report, Overdue: b.Overdue(answer.Now)})
	}
	return backups
}
