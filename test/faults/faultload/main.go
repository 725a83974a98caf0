// Faultload runs the workload of the fault test against a cluster on other
// machines, and checks the record. The faults are up to whoever runs it.
package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/promise"
)

func main() {
	root := &cobra.Command{Use: "faultload", Short: "Check a remote cluster's promises while its machines fail", SilenceUsage: true}
	root.AddCommand(runCommand(), checkCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func checkCommand() *cobra.Command {
	var wide bool
	command := &cobra.Command{
		Use:   "check HISTORY FAULTS",
		Short: "Hold a history against each promise",
		Long: `Hold a history against each promise.

FAULTS has a line for each fault, with times in nanoseconds since 1970 by the
clock of the machine that ran the load:

  {"Fault": {"Kind": "power cut of a store", "Start": 1799058151000000000, "End": 1799058171000000000}}

Add "Bearable": true to one that the cluster promises to serve through, such as
the loss of a rack, if it lasts 20 s or more. Add "Full": true to one that left
the stores without room for 20 s or more, and "Lost": "store-3" to one that lasts
from that store's death until fsck finds all data with its full redundancy;
remove the store 10 s after that.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			record, err := history.Load(paths...)
			if err != nil {
				return err
			}
			check := promise.Check
			if wide {
				check = promise.CheckWide
			}
			report := check(record)
			fmt.Print(report)
			if !report.Passed() {
				return errors.New("a promise was broken, or never put to the test")
			}
			return nil
		},
	}
	// Off by default, like that of "run", which says why and when to turn it on (journal/fault-runs.md).
	command.Flags().BoolVar(&wide, "wide", false, `the history is of "run --wide", and a store was lost and one removed in it`)
	return command
}
