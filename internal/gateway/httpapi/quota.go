package httpapi

import (
	"errors"
	"fmt"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
)

type usageJSON struct {
	Files       int64 `json:"files"`
	Bytes       int64 `json:"bytes"`
	TrashBytes  int64 `json:"trash_bytes,omitempty"`
	UploadBytes int64 `json:"upload_bytes,omitempty"`
}

// describeUsage returns nil while it is not known.
func (x *exchange) describeUsage() (*usageJSON, error) {
	u, err := x.Buckets.Usage(x.ctx, x.name)
	if u == nil {
		return nil, err
	}
	return &usageJSON{u.Files, u.Bytes.Int64(), u.TrashBytes.Int64(), u.UploadBytes.Int64()}, nil
}

// checkQuotaRight lets a bucket's own admin send back the quota that it has read, and takes that out of the request.
func (x *exchange) checkQuotaRight(settings *settingsJSON) error {
	if settings.QuotaBytes == nil || x.caller.AllowCluster() == nil {
		return nil
	}
	_, current, err := x.Buckets.Describe(x.ctx, x.name)
	if err != nil && !errors.Is(err, files.ErrNoSuchBucket) {
		return err
	}
	if *settings.QuotaBytes != current.GetQuotaBytes() {
		return fmt.Errorf("%w: only an admin of all buckets may change a quota", keyring.ErrForbidden)
	}
	settings.QuotaBytes = nil
	return nil
}
