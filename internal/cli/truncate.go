package cli

import (
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

func (a *app) truncateCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "truncate NAME SIZE",
		Short:             "Cut a file, or extend it with zeros",
		Example:           "  quarry truncate app.log 0\n  quarry truncate disk.img 10GiB",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			size, err := input.Size(args[1])
			if err != nil {
				return usageError{err}
			}
			return a.changeFile(cmd, args[0], func(file client.File) (client.Info, error) {
				return file.Truncate(cmd.Context(), size)
			})
		},
	}
}
