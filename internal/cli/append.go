package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) appendCommand() *cobra.Command {
	var lifetime expiryFlags
	var split bool
	var unstoredPath string
	cmd := &cobra.Command{
		Use:   "append NAME [LOCAL]",
		Short: "Add to the end of a file, from a local file or a pipe",
		Long: `Add to the end of a file, creating it if it is missing. The expiry flags count
only then, but "--ttl none" also makes a file permanent that would expire.

A local file of up to 64 MiB is one atomic append. A pipe is appended as it
flows, in whole lines where it has them, so that several can feed one file.

While the cluster is down or full, a pipe waits for as long as it takes, and so
holds its producer up; give --retry-for to set a limit. On SIGTERM, SIGINT or
SIGHUP it empties the pipe, stores all that it has read, and ends. From then on
it waits out an outage only for --retry-for, or until another signal.

With --split, one stream feeds many files, in batch requests. Each line is a key,
a tab and a text; the text goes to the file NAME followed by that key. A line
with a bad key, or none, is left out, and the others go on.

Lines that were read and not stored are shown on stderr with their numbers, or
kept in the file that --unstored names. The exit code is then 9.`,
		Example: `  journalctl -f | quarry append default/logs/system --ttl 7d --anchor modified
  awk '{print $1 "\t" $0}' access.log | quarry append default/visitors/ --split`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeEach(a.completeName, nil),
		RunE: func(cmd *cobra.Command, args []string) error {
			expiry, err := lifetime.expiry()
			if err != nil {
				return err
			}
			source, size, err := openSource(argumentOr(args, 1, standardStream))
			if err != nil {
				return err
			}
			defer source.Close()
			// A size of zero counts as a stream's, as the files of /proc have it.
			if !split && size > 0 && size <= client.MaxAppendBytes {
				return a.withFiles(cmd, args[:1], func(file client.File) error {
					return a.appendWhole(cmd, file, io.LimitReader(source, size), expiry)
				})
			}
			losses := &lossReport{messages: cmd.ErrOrStderr(), quote: size <= 0}
			if unstoredPath != "" {
				if sameFile(unstoredPath, source.Name()) {
					return usagef("--unstored names the input itself")
				}
				if losses.kept, err = openUnstored(unstoredPath, func() bool { return cmd.Context().Err() != nil }); err != nil {
					return err
				}
				defer losses.kept.Close()
				if split {
					losses.kept.keepLinesApart()
				}
			}
			s := &stream{expiry: expiry, losses: losses, size: size, unkept: map[string]error{}}
			return a.appendStream(cmd, source, s, func() error {
				if split {
					return s.splitInto(args[0])
				}
				return s.appendTo(args[0])
			})
		},
	}
	lifetime.register(cmd)
	cmd.Flags().BoolVar(&split, "split", false, "append each line to the file that the key before its first tab names")
	cmd.Flags().StringVar(&unstoredPath, "unstored", "", "add the lines that could not be stored to this local `file`, as they were read")
	return cmd
}

func (a *app) appendWhole(cmd *cobra.Command, file client.File, source io.Reader, expiry client.Expiry) error {
	whole, err := io.ReadAll(source)
	if err != nil {
		return err
	}
	bar := transferProgress(cmd, file.String(), int64(len(whole)))
	appended, err := file.Append(cmd.Context(), whole, client.WithExpiry(expiry), client.WithProgress(bar.set))
	if bar.finish(); err != nil {
		return err
	}
	if err := keepIfAsked(cmd.Context(), expiry, file, &appended.Info); err != nil {
		return err
	}
	return a.print(cmd, appended, nil)
}

// appendTo appends all of the input to one file. It stops at the first refusal, so that the file has no gap.
func (s *stream) appendTo(name string) error {
	name, err := s.check(name)
	if err != nil {
		return err
	}
	file, err := fileAt(s.client, name)
	if err != nil {
		return err
	} else if strings.HasSuffix(name, "/") {
		return usagef("%s is a folder: write %[1]sKEY for a file in it", name)
	}
	sent, mostBytes, seam := false, maxPortionBytes, new(client.Seam)
	send := func(data []byte) {
		for len(data) > 0 || !sent {
			piece := firstLines(data, mostBytes)
			var result client.Shipped
			_, err := seam.Join(s.cmd.Context(), file, piece, func(place ...client.WriteOption) (client.Appended, error) {
				result = s.shipOne(client.Append{File: file, Data: piece, Options: place})
				return result.Appended, result.Err
			})
			if result.Err = err; isTooLarge(result.Err) && lineLength(piece) < len(piece) {
				mostBytes = len(piece) / 2
				continue
			}
			sent, data = true, data[len(piece):]
			if s.losses.record(piece, result); result.Err != nil {
				s.stop(fmt.Errorf("%s: %w", file, result.Err))
			} else {
				s.show(result.Appended)
			}
		}
	}
	return s.run(send, func() {
		if !sent {
			send(nil) // Even nothing creates the file, or finds that it cannot be.
		}
	})
}

// isTooLarge reports whether a proxy has refused an append for its size, and no earlier attempt may have landed.
func isTooLarge(err error) bool {
	refusal, refused := errors.AsType[*client.Error](err)
	return refused && refusal.Status == http.StatusRequestEntityTooLarge && !errors.Is(err, client.ErrUnknownOutcome)
}
