package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/mirror"
)

// treeFlags are those of the verbs that work on all files below a folder or a prefix.
type treeFlags struct{ recursive, dryRun bool }

func (f *treeFlags) register(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "say what would be done, and change nothing")
}

// registerRecursive is for a verb that otherwise works on single files.
func (f *treeFlags) registerRecursive(cmd *cobra.Command, usage string) {
	f.register(cmd)
	cmd.Flags().BoolVarP(&f.recursive, "recursive", "r", false, usage)
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if f.dryRun && !f.recursive {
			return usagef("--dry-run goes with -r")
		}
		return nil
	}
}

// placeJob gives a job its two sides, and their ledger. That is one for each token, as files of other clusters have the same ids.
func (a *app) placeJob(job *mirror.Job, c *client.Client, folder, remote string) error {
	bucket, prefix, err := cutPrefix(remote)
	if err != nil {
		return err
	} else if folder == "" || folder == standardStream {
		return usagef("%q is no folder", folder)
	}
	job.Client, job.Folder, job.Bucket, job.Prefix = c, folder, bucket, mirror.AsFolder(prefix)
	cluster, clusterErr := a.cluster()
	absolute, folderErr := filepath.Abs(folder)
	if cache, err := os.UserCacheDir(); errors.Join(err, clusterErr, folderErr) == nil {
		name := sha256.Sum256([]byte(strings.Join([]string{cluster.Token, absolute, job.Bucket, job.Prefix}, "\x00")))
		job.Ledger = filepath.Join(cache, "quarry", "sync-1", hex.EncodeToString(name[:16]))
	}
	return nil
}

// copyTree is a recursive put or get, whose name may lack its bucket.
func (a *app) copyTree(cmd *cobra.Command, flags treeFlags, job mirror.Job, folder, name string, plan func(context.Context, mirror.Job) (*mirror.Plan, error)) error {
	return a.withTree(cmd, flags, func(ctx context.Context, c *client.Client) (*mirror.Plan, error) {
		full, err := qualify(ctx, c, name)
		if err == nil {
			err = a.placeJob(&job, c, folder, full)
		}
		if err != nil {
			return nil, err
		}
		return plan(ctx, job)
	})
}

// withTree makes a plan, and previews it or carries it out.
func (a *app) withTree(cmd *cobra.Command, flags treeFlags, makePlan func(context.Context, *client.Client) (*mirror.Plan, error)) error {
	ctx, cancel := signal.NotifyContext(cmd.Context(), endingSignals()...)
	defer cancel()
	return a.withClient(func(c *client.Client) error {
		waiting := waitProgress(cmd, "listing")
		plan, err := makePlan(ctx, c)
		if waiting.finish(); errors.Is(err, mirror.ErrEmptySource) {
			return fmt.Errorf("%w; if you mean that, remove the target with rm -r", err)
		} else if err != nil {
			return err
		}
		report, run := a.newTreeReport(cmd, plan, flags), plan.Run
		if flags.dryRun {
			run = plan.Preview
		}
		return report.finish(run(ctx, report))
	})
}
