package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

func (a *app) nodeReviveCommand() *cobra.Command {
	var host string
	var accepted bool
	cmd := &cobra.Command{
		Use:   "revive META-NODE --accept-loss",
		Short: "Give up on a meta node's disk, so that the groups that wait for it go on",
		Long: `A metadata group that has too few sound replicas waits, rather than forget a write.
If a meta node that it waits for will never come back, this makes that node anew, with
an empty disk. Once all its replicas answer, the group goes on from the best of them.

Writes that only the lost disks had are gone. The old node must never run again.
While the groups still take requests, use "quarry node replace", which loses nothing.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !accepted {
				return usagef("this may lose acknowledged writes: say --accept-loss")
			}
			var revived config.Member
			err := a.changeFolder(cmd, &revived, func(f *launch.Folder) (err error) {
				revived, err = f.Revive(cmd.Context(), args[0], host)
				return err
			})
			if err != nil {
				return err
			}
			return a.print(cmd, revived, func(w io.Writer) {
				fmt.Fprintf(w, "%s is made anew. Once \"quarry status\" is healthy, run \"quarry fsck\".\n", revived.Name)
			})
		},
	}
	cmd.Flags().StringVar(&host, "host", "", "the `name` or IP address of its new machine (default: the old one)")
	cmd.Flags().BoolVar(&accepted, "accept-loss", false, "go on although acknowledged writes may be lost")
	return cmd
}
