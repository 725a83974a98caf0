package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench"
)

func (b *benchVerbs) appendsCommand() *cobra.Command {
	s := bench.Appends{
		Duration: 2 * time.Minute, Files: 100_000, Skew: 1.1, Connections: bench.Connections,
		ReadShare: 0.01, Rotation: 2 * time.Minute, Settle: bench.SettleTime,
	}
	var quick bool
	cmd := b.command("appends", "Settled appends a second: skewed appends to many logs, with reads",
		func(ctx context.Context, runner bench.Bench) (*bench.Report, error) {
			if quick {
				s.Settle = 0
			}
			if s.SurgeFactor != 0 && (s.Surge == 0 || s.SurgeFactor <= 1) {
				return new(bench.Report), usagef("--surge-factor needs --surge, and must be over 1")
			}
			if s.Surge > 0 && (s.Rate == 0 || s.Pulse > 0 || s.Duration < s.Surge+2*bench.CalmAroundSurge) {
				return new(bench.Report), usagef("--surge needs --rate, no --pulse, and a --duration at least %v longer", 2*bench.CalmAroundSurge)
			}
			if s.ExpiringShare > 1 {
				return new(bench.Report), usagef("--expiring is a share of at most 1")
			}
			if s.Rate > 0 {
				return runner.Run(ctx, s)
			}
			if quick {
				return new(bench.Report), usagef("--quick needs --rate")
			}
			return runner.Search(ctx, s)
		})
	cmd.Long = `Offer appends of new log text at a fixed rate, whatever the cluster's pace, with
tails and scans alongside. Latency counts from when a request was due. A rate is
settled if
  - every answer is right, and at most 0.1 % of requests fail or get 429;
  - append p99 is at most 50 ms, and a read's first byte p99 at most 250 ms;
  - the repack backlog does not grow (which takes a run of 90 s to tell), and 90 s
    after its last write a file has at most 32 pieces plus one a MiB.
Without --rate, it searches for the highest settled rate, which takes some minutes.

With --surge, the cluster is judged instead by how it bears twice the rate, or
--surge-factor times: 90 % of --rate must get through with a p99 of 200 ms, the rest
must get 429 with a p99 of 50 ms, and all must be normal again 5 s later.

The figure longest_pause_ms is the longest that a file took no writes, for a run in
which you kill or freeze a node. Files are rotated, and verified and deleted once
settled. Server CPU is that of all nodes, until the repacking that the load left
behind is done.`
	cmd.Example = `  quarry bench appends --rate 5000 --size 4KiB
  quarry bench appends --rate 100000 --batch 256
  quarry bench appends --rate 15000 --size long --pulse 1s --connections 1000
  quarry bench appends --rate 50000 --surge 1m
  quarry bench appends --rate 50000 --duration 15m --limits quarry-data --json`
	flags := cmd.Flags()
	flags.Var(positive(&s.Rate), "rate", "appends a second (default: search)")
	flags.DurationVar(&s.Duration, "duration", s.Duration, "of the load")
	flags.Var(positive(&s.Files), "files", "logs being written at once")
	flags.Float64Var(&s.Skew, "skew", s.Skew, "exponent of Zipf's law; 0 is uniform")
	flags.Var((*recordSize)(&s.Size), "size", "of an append, such as 4KiB; mixed is 200 B to 8 KiB with a mean of 1 KiB, and long is 4 KiB to 16 KiB")
	// --batch is off, as the usual load is single appends. Use it to measure clients that batch. In batches of
	// 256, 100,000 appends a second took 141 µs of server CPU each, against 190 for 80,000 single ones
	// (journal/earlier-figures.md).
	flags.Var(positive(&s.Batch), "batch", "appends in each batch request; latency counts from when it is full (default: single appends)")
	// --burst, --pulse and --surge only shape the load, so they have no gain to measure. They are off because the
	// usual load is steady and follows Zipf's law. Use --burst to repeat the runs on many machines
	// (journal/many-machines.md), --pulse for clients that send in waves (journal/large-records-and-the-disk.md),
	// and --surge to see how an overload is shed (journal/surges.md).
	flags.Var(positive(&s.Burst), "burst", "appends that each file gets in its turn, within 20 s (default: Zipf's law)")
	flags.DurationVar(&s.Pulse, "pulse", 0, "offer twice the rate for this long, then nothing for as long, and so on")
	flags.DurationVar(&s.Surge, "surge", 0, "offer twice the rate for this long, in the middle of the load")
	flags.Var(positive(&s.SurgeFactor), "surge-factor", "how many times the rate a surge offers (default: 2)")
	flags.Var(positive(&s.Connections), "connections", "the most appends in flight, each on a connection of its own")
	flags.Float64Var(&s.ReadShare, "reads", s.ReadShare, "reads for each append; a tenth of them are scans")
	// --overwrites and --expiring only shape the load, and are off because the usual one is plain appends. Use them for
	// the mix of a large archive (journal/large-run.md).
	flags.Var(positive(&s.OverwriteShare), "overwrites", "of a file's last record, for each append (default: none)")
	flags.Var(positive(&s.ExpiringShare), "expiring", "the share of the files that get an expiry, 6 hours to 30 days away (default: none)")
	flags.DurationVar(&s.Rotation, "rotate", s.Rotation, "how long each file is written")
	// --quick saves the wait for repacking; how much time that is was not measured. It is off because the run then
	// understates the CPU and gives no verdict. Use it to compare latencies. See journal/earlier-figures.md.
	flags.BoolVar(&quick, "quick", false, "do not wait for repacking: gives latency, but neither full CPU nor a verdict")
	return cmd
}

func (b *benchVerbs) writerCommand() *cobra.Command {
	s := &bench.Writer{InFlight: 1, Size: 1 << 10, Duration: 20 * time.Second}
	cmd := b.scenario("writer", "One writer that appends to one file in order, through the Go client", s)
	cmd.Example = `  quarry bench writer
  quarry bench writer --in-flight 64`
	cmd.Flags().Var(positive(&s.InFlight), "in-flight", "records that may be unanswered at once")
	// --separate gains nothing, which is why it is off: 13,905 to 15,664 records a second, against 19,414 to
	// 22,936 when joined (journal/one-ordered-writer.md). Use it to see what the joining is worth.
	cmd.Flags().BoolVar(&s.Separate, "separate", false, "make each record an append of its own, in batches, where the client would join them")
	cmd.Flags().Var((*recordSize)(&s.Size), "size", "of a record, or mixed")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the load")
	return cmd
}

func (b *benchVerbs) idleCommand() *cobra.Command {
	s := &bench.Idle{Wait: 20 * time.Second, Duration: 40 * time.Second}
	cmd := b.scenario("idle", "The cores and the memory of a cluster that has nothing to do", s)
	cmd.Flags().DurationVar(&s.Wait, "wait", s.Wait, "for the cluster to come to rest")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the measurement")
	return cmd
}

func (b *benchVerbs) hotFileCommand() *cobra.Command {
	s := &bench.HotFile{Bytes: 4e9, Piece: 4 << 10, Rate: 2000, Writers: 256, Duration: time.Minute, Timeout: bench.CatchUpTimeout}
	cmd := b.scenario("hotfile", "One long log of small pieces, repacked while it takes appends", s)
	cmd.Example = `  quarry bench hotfile --size 4GB --rate 50
  quarry bench hotfile --size 0 --rate 0 --writers 256`
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "to preload, with repacking paused")
	cmd.Flags().Var((*recordSize)(&s.Piece), "piece", "size of an append, or mixed")
	cmd.Flags().Float64Var(&s.Rate, "rate", s.Rate, "appends a second; 0 for as many as the writers can")
	cmd.Flags().Var(positive(&s.Writers), "writers", "that preload, and that append at --rate 0")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the load, at the least: it goes on until the log is repacked")
	cmd.Flags().DurationVar(&s.Timeout, "patience", s.Timeout, "how much longer the load may go on for that")
	return cmd
}

func (b *benchVerbs) repackCommand() *cobra.Command {
	s := &bench.Repack{Files: 5000, Pieces: 100, Piece: 4 << 10, Writers: 512}
	cmd := b.scenario("repack", "Repacks a minute, on a preloaded batch of files", s)
	cmd.Flags().Var(positive(&s.Files), "files", "in the batch")
	cmd.Flags().Var(positive(&s.Pieces), "pieces", "of each file")
	cmd.Flags().Var((*recordSize)(&s.Piece), "piece", "size of each piece, or mixed")
	cmd.Flags().Var(positive(&s.Writers), "writers", "that preload")
	return cmd
}

func (b *benchVerbs) readCommand() *cobra.Command {
	s := &bench.Read{Pieces: 1000, Piece: 4 << 10, Reads: 200}
	cmd := b.scenario("read", "Whole reads of an appended file, before and after its repack, against a put", s)
	cmd.Flags().Var(positive(&s.Pieces), "pieces", "of the file")
	cmd.Flags().Var((*recordSize)(&s.Piece), "piece", "size of each piece, or mixed")
	cmd.Flags().Var(positive(&s.Reads), "reads", "of each kind, of which the median counts")
	return cmd
}

func (b *benchVerbs) largeCommand() *cobra.Command {
	s := &bench.Large{Files: 4, Bytes: 512 << 20, Readers: 8}
	cmd := b.scenario("large", "Puts and gets of large files", s)
	cmd.Flags().Var(positive(&s.Files), "files", "to put at once")
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "of each file")
	cmd.Flags().Var(positive(&s.Readers), "readers", "that get the files at once")
	return cmd
}

func (b *benchVerbs) ballastCommand() *cobra.Command {
	s := &bench.Ballast{Set: 1, Files: 20, Bytes: 50e6, Workers: 8}
	cmd := b.scenario("ballast", "Fill the cluster with large files that stay, under default/bench/ballast/, or verify them later", s)
	cmd.Flags().Var(positive(&s.Set), "set", "a number of its own for each driver")
	cmd.Flags().Var(positive(&s.Files), "files", "in the set")
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "of each file")
	cmd.Flags().Var(positive(&s.Workers), "workers", "files under way at once")
	// --verify shows that no byte was lost. It is off because a set must be put first. Use it after a fault and its repair
	// (journal/large-run.md).
	cmd.Flags().BoolVar(&s.Verify, "verify", false, "read back what a run with the same flags has put")
	return cmd
}

func (b *benchVerbs) coldCommand() *cobra.Command {
	s := &bench.Cold{Bytes: 512 << 20, SmallFiles: 10_000, SmallBytes: 4 << 10, Reads: 9}
	cmd := b.scenario("cold", "The space and the read speed of cold files, on an idle cluster of six stores or more", s)
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "of the large file")
	cmd.Flags().Var(positive(&s.SmallFiles), "small-files", "to make cold")
	cmd.Flags().Var((*byteCount)(&s.SmallBytes), "small-size", "of each small file")
	cmd.Flags().Var(positive(&s.Reads), "reads", "of each kind, of which the median counts")
	// --store-down also measures cold reads without one store: 0.66 to 0.98 of the hot speed (journal/stripes.md).
	// It has no gain of its own, and is off because someone must stop that store. Use it on a trial cluster.
	cmd.Flags().DurationVar(&s.StoreDown, "store-down", 0, "then wait this long for you to stop a store, and read again")
	return cmd
}

func (b *benchVerbs) followCommand() *cobra.Command {
	s := &bench.Follow{Followers: 1000, Files: 100, Rate: 1000, Duration: 30 * time.Second}
	cmd := b.scenario("follow", "The delay from an append's answer to its followers", s)
	cmd.Flags().Var(positive(&s.Followers), "followers", "in all")
	cmd.Flags().Var(positive(&s.Files), "files", "that they are dealt to")
	cmd.Flags().Var(positive(&s.Rate), "rate", "appends a second, to all files together")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the load")
	return cmd
}

func (b *benchVerbs) mediaCommand() *cobra.Command {
	s := &bench.Media{Files: 32, Bytes: 64 << 20, Writers: 16, MinPiece: 64 << 10, MaxPiece: 4 << 20, Duration: 5 * time.Minute, Settle: bench.SettleTime}
	cmd := b.command("media", "Recordings: large incompressible pieces, with overwritten headers",
		func(ctx context.Context, runner bench.Bench) (*bench.Report, error) {
			if s.MinPiece < 1 || s.MinPiece > s.MaxPiece || s.MaxPiece > client.MaxAppendBytes {
				return new(bench.Report), usagef("want 0 < --min-piece <= --max-piece <= 64MiB")
			}
			return runner.Run(ctx, s)
		})
	cmd.Long = `Record files as cameras do: each has one writer, who overwrites its header after
each piece. Without --rate, the writers go as fast as they can, and every file is read
before and after its repack.

With --rate, each writer keeps to its share of that rate, and starts a new file when
one is full. Ranges are read alongside, and finished files are verified and deleted
once they are repacked. The rate is settled on the conditions of "bench appends".`
	cmd.Example = `  quarry bench media
  quarry bench media --rate 150MB --writers 500 --size 16MiB --min-piece 32KiB --max-piece 512KiB`
	cmd.Flags().Var((*byteCount)(&s.Rate), "rate", "bytes a second, of all writers together (default: as fast as they can)")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the load, with --rate")
	cmd.Flags().Var((*byteCount)(&s.MinPiece), "min-piece", "the smallest piece")
	cmd.Flags().Var((*byteCount)(&s.MaxPiece), "max-piece", "the largest piece")
	cmd.Flags().Var(positive(&s.Files), "files", "to record, without --rate")
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "of each file")
	cmd.Flags().Var(positive(&s.Writers), "writers", "that record at once")
	return cmd
}

func (b *benchVerbs) churnCommand() *cobra.Command {
	s := &bench.Churn{Rate: 1000, Duration: time.Minute, Appends: 4}
	cmd := b.scenario("churn", "Many short-lived files, half of them deleted and half left to expire", s)
	cmd.Flags().Var(positive(&s.Rate), "rate", "files a second")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the load")
	cmd.Flags().Var(positive(&s.Appends), "appends", "to each file")
	return cmd
}

func (b *benchVerbs) expiryCommand() *cobra.Command {
	s := &bench.Expiry{Files: 2_000_000, Bytes: 512, Lead: 4 * time.Minute, Window: time.Minute, Rate: 5000}
	cmd := b.scenario("expiry", "Appends while a great many files expire, and the return of their space", s)
	cmd.Flags().Var(positive(&s.Files), "files", "that expire")
	cmd.Flags().Var((*byteCount)(&s.Bytes), "size", "of each file")
	cmd.Flags().DurationVar(&s.Lead, "lead", s.Lead, "from the start to the first expiry; the files must be written and repacked a minute before it")
	cmd.Flags().DurationVar(&s.Window, "window", s.Window, "within which they all expire")
	cmd.Flags().Var(positive(&s.Rate), "rate", "appends a second to other files, meanwhile")
	return cmd
}

func (b *benchVerbs) agingCommand() *cobra.Command {
	s := &bench.Aging{Rate: 500, Duration: 15 * time.Minute, Files: 1000, Skew: 1.1}
	cmd := b.scenario("aging", "Logs that grow through many repacks: rewriting, pieces and read time", s)
	cmd.Flags().Var(positive(&s.Rate), "rate", "appends a second, to all files together")
	cmd.Flags().DurationVar(&s.Duration, "duration", s.Duration, "of the load")
	cmd.Flags().Var(positive(&s.Files), "files", "logs being written at once")
	cmd.Flags().Float64Var(&s.Skew, "skew", s.Skew, "exponent of Zipf's law; 0 is uniform")
	return cmd
}

func (b *benchVerbs) entriesCommand() *cobra.Command {
	s := &bench.Entries{Files: 1_000_000, Rate: 1000, Duration: 30 * time.Second}
	cmd := b.scenario("entries", "Appends and reads among very many small files", s)
	flags := cmd.Flags()
	flags.Var(positive(&s.Files), "files", "to make first")
	flags.Var(positive(&s.Rate), "rate", "appends a second, and as many reads")
	flags.DurationVar(&s.Duration, "duration", s.Duration, "of the load")
	return cmd
}
