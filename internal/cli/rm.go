package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/mirror"
)

func (a *app) rmCommand() *cobra.Command {
	var force bool
	var tree treeFlags
	cmd := &cobra.Command{
		Use:               "rm NAME...",
		Short:             "Remove names; a file goes with its last one",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE: func(cmd *cobra.Command, names []string) error {
			// A name that is missing stops no other. The last such is the command's error.
			var missing error
			goOn := func(err, named error) error {
				if err == nil || force && errors.Is(err, client.ErrNotFound) {
					return nil
				} else if missing != nil {
					warnf(cmd, "%v", missing)
				}
				if missing = named; errors.Is(err, client.ErrNotFound) {
					return nil
				}
				return err
			}
			if !tree.recursive {
				err := a.withFiles(cmd, names, func(file client.File) error {
					err := file.Delete(cmd.Context())
					return goOn(err, fmt.Errorf("%s: %w", file, err))
				})
				return cmp.Or(err, missing)
			}
			for _, name := range names {
				err := a.withTree(cmd, tree, func(ctx context.Context, c *client.Client) (*mirror.Plan, error) { return planRemoval(ctx, c, name) })
				if goOn(err, err) != nil {
					return err
				}
			}
			return missing
		},
	}
	cmd.Flags().BoolVarP(&force, "force", "f", false, "ignore names that do not exist")
	tree.registerRecursive(cmd, "also remove all that begins with NAME and a slash")
	return cmd
}

// treeNamed resolves the name of a file or a folder. It takes a whole bucket only if that is written with a slash.
func treeNamed(ctx context.Context, c *client.Client, name string) (bucket, key string, _ error) {
	full, err := qualify(ctx, c, name)
	if err != nil {
		return "", "", err
	} else if full == name+"/" {
		return "", "", usagef("%s is a bucket: write %[1]s/ for all files in it, or %s/%[1]s for a folder of that name", name, client.DefaultBucket)
	}
	return cutPrefix(full)
}

func planRemoval(ctx context.Context, c *client.Client, name string) (*mirror.Plan, error) {
	bucket, key, err := treeNamed(ctx, c, name)
	if err != nil {
		return nil, err
	}
	plan, err := mirror.PlanRemoval(ctx, c, bucket, key)
	if err == nil && plan.Steps() == 0 && key != "" {
		return nil, errNoFiles(bucket + "/" + key)
	}
	return plan, err
}

func errNoFiles(name string) error {
	return fmt.Errorf("%s: %w", name, &client.Error{Code: client.ErrNotFound, Message: "there are no files below it"})
}
