package cli

import (
	"fmt"
	"io"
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
}

func (a *app) duCommand() *cobra.Command {
	var depth int
	cmd := &cobra.Command{
		Use:               "du [BUCKET[/PREFIX]]",
		Short:             "Count the files below a prefix, and their bytes",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			bucket, name, err := cutPrefix(argumentOr(args, 0, client.DefaultBucket))
			if err != nil {
				return err
			}
			usages, err := countUsage(cmd, c, bucket, name, depth)
			for i := 0; i < len(usages) && err == nil; i++ {
				err = a.print(cmd, usages[i], func(w io.Writer) {
					fmt.Fprintf(w, "%9s  %15s  %s\n", formatBytes(usages[i].Bytes), formatCount(usages[i].Files, "file"), printableName(usages[i].Name))
				})
			}
			return err
		}),
	}
	cmd.Flags().IntVarP(&depth, "depth", "d", 0, "also show the folders down to so many `levels` below it")
	return cmd
}

// countUsage returns each folder behind those in it, as du(1) does. A name without a final slash may be a file's too.
func countUsage(cmd *cobra.Command, c *client.Client, bucket, name string, depth int) (done []folderUsage, _ error) {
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
			open[i].Files, open[i].Bytes = open[i].Files+1, open[i].Bytes+entry.Size
		}
	}
	leave("")
	done[len(done)-1].Name = bucket + "/" + name
	return done, nil
}
