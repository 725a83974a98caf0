package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/gateway/ingest"
)

func (a *app) bucketSettingsCommand() *cobra.Command {
	var ingestKey string
	cmd := &cobra.Command{
		Use:               "settings BUCKET",
		Short:             "Show a bucket's settings, or change those that are given",
		Example:           "  quarry bucket settings logs --ingest-key '{namespace}/{service}/{date}.log'",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			var changes client.BucketSettings
			if template := input.Name(ingestKey); template == "default" {
				changes.IngestKey = new("")
			} else if template != "" {
				changes.IngestKey = &template
			}
			if changes != (client.BucketSettings{}) {
				if err := c.ChangeBucketSettings(cmd.Context(), args[0], changes); err != nil {
					return fmt.Errorf("%s: %w", args[0], err)
				}
			}
			settings, err := c.BucketSettings(cmd.Context(), args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			settings.IngestKey = cmp.Or(settings.IngestKey, new(ingest.DefaultTemplate))
			return a.print(cmd, settings, func(w io.Writer) { fmt.Fprintf(w, "ingest key\t%s\n", *settings.IngestKey) })
		}),
	}
	cmd.Flags().StringVar(&ingestKey, "ingest-key", "", "the `template` that names the file of each ingested log record, or default for "+ingest.DefaultTemplate)
	return cmd
}
