package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) bucketCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bucket",
		Short: "Create buckets, and set their rules",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(&cobra.Command{
		Use:               "create BUCKET",
		Short:             "Create a bucket",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withClient(func(c *client.Client) error { return c.CreateBucket(cmd.Context(), args[0]) })
		},
	}, a.bucketRuleCommand(), a.bucketRulesCommand())
	return cmd
}
