package cli

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/bench"
)

func defaultLimits(dir string) bench.Limits {
	return bench.Limits{Dir: dir, Bytes: 2 << 30}
}

func measureLimits(ctx context.Context, limits bench.Limits) (*bench.Report, error) {
	program, err := os.Executable()
	if err != nil {
		return new(bench.Report), err
	}
	limits.NullServer = []string{program, "bench", nullServerCommand().Name()}
	return limits.Measure(ctx)
}

func (b *benchVerbs) limitsCommand() *cobra.Command {
	limits := defaultLimits(".")
	limits.Rate = 50_000
	cmd := &cobra.Command{
		Use:   "limits",
		Short: "This machine's limits: a null HTTP handler's CPU, the disk's rate and fsync time",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := beginBench(cmd)
			defer stop()
			report, err := measureLimits(ctx, limits)
			return b.show(cmd, report, err)
		},
	}
	cmd.Flags().Var(positive(&limits.Rate), "rate", "requests a second at which to try the driver out")
	cmd.Flags().StringVar(&limits.Dir, "dir", limits.Dir, "a `folder` on the disk to measure")
	cmd.Flags().Var((*byteCount)(&limits.Bytes), "size", "how much to write to it; a disk with a large write cache may need 32GB")
	return cmd
}

func nullServerCommand() *cobra.Command {
	return &cobra.Command{Use: "null-server", Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		return bench.ServeNull(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
	}}
}
