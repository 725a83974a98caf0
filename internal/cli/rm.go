package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) rmCommand() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:               "rm NAME...",
		Short:             "Remove names; a file goes with its last one",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE: a.forEachFile(func(cmd *cobra.Command, file client.File) error {
			err := file.Delete(cmd.Context())
			if force && errors.Is(err, client.ErrNotFound) {
				return nil
			}
			return err
		}),
	}
	cmd.Flags().BoolVarP(&force, "force", "f", false, "ignore names that do not exist")
	return cmd
}
