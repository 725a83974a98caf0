package cli

import (
	"context"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// firstWindowBytes is how far from the end tail first looks for its lines.
const firstWindowBytes = 16 << 10

func (a *app) tailCommand() *cobra.Command {
	var lines uint16
	var lastBytes, from int64
	var follow bool
	cmd := &cobra.Command{
		Use:   "tail NAME",
		Short: "Print the end of a file, and with -f each append as it commits",
		Long: `Print the end of a file. With -f, go on to print each append as it commits, until
the file changes in another way (exit code 4), or is deleted or expires (3).`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			if lastBytes < 0 || from < 0 {
				return usagef("--bytes and --from cannot be negative")
			}
			return a.withFiles(cmd, args, func(file client.File) error {
				info, err := file.Stat(cmd.Context())
				if err != nil {
					return err
				}
				if cmd.Flags().Changed("bytes") {
					from = max(0, info.Size-lastBytes)
				} else if !cmd.Flags().Changed("from") {
					if from, err = startOfLastLines(cmd.Context(), file, info.Size, int(lines)); err != nil {
						return err
					}
				}
				if follow {
					return followFrom(cmd, file, from)
				}
				return copyRange(cmd, file, from, max(0, info.Size-from))
			})
		},
	}
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "wait for appends")
	cmd.Flags().Uint16VarP(&lines, "lines", "n", 10, "begin this `many` lines before the end")
	cmd.Flags().Int64VarP(&lastBytes, "bytes", "c", 0, "begin this `many` bytes before the end")
	cmd.Flags().Int64Var(&from, "from", 0, "begin at this `byte`")
	cmd.MarkFlagsMutuallyExclusive("lines", "bytes", "from")
	return cmd
}

func followFrom(cmd *cobra.Command, file client.File, offset int64) error {
	follower, err := file.Follow(cmd.Context(), offset)
	if err != nil {
		return err
	}
	defer follower.Close()
	_, err = io.Copy(cmd.OutOrStdout(), follower)
	return err
}

// startOfLastLines searches backwards from size. Each window is a read of its
// own, since a reader of one version could not seek in a file that is growing.
func startOfLastLines(ctx context.Context, file client.File, size int64, lines int) (int64, error) {
	if lines == 0 {
		return size, nil
	}
	// The last byte is left out: a newline there begins no line.
	end, windowBytes := size-1, int64(firstWindowBytes)
	for ; end > 0; windowBytes = min(2*windowBytes, maxPortionBytes) {
		window := make([]byte, min(windowBytes, end))
		end -= int64(len(window))
		if err := readWindow(ctx, file, end, window); err != nil {
			return 0, err
		}
		for index, character := range slices.Backward(window) {
			if character != '\n' {
				continue
			}
			if lines--; lines == 0 {
				return end + int64(index) + 1, nil
			}
		}
	}
	return 0, nil
}

func readWindow(ctx context.Context, file client.File, offset int64, window []byte) error {
	reader, err := file.OpenAt(ctx, offset)
	if err != nil {
		return err
	}
	defer reader.Close()
	if reader.Info().Size < offset+int64(len(window)) {
		return client.ErrChanged
	}
	_, err = io.ReadFull(reader, window)
	return err
}
