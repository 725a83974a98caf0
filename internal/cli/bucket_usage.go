package cli

import (
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

type bucketUsage struct {
	Bucket string `json:"bucket"`
	client.Usage
}

func (a *app) bucketUsageCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "usage [BUCKET...]",
		Short: "Show what buckets have, and their quotas",
		Long: `Show what some buckets have, or all. The figures may be a few seconds old. A bucket takes no more
bytes once its files, its trash and its unfinished uploads together reach its quota.`,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              a.connected(a.showUsage),
	}
}

func (a *app) showUsage(cmd *cobra.Command, c *client.Client, buckets []string) (err error) {
	if len(buckets) == 0 {
		if buckets, err = c.Buckets(cmd.Context()); err != nil {
			return err
		}
	}
	const atOnce = 16
	all := make([]bucketUsage, len(buckets))
	group, ctx := errgroup.WithContext(cmd.Context())
	group.SetLimit(atOnce)
	for i, bucket := range buckets {
		group.Go(func() error {
			usage, err := c.BucketUsage(ctx, bucket)
			if all[i] = (bucketUsage{bucket, usage}); err != nil {
				return fmt.Errorf("%s: %w", bucket, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return a.print(cmd, all, func(w io.Writer) {
		fmt.Fprintln(w, "BUCKET\tFILES\tSIZE\tTRASH\tUPLOADS\tQUOTA\tUSED")
		for _, u := range all {
			used := "-"
			if u.QuotaBytes > 0 {
				used = fmt.Sprintf("%.0f %%", math.Floor(100*float64(u.Charged())/float64(u.QuotaBytes)))
			}
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n",
				u.Bucket, u.Files, formatBytes(u.Bytes), formatBytes(u.TrashBytes), formatBytes(u.UploadBytes), formatQuota(u.QuotaBytes), used)
		}
	})
}

// quotaSetting returns nil for a flag that was left out.
func quotaSetting(text string) (*int64, error) {
	switch input.Name(text) {
	case "":
		return nil, nil
	case "none":
		return new(int64), nil
	}
	size, err := input.Size(text)
	if err != nil {
		return nil, usagef("--quota: %v", err)
	} else if size <= 0 {
		return nil, usagef("--quota takes a size of at least one byte, or none for no limit")
	}
	return &size, nil
}

func formatQuota(bytes int64) string {
	if bytes == 0 {
		return "none"
	}
	return formatBytes(bytes)
}
