package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) keyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "key",
		Short: "Create, list, revoke and rotate access keys",
		Long: `Create, list and revoke access keys. Each works as a bearer token and as an S3 key.
To use one with this program, put its token in $` + tokenVariable + `.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(a.keyCreateCommand(), a.keyListCommand(), a.keyRevokeCommand(), a.keyRotateCommand(), a.keyVersionsCommand())
	return cmd
}

func (a *app) keyCreateCommand() *cobra.Command {
	var scope client.Scope
	var limits keyLimitFlags
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Create a key, and show its secret this once",
		Long: `Create a key, and show its secret this once. The rights are:

  read     get, follow and list
  append   add to files and create them, but neither read them nor set an expiry
  create   store new files whole, also by S3, but neither read, replace nor delete any
  write    everything with files
  admin    also create and configure buckets; with --all-buckets, the whole cluster`,
		Example: `  quarry key create shipper --right append --bucket logs
  quarry key create contractor --right read --bucket logs --prefix web/ --for 30d`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, args []string) error {
			if all, _ := cmd.Flags().GetBool("all-buckets"); !all && len(scope.Buckets) == 0 {
				return usagef("say which buckets the key is for, with --bucket or --all-buckets")
			}
			if err := limits.apply(cmd, &scope); err != nil {
				return err
			}
			return a.withClient(func(c *client.Client) error {
				key, err := c.CreateKey(cmd.Context(), args[0], scope)
				if err != nil {
					return err
				}
				warnOfBucketInPrefix(cmd, key.Scope)
				return a.print(cmd, key, func(w io.Writer) {
					fmt.Fprintf(w, "id\t%s\nright\t%s\nbuckets\t%s\n", key.ID, key.Right, formatBuckets(key.Buckets))
					fmt.Fprintf(w, "prefix\t%s\nreaches\t%s\nexpires\t%s\n", formatKeyPrefix(key.Prefix), formatKeyReach(key.Scope), formatKeyExpiry(key.Expires))
					fmt.Fprintf(w, "token\t%s\nS3 access key\t%s\nS3 secret key\t%s\n", key.Token, key.ID, key.Secret)
				})
			})
		},
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&scope.Right), "right", "", "read, append, create, write or admin")
	flags.StringSliceVar(&scope.Buckets, "bucket", nil, "a `bucket` that the key is for; may be repeated")
	flags.Bool("all-buckets", false, "make the key for all buckets, those made later too")
	limits.register(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("right"))
	cmd.MarkFlagsMutuallyExclusive("bucket", "all-buckets")
	return cmd
}

func (a *app) keyListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the keys, without their secrets",
		Args:  cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			keys, err := c.Keys(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, keys, func(w io.Writer) {
				fmt.Fprintln(w, "ID\tNAME\tRIGHT\tBUCKETS\tCREATED\tPREFIX\tEXPIRES")
				for _, key := range keys {
					fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", key.ID, key.Name, key.Right, formatBuckets(key.Buckets), formatTime(key.Created),
						formatKeyPrefix(key.Prefix), formatKeyExpiry(key.Expires))
				}
			})
		}),
	}
}

func (a *app) keyRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "revoke ID",
		Short:             "End a key, on every gateway within seconds",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			return c.RevokeKey(cmd.Context(), args[0])
		}),
	}
}

func formatBuckets(buckets []string) string { return cmp.Or(strings.Join(buckets, ","), "(all)") }
