package cli

import (
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/mirror"
)

// folderUsage counts a file under each of its names.
type folderUsage struct {
	Name  string `json:"name"`
	Files int64  `json:"files"`
	Bytes int64  `json:"bytes"`
	// Approximate marks the figures of "quarry bucket usage", which count a file once.
	Approximate bool `json:"approximate,omitempty"`
}

// mostListed is how many files of a whole bucket are listed before the cluster's own count is taken.
const mostListed = 10_000

func (a *app) duCommand() *cobra.Command {
	var depth int
	var exact bool
	cmd := &cobra.Command{
		Use:   "du [BUCKET[/PREFIX]]",
		Short: "Count the files below a prefix, and their bytes",
		Long: `Count the files below a prefix, and their bytes. For a whole bucket of over 10,000 files, an admin gets
the figures of "quarry bucket usage" at once. Those may be a few seconds old, and count a file with several names once.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			bucket, name, err := cutPrefix(argumentOr(args, 0, client.DefaultBucket))
			if err != nil {
				return err
			}
			usages, err := countUsage(cmd, c, bucket, name, depth, name == "" && depth == 0 && !exact)
			for i := 0; i < len(usages) && err == nil; i++ {
				err = a.print(cmd, usages[i], func(w io.Writer) {
					fmt.Fprintf(w, "%9s  %15s  %s\n", formatBytes(usages[i].Bytes), formatCount(usages[i].Files, "file"), printableName(usages[i].Name))
					if usages[i].Approximate {
						fmt.Fprintln(cmd.ErrOrStderr(), "This is the cluster's own count. --exact lists the files.")
					}
				})
			}
			return err
		}),
	}
	cmd.Flags().IntVarP(&depth, "depth", "d", 0, "also show the folders down to so many `levels` below it")
	cmd.Flags().BoolVar(&exact, "exact", false, "list a large bucket too")
	return cmd
}

// countUsage returns each folder behind those in it, as du(1) does. A name without a final slash may be a file's too.
func countUsage(cmd *cobra.Command, c *client.Client, bucket, name string, depth int, mayAsk bool) (done []folderUsage, _ error) {
	waiting := waitProgress(cmd, "counting")
	defer waiting.finish()
	prefix := mirror.AsFolder(name)
	open := []folderUsage{{Name: bucket + "/" + prefix}}
	leave := func(name string) {
		for len(open) > 0 && !strings.HasPrefix(name, open[len(open)-1].Name) {
			done, open = append(done, open[len(open)-1]), open[:len(open)-1]
		}
	}
	for entry, err := range mirror.ListNamed(cmd.Context(), c, bucket, name) {
		if err != nil {
			return nil, err
		}
		if mayAsk && open[0].Files == mostListed {
			// A count that is lower than the listing's is out of date, or leaves out links.
			if usage, err := c.BucketUsage(cmd.Context(), bucket); err == nil && usage.Files > mostListed {
				return []folderUsage{{Name: bucket + "/", Files: usage.Files, Bytes: usage.Bytes, Approximate: true}}, nil
			}
		}
		if full := bucket + "/" + entry.Key; strings.HasPrefix(entry.Key, prefix) {
			for leave(full); len(open) <= depth; {
				outer := open[len(open)-1].Name
				inner, _, nested := strings.Cut(full[len(outer):], "/")
				if !nested {
					break
				}
				open = append(open, folderUsage{Name: outer + inner + "/"})
			}
		}
		for i := range open {
			open[i].Files, open[i].Bytes = open[i].Files+1, addSizes(open[i].Bytes, entry.Size)
		}
	}
	leave("")
	done[len(done)-1].Name = bucket + "/" + name
	return done, nil
}

// addSizes stops at the largest number, as sparse files can add up to more.
func addSizes(a, b int64) int64 { return a + min(b, math.MaxInt64-a) }
