package cli

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/bench"
)

// benchVerbs holds what all of bench's scenarios share.
type benchVerbs struct {
	*app
	limitsDir string
	probeDir  string
	keep      bool
	targets   targetList
}

// measurement is the work of one scenario.
type measurement func(context.Context, bench.Bench) (*bench.Report, error)

func (a *app) benchCommand() *cobra.Command {
	b := &benchVerbs{app: a}
	cmd := b.appendsCommand()
	cmd.Use, cmd.Short = "bench [SCENARIO]", "Measure a cluster, verifying every byte"
	cmd.Long = `Measure a running cluster, which should be doing nothing else. Each scenario
verifies all that it reads and deletes what it wrote, under default/bench/. It
exits with 1 if an answer was wrong, but not for being slow.

Without a scenario, this is "bench appends".

` + cmd.Long
	// --limits makes figures of different machines comparable; there is no gain to measure. It is off because it
	// first loads the CPU and the disk. Use it for figures that you publish. See journal/benchmark-driver.md.
	cmd.PersistentFlags().StringVar(&b.limitsDir, "limits", "",
		"first measure this machine and the disk under this `folder`, and give the figures against that")
	// --keep leaves the files to be looked at, or as a load for a later run; there is no gain to measure. It is
	// off because they take the cluster's space. No journal entry treats it; journal/compression.md and
	// docs/scaling.md use it.
	cmd.PersistentFlags().BoolVar(&b.keep, "keep", false, "do not delete the files afterwards")
	// --probe tells a slow disk from a slow cluster; there is no gain to measure. It is off for a cluster on other
	// machines, whose disks the driver cannot reach. Set it if a folder here lies on the cluster's disk. No
	// journal entry treats the flag; docs/performance.md has the probe's figures.
	cmd.PersistentFlags().StringVar(&b.probeDir, "probe", "",
		"time fsyncs in this `folder` during the run (default: the cluster's, if it is on this machine)")
	// --target has the verdict check an aim of your own; there is no gain to measure. There is none by default, as
	// aims depend on the machine. No journal entry treats it: see docs/performance.md.
	cmd.PersistentFlags().Var(&b.targets, "target", "add a bound on a figure to the verdict, such as 'append_p50_ms<=2.5' or 'appends_per_second>=30000'")
	cmd.AddCommand(b.writerCommand(), b.ingestCommand(), b.searchCommand(), b.indexCommand(), b.periodCommand(), b.idleCommand(), b.ballastCommand())
	cmd.AddCommand(b.appendsCommand(), b.hotFileCommand(), b.repackCommand(), b.readCommand(), b.largeCommand(), b.coldCommand(),
		b.followCommand(), b.mediaCommand(), b.churnCommand(), b.expiryCommand(), b.agingCommand(), b.entriesCommand(),
		b.attacksCommand(), b.mergeCommand(), b.limitsCommand(), nullServerCommand())
	return cmd
}

// scenario returns the command that runs settings, as its flags will have left them.
func (b *benchVerbs) scenario(use, short string, settings bench.Scenario) *cobra.Command {
	return b.command(use, short, func(ctx context.Context, runner bench.Bench) (*bench.Report, error) {
		return runner.Run(ctx, settings)
	})
}

func (b *benchVerbs) command(use, short string, measure measurement) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		cluster, err := b.cluster()
		if err != nil {
			return err
		}
		ctx, stop := beginBench(cmd)
		defer stop()
		runner := bench.Bench{Cluster: cluster, Keep: b.keep, ProbeDir: b.probeDir, Progress: func(format string, arguments ...any) {
			fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", arguments...)
		}}
		var limits *bench.Report
		if b.limitsDir != "" {
			runner.Progress("measuring the machine's limits")
			if limits, err = measureLimits(ctx, defaultLimits(b.limitsDir)); err != nil {
				return err
			}
		}
		report, err := measure(ctx, runner)
		if limits != nil {
			report.SetAgainst(limits)
		}
		return b.show(cmd, report, err)
	}}
}

// beginBench readies this process to be a driver.
func beginBench(cmd *cobra.Command) (context.Context, context.CancelFunc) {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), bench.DriverThreads))
	debug.SetGCPercent(bench.DriverGCPercent)
	task.ReserveDescriptors()
	task.PreferHugePages(bench.DriverHeapBytes)
	ctx, stop := untilSignal(cmd.Context())
	context.AfterFunc(ctx, stop) // a second signal skips the cleaning up
	return ctx, stop
}

// show prints what was measured, even by a run that then failed.
func (b *benchVerbs) show(cmd *cobra.Command, report *bench.Report, err error) error {
	if err == nil && report.WrongAnswers > 0 {
		err = fmt.Errorf("the cluster gave %d wrong answers", report.WrongAnswers)
	}
	if len(report.Figures) == 0 {
		return err
	}
	report.Judge(b.targets)
	return errors.Join(err, b.print(cmd, report, report.Describe))
}
