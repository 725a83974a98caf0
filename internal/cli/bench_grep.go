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

func (b *benchVerbs) indexCommand() *cobra.Command {
	s := &bench.Index{Bytes: 1e9, Services: 10, Hours: 6, Searches: 9}
	cmd := b.scenario("index", "Ingest of JSON logs, and the searches that an index serves", s)
	cmd.Example = `  quarry bench index --size 6.2GB`
	flags := cmd.Flags()
	flags.Var((*byteCount)(&s.Bytes), "size", "of all logs")
	flags.Var(positive(&s.Services), "services", "that log")
	flags.Var(positive(&s.Hours), "hours", "that the logs span, with a file for each service and hour")
	flags.Var(positive(&s.Searches), "searches", "of each kind, of which the median counts")
	return cmd
}
