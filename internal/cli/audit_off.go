package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// warnIfTrailIsOff follows a command after which a cluster may lack the audit trail that it had.
func warnIfTrailIsOff(cmd *cobra.Command, c *client.Client, reason string) error {
	bucket, err := c.AuditBucket(cmd.Context())
	if err == nil && bucket == "" {
		warnf(cmd, `the audit trail is off: %s. To turn it on, run "quarry audit --to BUCKET"`, reason)
	}
	return err
}
