package cli

import (
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) appendCommand() *cobra.Command {
	var lifetime expiryFlags
	var split bool
	cmd := &cobra.Command{
		Use:   "append NAME [LOCAL]",
		Short: "Add to the end of a file, from a local file or a pipe",
		Long: `Add to the end of a file, creating it if it is missing. The expiry flags count
only then.

A local file of up to 64 MiB is one atomic append. A pipe is appended as it
flows, in whole lines where it has them, so that several can feed one file.

With --split, one stream feeds many files, in batch requests. Each line is a key,
a tab and a text; the text goes to the file NAME followed by that key.`,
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
			if split {
				return a.withClient(func(c *client.Client) error {
					return a.appendSplit(cmd, c, args[0], source, client.WithExpiry(expiry))
				})
			}
			return a.withFiles(args[:1], func(file client.File) error {
				return a.appendFrom(cmd, file, source, size, client.WithExpiry(expiry))
			})
		},
	}
	lifetime.register(cmd)
	cmd.Flags().BoolVar(&split, "split", false, "append each line to the file that the key before its first tab names")
	return cmd
}

// appendFrom takes a size of zero for a stream's, as the files of /proc have it.
func (a *app) appendFrom(cmd *cobra.Command, file client.File, source io.Reader, size int64, expiry client.WriteOption) error {
	var bar progress
	if size > 0 && !a.json {
		bar = transferProgress(cmd, file.String(), size)
		defer bar.finish()
	}
	sent := false
	send := func(data []byte) error {
		sent = true
		appended, err := file.Append(cmd.Context(), data, expiry)
		if err != nil {
			return err
		}
		return a.print(cmd, appended, nil)
	}
	content := io.TeeReader(source, bar)
	if size > 0 && size <= client.MaxAppendBytes {
		whole, err := io.ReadAll(io.LimitReader(content, size))
		if err != nil {
			return err
		}
		return send(whole)
	}
	if err := relayLines(content, send); err != nil || sent {
		return err
	}
	return send(nil) // Even nothing creates the file, or finds that it cannot be.
}
