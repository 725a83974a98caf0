package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// warnIfTrailIsOff follows a command after which a cluster may lack the audit trail that it had.
func warnIfTrailIsOff(cmd *cobra.Command, c *client.Client, reason string) {
	if bucket, err := c.AuditBucket(cmd.Context()); err != nil {
		warnf(cmd, `the audit trail may be off, so run "quarry audit": %v`, err)
	} else if bucket == "" {
		warnf(cmd, `the audit trail is off: %s. To turn it on, run "quarry audit --to BUCKET"`, reason)
	}
}
