package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) fsckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "fsck",
		Short: "Compare the metadata with what the stores hold; change nothing",
		Long: `Compare the metadata with what the stores hold, and change nothing. Chunks that are
missing, short-lived or under-replicated give exit code 8. Orphans and dead bytes
do not: the cluster reclaims them by itself.

It names each file that cannot be read, with the ranges of bytes that are hurt. A file is
"lost" if no store can have those, and otherwise "unreachable". Beyond 10,000 such files
it checks again for each further page, and --json prints one report a line.`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, _ []string) error {
			var trouble error
			for next := ""; ; {
				spinner := waitProgress(cmd, "checking")
				report, err := c.FsckAfter(cmd.Context(), next)
				spinner.finish()
				if err != nil {
					return err
				}
				if report.MissingChunks+report.ShortLivedChunks+report.UnderReplicatedChunks > 0 || report.Unreadable != nil {
					trouble = errUnhealthy
				}
				page := cmp.Or(report.Unreadable, &client.Unreadable{})
				err = a.print(cmd, report, func(w io.Writer) {
					if next == "" {
						describeFsck(w, report)
					}
					describeUnreadable(w, page)
				})
				if next = page.Next; err != nil || next == "" {
					return cmp.Or(err, trouble)
				}
			}
		}),
	}
}

func describeFsck(w io.Writer, report client.FsckReport) {
	fmt.Fprintf(w, "files\t%d\n", report.Files)
	fmt.Fprintf(w, "missing chunks\t%d\n", report.MissingChunks)
	fmt.Fprintf(w, "short-lived chunks\t%d\n", report.ShortLivedChunks)
	fmt.Fprintf(w, "under-replicated chunks\t%d\n", report.UnderReplicatedChunks)
	fmt.Fprintf(w, "orphans\t%d", report.OrphanChunks)
	if report.OrphanChunks > 0 {
		fmt.Fprintf(w, " (%s, the oldest for %s)", formatBytes(report.OrphanBytes), formatSeconds(float64(report.OldestOrphanSeconds)))
	}
	fmt.Fprintf(w, "\ndead\t%s\n", formatBytes(report.DeadBytes))
	fmt.Fprintf(w, "kept for readers\t%s\n", formatBytes(report.PinnedBytes))
}

func describeUnreadable(w io.Writer, page *client.Unreadable) {
	if len(page.Files) == 0 {
		return
	}
	fmt.Fprintln(w, "\nSTATE\tBYTES\tNAMES")
	for _, file := range page.Files {
		state := "unreachable"
		if file.Lost {
			state = "lost"
		}
		var ranges, names []string
		for _, r := range file.Ranges {
			ranges = append(ranges, fmt.Sprintf("%d-%d", r.Offset, r.Offset+r.Length-1))
		}
		for _, name := range file.Names {
			names = append(names, strconv.Quote(name))
		}
		if file.Trashed {
			names = append(names, "in the trash, with the id "+file.FileID)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", state, strings.Join(ranges, ","), cmp.Or(strings.Join(names, " "), "none; its id is "+file.FileID))
	}
	switch {
	case page.Next != "":
	case len(page.DoubtfulStores) > 0:
		fmt.Fprintf(w, adviceOnDoubt, strings.Join(page.DoubtfulStores, ", "))
	default:
		fmt.Fprintln(w, "\nAll stores have answered. Save what lies outside these ranges, and replace or delete the lost files.")
		fmt.Fprintln(w, `"quarry restore SOURCE --prefix NAME --overwrite" replaces them from a backup. Purge those that are in a trash.`)
	}
}

const adviceOnDoubt = `
These stores may yet have the bytes, so no file counts as lost: %s.
- Start those that are down, with their disks. If one is gone for good, run "quarry node remove --accept-loss".
- If one has "slabs/WITNESS.emptied", mount its disk. If that disk is gone for good, delete the file.
- If one has run on a wrong folder, copy the *.slab files that it lacks from there. Then delete "strayed" in its identity's folder.
`
