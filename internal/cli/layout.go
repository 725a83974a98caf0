package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) layoutCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "layout NAME",
		Short:             "Show a file's pieces, and the stores that hold them",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: a.forEachFile(func(cmd *cobra.Command, file client.File) error {
			layout, err := file.Layout(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, layout, func(w io.Writer) { describeLayout(w, layout) })
		}),
	}
}

func describeLayout(w io.Writer, layout client.Layout) {
	fmt.Fprintln(w, "OFFSET\tLENGTH\tENCODING\tSTORED\tCHUNK\tREDUNDANCY\tSTORES\tEXPIRES")
	var length, stored int64
	for _, extent := range layout.Extents {
		length, stored = length+extent.Length, stored+extent.StoredLength
		expires := "never"
		if extent.Expires != nil {
			expires = formatTime(*extent.Expires)
		}
		fmt.Fprintf(w, "%d\t%d\t%s\t%d\t%s\t%s\t%s\t%s\n", extent.Offset, extent.Length, extent.Encoding, extent.StoredLength,
			extent.Chunk, extent.Redundancy, strings.Join(extent.Stores, " "), expires)
	}
	fmt.Fprintf(w, "\nextents %d, tier %s, links %d, digest %s\n", len(layout.Extents), layout.Tier, layout.Links, layout.Digest)
	describeCompression(w, length, length-stored)
}

func describeCompression(w io.Writer, plainBytes, savedBytes int64) {
	if savedBytes > 0 {
		fmt.Fprintf(w, "compression saves %s in each copy (%.0f %%)\n", formatBytes(savedBytes), 100*float64(savedBytes)/float64(plainBytes))
	}
}
