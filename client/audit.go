package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// AuditFolder begins the keys of the audit trail's files in its bucket.
const AuditFolder = "audit/"

type auditSetting struct {
	Bucket string `json:"bucket"`
}

// AuditBucket returns the bucket that has the cluster's audit trail, or "" while that is off.
func (c *Client) AuditBucket(ctx context.Context) (string, error) {
	setting, err := decode[auditSetting](ctx, c, c.adminRequest(http.MethodGet, "/v1/audit"))
	return setting.Bucket, err
}

// StartAudit turns the audit trail on, or moves it to another bucket, which must exist.
// Once it has returned, no change that the trail records takes effect without its line.
func (c *Client) StartAudit(ctx context.Context, bucket string) error {
	body, err := json.Marshal(auditSetting{bucket})
	if err != nil {
		return err
	}
	r := c.adminChange(http.MethodPut, "/v1/audit")
	r.body = bytesPayload(body)
	return c.confirm(ctx, r)
}

// StopAudit turns the audit trail off, which it records. Its files stay.
func (c *Client) StopAudit(ctx context.Context) error {
	return c.confirm(ctx, c.adminChange(http.MethodDelete, "/v1/audit"))
}

// AuditVerdict is what [File.VerifyAudit] has found.
type AuditVerdict struct {
	Lines int64 `json:"lines"`
	// Unsealed counts the lines that no gateway of this cluster has written at their places. FirstUnsealed counts from 1.
	Unsealed      int64 `json:"unsealed"`
	FirstUnsealed int64 `json:"first_unsealed,omitempty"`
}

// VerifyAudit has a gateway check the seals of one of the audit trail's files.
func (f File) VerifyAudit(ctx context.Context) (AuditVerdict, error) {
	r := f.request(http.MethodGet, "verify-audit")
	r.slowAnswer = true
	return decode[AuditVerdict](ctx, f.client, r)
}
