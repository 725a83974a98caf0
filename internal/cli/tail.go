package cli

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

const (
	// firstWindowBytes is how far from the end tail first looks for its lines.
	firstWindowBytes = 16 << 10
	// tailTries is how often tail begins, if the file is rewritten before it has printed anything.
	tailTries = 20
)

func (a *app) tailCommand() *cobra.Command {
	var lines int
	var lastBytes, from int64
	var follow bool
	var since, until time.Time
	all := &prefixTail{app: a}
	cmd := &cobra.Command{
		Use:   "tail NAME",
		Short: "Print the end of a file, and with -f each append as it commits",
		Long: `Print the end of a file. With -f, go on to print each append as it commits, until
the file changes in another way (exit code 4), or is deleted or expires (3). If it
goes before its last bytes could be read, the exit code is 1.

--since begins with what was stored then, and --until ends the file there.

With -F, NAME is BUCKET/PREFIX, and all files there are followed in whole lines.
New files are printed from their start, and so is one that is truncated or replaced.
A file that is renamed is not printed again. Compressed files are left out.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			start := func(file client.File, version client.Info) (int64, error) {
				switch {
				case cmd.Flags().Changed("bytes"):
					return max(0, version.Size-lastBytes), nil
				case cmd.Flags().Changed("from"):
					return from, nil
				case cmd.Flags().Changed("since"):
					part, err := locateIn(cmd.Context(), file, version, since, until)
					return part.Offset, err
				default:
					return startOfLastLines(cmd.Context(), file, version, lines)
				}
			}
			if all.wanted && lines == 0 { // No file has to be asked for anything until it grows.
				return all.run(cmd, args[0], nil)
			} else if all.wanted {
				return all.run(cmd, args[0], start)
			}
			open := openEnd
			if follow {
				open = followEnd
			}
			return a.withFiles(cmd, args, func(file client.File) error {
				end, err := findEnd(cmd.Context(), file, until, start, open)
				for try := 1; try < tailTries && errors.Is(err, client.ErrChanged); try++ {
					end, err = findEnd(cmd.Context(), file, until, start, open)
				}
				if err != nil {
					return err
				}
				defer end.Close()
				_, err = io.Copy(cmd.OutOrStdout(), end)
				return err
			})
		},
	}
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "wait for appends")
	cmd.Flags().BoolVarP(&all.wanted, "follow-prefix", "F", false, "follow all files whose names begin with NAME, new and rotated ones too")
	cmd.Flags().BoolVarP(&all.noHeaders, "quiet", "q", false, "with -F, print no headers with the files' names")
	cmd.Flags().IntVarP(&lines, "lines", "n", 10, "begin this `many` lines before the end")
	cmd.Flags().VarP((*byteCount)(&lastBytes), "bytes", "c", "begin this `many` bytes before the end")
	cmd.Flags().Var((*byteCount)(&from), "from", "begin at this `byte`")
	addPeriodFlags(cmd, &since, &until)
	cmd.MarkFlagsMutuallyExclusive("lines", "bytes", "from", "since")
	cmd.MarkFlagsMutuallyExclusive("until", "follow")
	cmd.MarkFlagsMutuallyExclusive("until", "follow-prefix")
	return cmd
}

// An opener reads a version from an offset on. It fails with client.ErrChanged if that version has been rewritten.
type opener func(ctx context.Context, file client.File, version client.Info, offset int64) (io.ReadCloser, error)

// findEnd ties all of its requests to one version, since an offset means nothing in another.
func findEnd(ctx context.Context, file client.File, until time.Time, start func(client.File, client.Info) (int64, error), open opener) (io.ReadCloser, error) {
	version, err := file.Stat(ctx)
	if err != nil {
		return nil, err
	}
	if !until.IsZero() {
		part, err := locateIn(ctx, file, version, time.Time{}, until)
		if err != nil {
			return nil, err
		}
		version.Size = min(version.Size, part.Length)
	}
	offset, err := start(file, version)
	if err != nil {
		return nil, err
	}
	return open(ctx, file, version, offset)
}

// locateIn finds a period in a version, or in one that has only been appended to since.
func locateIn(ctx context.Context, file client.File, version client.Info, since, until time.Time) (client.ByteRange, error) {
	now, part, err := file.Locate(ctx, since, until)
	if err == nil && !now.Extends(version) {
		err = client.ErrChanged
	}
	return part, err
}

func openEnd(ctx context.Context, file client.File, version client.Info, offset int64) (io.ReadCloser, error) {
	reader, err := file.OpenAt(ctx, offset)
	if err != nil {
		return nil, err
	}
	if !reader.Info().Extends(version) {
		return nil, errors.Join(client.ErrChanged, reader.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{io.LimitReader(reader, version.Size-offset), reader}, nil
}

func followEnd(ctx context.Context, file client.File, version client.Info, offset int64) (io.ReadCloser, error) {
	follower, err := file.Follow(ctx, offset)
	if err != nil {
		return nil, err
	}
	if !follower.Info().Extends(version) {
		return nil, errors.Join(client.ErrChanged, follower.Close())
	}
	return follower, nil
}

// startOfLastLines searches backwards from a version's end. Each window is a read of its
// own, since a reader of one version could not seek in a file that is growing.
func startOfLastLines(ctx context.Context, file client.File, version client.Info, lines int) (int64, error) {
	if lines == 0 {
		return version.Size, nil
	}
	// The last byte is left out: a newline there begins no line.
	end, windowBytes := version.Size-1, int64(firstWindowBytes)
	for ; end > 0; windowBytes = min(2*windowBytes, maxPortionBytes) {
		window := make([]byte, min(windowBytes, end))
		end -= int64(len(window))
		if err := readWindow(ctx, file, version, end, window); err != nil {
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

func readWindow(ctx context.Context, file client.File, version client.Info, offset int64, window []byte) error {
	reader, err := openEnd(ctx, file, version, offset)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.ReadFull(reader, window)
	return err
}
