package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// BackupReport tells a cluster how far a backup has come.
type BackupReport struct {
	// Target says where it lies, for people.
	Target string `json:"target"`
	// LagSeconds is the age of the oldest change that it may lack.
	LagSeconds float64 `json:"lag_seconds"`
	// OverdueAfterSeconds is the lag from which it counts as overdue.
	OverdueAfterSeconds float64 `json:"overdue_after_seconds"`
}

// BackupStatus is a backup's last report, with the lag as it is now.
type BackupStatus struct {
	ID string `json:"id"`
	BackupReport
	Overdue bool `json:"overdue"`
}

// ReportBackup puts a backup's lag into the [Status] and the metrics. It needs the admin token.
func (c *Client) ReportBackup(ctx context.Context, id string, report BackupReport) error {
	body, err := json.Marshal(report)
	if err != nil {
		return err
	}
	r := c.adminRequest(http.MethodPut, "/v1/backups/"+id)
	r.body = bytesPayload(body)
	return c.confirm(ctx, r)
}

// ForgetBackup takes a backup out of those again. It fails with [ErrNotFound] if there is none of that id.
func (c *Client) ForgetBackup(ctx context.Context, id string) error {
	return c.confirm(ctx, c.adminRequest(http.MethodDelete, "/v1/backups/"+id))
}
