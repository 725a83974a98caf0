package cli

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/bench"
	"fernhill.example/quarry/internal/bench/shipment"
)

func (b *benchVerbs) ingestCommand() *cobra.Command {
	const mostRequestBytes = 512 << 10 // So that a file's share of a request is one append, which no other can get into.
	s := bench.Ingest{Protocol: "ndjson", Runs: 5, Records: 100, Load: bench.Appends{
		Rate: 100_000, Size: 300, Duration: 2 * time.Minute, Files: 1000, Skew: 0.6, ReadShare: 0.01, Rotation: 2 * time.Minute, Settle: bench.SettleTime,
	}}
	protocols := strings.Join(slices.Sorted(maps.Keys(shipment.Protocols)), ", ")
	cmd := b.command("ingest", "Log records a second, in the protocols of shippers", func(ctx context.Context, runner bench.Bench) (*bench.Report, error) {
		switch {
		case shipment.Protocols[s.Protocol] == nil:
			return new(bench.Report), usagef("--protocol is one of %s", protocols)
		case s.Load.Size < shipment.MinBytes || float64(s.Runs)*float64(s.Records)*float64(s.Load.Size) > mostRequestBytes:
			return new(bench.Report), usagef("--size is at least %d bytes, and the records of a request have at most %d", shipment.MinBytes, mostRequestBytes)
		}
		return runner.Run(ctx, s)
	})
	cmd.Long = `Ship new log records at a fixed rate, with tails and scans alongside. Each request
has an idempotency key, and runs of records for a few files. Every answer and every
stored line is checked. The rate is settled on the terms of "bench appends".

Megabytes count the records as NDJSON, whatever the protocol stores for them.`
	cmd.Example = `  quarry bench ingest --rate 1000000 --duration 5m
  quarry bench ingest --protocol otlp --target 'mb_per_server_cpu_second>=35'`
	flags := cmd.Flags()
	flags.StringVar(&s.Protocol, "protocol", s.Protocol, "one of "+protocols)
	flags.Var(positive(&s.Load.Rate), "rate", "records a second")
	flags.DurationVar(&s.Load.Duration, "duration", s.Load.Duration, "of the load")
	flags.Var((*recordSize)(&s.Load.Size), "size", "of a record, as a line of NDJSON")
	flags.Var(positive(&s.Runs), "runs", "in each request; each draws its file")
	flags.Var(positive(&s.Records), "records", "in each run")
	flags.Var(positive(&s.Load.Files), "files", "logs being written at once")
	flags.Float64Var(&s.Load.Skew, "skew", s.Load.Skew, "exponent of Zipf's law; 0 is uniform")
	flags.DurationVar(&s.Load.Rotation, "rotate", s.Load.Rotation, "how long each file is written")
	return cmd
}
