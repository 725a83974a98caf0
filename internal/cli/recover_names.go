package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// recovered is how --json tells of a recovery.
type recovered struct {
	client.Status
	LostNames client.LostAndFound `json:"lost_names"`
}

func linkLostNames(cmd *cobra.Command, c *client.Client) (client.LostAndFound, error) {
	spinner := waitProgress(cmd, "looking for lost names")
	found, err := c.LinkLostNames(cmd.Context())
	if spinner.finish(); err != nil {
		return found, fmt.Errorf("the cluster runs, but the search for files that have lost a name has failed, so run this command again: %w", err)
	}
	return found, nil
}

func describeLostNames(w io.Writer, found client.LostAndFound) {
	for _, lost := range found.Names {
		if lost.LinkedAs != "" {
			fmt.Fprintf(w, "%q is now %q\n", lost.Name, lost.LinkedAs)
		} else {
			fmt.Fprintf(w, "%q has no bucket\n", lost.Name)
		}
	}
	if found.Linked > 0 {
		fmt.Fprintf(w, "Made %s under lost+found/. Rename what you want to keep, and delete the rest.\n", english.Plural(int(found.Linked), "link", ""))
	}
	if found.WithoutBucket > 0 {
		fmt.Fprintf(w, "Found %s without a bucket. Create the missing buckets, and run this command again.\n", english.Plural(int(found.WithoutBucket), "lost name", ""))
	}
}
