package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
)

// finishedUpgrade is what "quarry upgrade finish" prints.
type finishedUpgrade struct {
	client.VersionStatus
	// KeptInDoubt has a name of each file that an upgrade to version 10 may keep for longer than its rules would have.
	KeptInDoubt []string `json:"kept_in_doubt,omitempty"`
}

func (a *app) reportFinish(cmd *cobra.Command, c *client.Client, version client.VersionStatus) error {
	const patience = 5 * time.Second // The walk takes hours in a large cluster, and a script's log should say why.
	notice := time.AfterFunc(patience, func() {
		warnf(cmd, "the upgrade is finished; now looking for files with an ambiguous record, which you may interrupt")
	})
	names, err := copying.KeptInDoubt(cmd.Context(), c)
	notice.Stop()
	finished := finishedUpgrade{version, names}
	if err != nil {
		warnf(cmd, "the upgrade is finished, but not every file was checked for an ambiguous record; run this again for that: %v", err)
	}
	return a.print(cmd, finished, finished.describe)
}

func (f finishedUpgrade) describe(w io.Writer) {
	fmt.Fprintf(w, "The cluster has version %d, which is the newest that its nodes speak.\n", f.Cluster)
	if len(f.KeptInDoubt) > 0 {
		fmt.Fprintln(w, `Where a record from before version 10 is ambiguous, its file is kept. These may outlive their rules, until "quarry expire" says otherwise:`)
	}
	for _, name := range f.KeptInDoubt {
		fmt.Fprintf(w, "    %s\n", printableName(name))
	}
}
