package cli

import (
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// toTheEnd is the length of a range that stops only where the file does.
const toTheEnd = math.MaxInt64

func (a *app) catCommand() *cobra.Command {
	var offset, length int64
	var since, until time.Time
	cmd := &cobra.Command{
		Use:               "cat NAME...",
		Short:             "Print files, or a range or a period of each",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE: func(cmd *cobra.Command, args []string) error {
			if !since.IsZero() || !until.IsZero() {
				return a.withFiles(cmd, args, func(file client.File) error { return printer(cmd)(file.OpenPeriod(cmd.Context(), since, until)) })
			}
			if !cmd.Flags().Changed("length") {
				length = toTheEnd
			}
			return a.withFiles(cmd, args, func(file client.File) error { return copyRange(cmd, file, offset, length) })
		},
	}
	cmd.Flags().Var((*byteCount)(&offset), "offset", "begin at this `byte`")
	cmd.Flags().Var((*byteCount)(&length), "length", "print at most this many `bytes`")
	addPeriodFlags(cmd, &since, &until, "offset", "length")
	return cmd
}

func copyRange(cmd *cobra.Command, file client.File, offset, length int64) error {
	return printer(cmd)(file.OpenRange(cmd.Context(), offset, length))
}

// printer returns a function that prints what has just been opened.
func printer(cmd *cobra.Command) func(*client.Reader, error) error {
	return func(reader *client.Reader, err error) error {
		if err != nil {
			return err
		}
		defer reader.Close()
		_, err = io.Copy(cmd.OutOrStdout(), reader)
		return err
	}
}
