package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) bucketCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bucket",
		Short: "Create and list buckets, and change their rules and settings",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(&cobra.Command{
		Use:               "create BUCKET",
		Short:             "Create a bucket",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.CreateBucket(cmd.Context(), args[0])
		}),
	}, a.bucketListCommand(), a.bucketRuleCommand(), a.bucketRulesCommand(), a.bucketSettingsCommand(), a.bucketUsageCommand())
	return cmd
}

func (a *app) bucketListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the buckets",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			buckets, err := c.Buckets(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, buckets, func(w io.Writer) { fmt.Fprintln(w, strings.Join(buckets, "\n")) })
		}),
	}
}
