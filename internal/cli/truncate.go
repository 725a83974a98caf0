package cli

import (
	"math/big"
	"regexp"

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
			size, ok := parseExactSize(args[1])
			if !ok {
				return usagef("%q is not a whole number of bytes like 4096, 4.1MB or 10MiB", args[1])
			}
			return a.changeFile(cmd, args[0], func(file client.File) (client.Info, error) {
				return file.Truncate(cmd.Context(), size)
			})
		},
	}
}

// exactSize has no commas and no bare K or M, which mean different sizes to different people.
var exactSize = regexp.MustCompile(`(?i)^([0-9]+(?:\.[0-9]+)?) ?(|B|[KMGTPE](?:B|iB|i))$`)

// parseExactSize rounds nothing, because a byte too few is a byte cut off.
func parseExactSize(text string) (int64, bool) {
	parts := exactSize.FindStringSubmatch(text)
	if parts == nil {
		return 0, false
	}
	size, ok := new(big.Rat).SetString(parts[1])
	unit, err := humanize.ParseBigBytes("1" + parts[2])
	if !ok || err != nil {
		return 0, false
	}
	size.Mul(size, new(big.Rat).SetInt(unit))
	return size.Num().Int64(), size.IsInt() && size.Num().IsInt64()
}
