package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) mvCommand() *cobra.Command {
	var ifAbsent bool
	cmd := &cobra.Command{
		Use:               "mv NAME NEW-NAME",
		Short:             "Rename a file atomically, also across buckets",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeEach(a.completeName, a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.giveName(cmd, args, func(from, to client.File) (client.Info, error) {
				if ifAbsent {
					return from.Rename(cmd.Context(), to, client.IfAbsent())
				}
				return from.Rename(cmd.Context(), to)
			})
		},
	}
	cmd.Flags().BoolVar(&ifAbsent, "if-absent", false, "fail if the new name is taken")
	return cmd
}
