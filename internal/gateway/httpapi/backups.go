package httpapi

import (
	"net/http"
	"regexp"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// backupTargetBytes is short, as a shard's summary has all reports.
const backupTargetBytes = 160

var backupID = regexp.MustCompile(`^[\w-]{1,32}$`)

func (x *exchange) reportBackup() error {
	var report client.BackupReport
	if err := x.readJSON(&report, 16<<10); err != nil {
		return err
	}
	if !backupID.MatchString(x.name) || report.LagSeconds < 0 || report.OverdueAfterSeconds <= 0 || max(report.LagSeconds, report.OverdueAfterSeconds) > entry.MaxTTL.Seconds() {
		return invalid("a backup's id has up to 32 letters and digits, and it needs lag_seconds and overdue_after_seconds, of up to a hundred years")
	}
	_, err := x.Files.NoteBackup(x.ctx, &catalog.NoteBackup{
		Id: x.name, Target: problem.Shorten(report.Target, backupTargetBytes),
		Lag: int64(report.LagSeconds * float64(time.Second)), OverdueAfter: max(int64(report.OverdueAfterSeconds*float64(time.Second)), 1),
	})
	return err
}

func (x *exchange) forgetBackup() error {
	if known, err := x.Files.NoteBackup(x.ctx, &catalog.NoteBackup{Id: x.name}); err != nil {
		return err
	} else if !known {
		return problem.New(http.StatusNotFound, "not_found", "the status has no backup with the id %.80q", x.name)
	}
	x.answerNoContent()
	return nil
}
