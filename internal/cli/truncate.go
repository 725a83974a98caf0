package cli

import (
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) truncateCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "truncate NAME SIZE",
		Short:             "Cut a file, or extend it with zeros",
		Example:           "  quarry truncate app.log 0\n  quarry truncate disk.img 10GiB",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			size, err := humanize.ParseBytes(args[1])
			if err != nil || size > math.MaxInt64 {
				return usagef("%q is not a size like 4096 or 10MiB", args[1])
			}
			return a.changeFile(cmd, args[0], func(file client.File) (client.Info, error) {
				return file.Truncate(cmd.Context(), int64(size))
			})
		},
	}
}
