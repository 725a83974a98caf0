package cli

import (
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/bench"
)

func (b *benchVerbs) searchCommand() *cobra.Command {
	s := &bench.Grep{Files: 20, Bytes: 100e6, Searches: 3, Beside: bench.Appends{
		Duration: 2 * time.Minute, Files: 100_000, Skew: 1.1, ReadShare: 0.01, Rotation: 2 * time.Minute, Settle: bench.SettleTime,
	}}
	cmd := b.scenario("search", "Searches of repacked logs, alone and beside appends", s)
	cmd.Example = `  quarry bench search --files 20 --size 1GB
  quarry bench search --files 100000 --size 4KB
  quarry bench search --rate 25000`
	flags := cmd.Flags()
	flags.Var(positive(&s.Files), "files", "logs to search")
	flags.Var((*byteCount)(&s.Bytes), "size", "of each log")
	flags.Var(positive(&s.Searches), "searches", "for each pattern, of which the median counts")
	// --rate shows what searches cost appends, and --copy lets another program search the same logs. They are off because
	// they take time and local space. Use them to repeat the comparisons of journal/search.md.
	flags.Var(positive(&s.Beside.Rate), "rate", `then search without a pause beside "bench appends" at this rate`)
	flags.DurationVar(&s.Beside.Duration, "duration", s.Beside.Duration, "of the appends")
	flags.StringVar(&s.CopyDir, "copy", "", "also write the logs into this `folder` as .zst files, to compare with another program")
	return cmd
}
