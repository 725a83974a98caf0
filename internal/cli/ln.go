package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) lnCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "ln NAME SECOND-NAME",
		Short:             "Give a file a second name (a hard link)",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeEach(a.completeName, a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.giveName(cmd, args, func(from, to client.File) (client.Info, error) {
				return from.Link(cmd.Context(), to)
			})
		},
	}
}
