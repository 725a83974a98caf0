package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/test/faults/history"
	"fernhill.example/quarry/test/faults/workload"
)

func runCommand() *cobra.Command {
	var options workload.Options
	var duration time.Duration
	var wide bool
	command := &cobra.Command{
		Use:   "run CLUSTER_JSON HISTORY",
		Short: "Put a cluster under load, wait for it to settle, and read everything back",
		Long: `Put a cluster under load, wait for it to settle, and read everything back.

The load ends after --duration, or at SIGUSR1. Heal the last fault just before that.`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			cluster, err := readCluster(paths[0])
			if err != nil {
				return err
			}
			recorder, err := history.Create(paths[1])
			if err != nil {
				return err
			}
			load := workload.New(cluster, options, recorder)
			play := load.Run
			if wide {
				play = load.RunWide
			}
			run(command.Context(), play, load.Settle, duration)
			return recorder.Close()
		},
	}
	command.Flags().DurationVar(&duration, "duration", 30*time.Minute, "how long the load lasts")
	command.Flags().Uint64Var(&options.Seed, "seed", 1, "chooses the requests")
	command.Flags().IntVar(&options.Scale, "scale", 1, "multiplies the number of clients")
	command.Flags().DurationVar(&options.Think, "think", 20*time.Millisecond, "a client's mean pause between two requests")
	// --wide covers more of the contract, and found two faults (journal/bugs-found-by-review.md); its runs are in
	// journal/fault-runs.md. It is off because its check also expects that a store was lost and one removed. Turn
	// it on, for "run" and "check" alike, in a trial that does both.
	command.Flags().BoolVar(&wide, "wide", false, "also use the S3 door, batches, the cold tier, buckets' rules and keys")
	return command
}

func run(ctx context.Context, play, settle func(context.Context), duration time.Duration) {
	loaded, stop := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stop()
	loaded, cancel := context.WithTimeout(loaded, duration)
	defer cancel()
	slog.Info("the load begins")
	play(loaded)
	slog.Info("the load is over; waiting for the cluster to settle")
	settle(ctx)
	slog.Info("everything was read back")
}

func readCluster(path string) (workload.Cluster, error) {
	var description struct {
		workload.Cluster
		Authority string `json:"ca"`
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return workload.Cluster{}, err
	}
	if err := json.Unmarshal(text, &description); err != nil {
		return workload.Cluster{}, fmt.Errorf("%s: %w", path, err)
	}
	if len(description.Gateways) == 0 {
		return workload.Cluster{}, fmt.Errorf("%s names no gateway", path)
	}
	if roots := x509.NewCertPool(); roots.AppendCertsFromPEM([]byte(description.Authority)) {
		description.TLS = &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS13}
	}
	return description.Cluster, nil
}
