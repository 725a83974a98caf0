package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) tierCommand() *cobra.Command {
	tiers := cobra.FixedCompletions([]string{string(client.Hot), string(client.Cold)}, cobra.ShellCompDirectiveNoFileComp)
	return &cobra.Command{
		Use:               "tier NAME hot|cold",
		Short:             "Set a file's storage tier",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeEach(a.completeName, tiers),
		RunE: func(cmd *cobra.Command, args []string) error {
			tier := client.Tier(args[1])
			if tier != client.Hot && tier != client.Cold {
				return usagef("the tier is hot or cold, not %q", tier)
			}
			return a.changeFile(cmd, args[0], func(file client.File) (client.Info, error) {
				return file.SetTier(cmd.Context(), tier)
			})
		},
	}
}
