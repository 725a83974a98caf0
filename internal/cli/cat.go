package cli

import (
	"io"
	"math"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// toTheEnd is the length of a range that stops only where the file does.
const toTheEnd = math.MaxInt64

func (a *app) catCommand() *cobra.Command {
	var offset, length int64
	cmd := &cobra.Command{
		Use:               "cat NAME...",
		Short:             "Print files, or a range of each",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !cmd.Flags().Changed("length") {
				length = toTheEnd
			}
			return a.withFiles(cmd, args, func(file client.File) error { return copyRange(cmd, file, offset, length) })
		},
	}
	cmd.Flags().Var((*byteCount)(&offset), "offset", "begin at this `byte`")
	cmd.Flags().Var((*byteCount)(&length), "length", "print at most this many `bytes`")
	return cmd
}

func copyRange(cmd *cobra.Command, file client.File, offset, length int64) error {
	reader, err := file.OpenRange(cmd.Context(), offset, length)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(cmd.OutOrStdout(), reader)
	return err
}
