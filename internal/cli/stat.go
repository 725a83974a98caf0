package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) statCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "stat NAME...",
		Short:             "Describe files",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: a.completeName,
		RunE: a.forEachFile(func(cmd *cobra.Command, file client.File) error {
			info, err := file.Stat(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, namedInfo{file.String(), info}, func(w io.Writer) {
				fmt.Fprintf(w, "%s\n  size\t%d (%s)\n  pieces\t%d\n", file, info.Size, formatBytes(info.Size), info.Extents)
				fmt.Fprintf(w, "  modified\t%s\n  expires\t%s\n", formatTime(info.Modified), formatTime(info.Expires))
				if !info.RetainedUntil.IsZero() {
					fmt.Fprintf(w, "  retained until\t%s\n", formatTime(info.RetainedUntil))
				}
				if !info.Mtime.IsZero() {
					fmt.Fprintf(w, "  mtime\t%s\n", formatTime(info.Mtime))
				}
				fmt.Fprintf(w, "  version\t%d\n  etag\t%s\n  file id\t%s\n", info.Version, info.ETag, info.FileID)
				for _, header := range [][2]string{{"type", info.ContentType}, {"encoding", info.ContentEncoding}} {
					if header[1] != "" {
						fmt.Fprintf(w, "  %s\t%q\n", header[0], header[1])
					}
				}
			})
		}),
	}
}
