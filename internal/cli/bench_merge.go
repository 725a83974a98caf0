package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/bench"
)

func (b *benchVerbs) mergeCommand() *cobra.Command {
	stretch := bench.Stretch{To: 24 * time.Hour}
	cmd := &cobra.Command{
		Use:   "merge REPORT...",
		Short: "Add up the --json reports of drivers that loaded one cluster together",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			reports := make([]*bench.Report, len(paths))
			for i, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				reports[i] = new(bench.Report)
				if err := json.Unmarshal(content, reports[i]); err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
			}
			report, err := bench.Merge(reports, stretch)
			return b.show(cmd, report, err)
		},
	}
	cmd.Flags().DurationVar(&stretch.From, "from", stretch.From, "where the stretch to judge begins, after the first driver's start")
	cmd.Flags().DurationVar(&stretch.To, "to", stretch.To, "where it ends")
	// These three only choose what is judged, and are off so that a report leaves nothing out. Use --together for drivers
	// that did not start at once, and the others for a run with a fault (journal/large-run.md).
	cmd.Flags().BoolVar(&stretch.Together, "together", false, "judge only the time in which all drivers offered their load")
	cmd.Flags().Var((*momentFlag)(&stretch.Before), "before", "judge only what came before a fault at this time")
	cmd.Flags().Var((*momentFlag)(&stretch.Fault), "fault", "judge how the cluster bore the loss of machines at this time, and their repair")
	return cmd
}

type momentFlag time.Time

func (f *momentFlag) Type() string { return "time" }

func (f *momentFlag) String() string {
	if time.Time(*f).IsZero() {
		return ""
	}
	return time.Time(*f).Format(time.RFC3339)
}

func (f *momentFlag) Set(text string) error {
	moment, err := input.Time(text)
	*f = momentFlag(moment)
	return err
}
