package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/mirror"
)

// errLeftOut ends a verb that has gone on past some files.
var errLeftOut = errors.New("not all was carried over")

// treeReport names each problem, and sums up the rest. With --json or --dry-run it names each change too.
type treeReport struct {
	Files  map[mirror.Result]int64 `json:"files"`
	Bytes  int64                   `json:"bytes"`
	DryRun bool                    `json:"dry_run,omitempty"`

	app     *app
	cmd     *cobra.Command
	out     *bufio.Writer
	flushed time.Time
	// problems wait for the end, as a bar would overwrite them.
	problems []string
	// At most one of these is shown.
	bytesBar, filesBar progress
}

type treeLine struct {
	Path    string        `json:"path"`
	Result  mirror.Result `json:"result"`
	Bytes   int64         `json:"bytes,omitempty"`
	Message string        `json:"message,omitempty"`
}

func (a *app) newTreeReport(cmd *cobra.Command, plan *mirror.Plan, flags treeFlags) *treeReport {
	r := &treeReport{Files: map[mirror.Result]int64{mirror.Unchanged: plan.Unchanged}, DryRun: flags.dryRun, app: a, cmd: cmd}
	switch r.out = bufio.NewWriter(cmd.OutOrStdout()); {
	case flags.dryRun || a.json && isTerminal(cmd.OutOrStdout()) || plan.Steps() == 0: // The lines show the progress.
	case plan.Bytes > 0:
		r.bytesBar = transferProgress(cmd, formatCount(plan.Steps(), "file"), plan.Bytes)
	default:
		r.filesBar = countProgress(cmd, "files", plan.Steps())
	}
	return r
}

func (r *treeReport) Moved(bytes int64) { r.bytesBar.add(bytes) }

// Outcome leaves an error of writing to finish, for which the buffer keeps it.
func (r *treeReport) Outcome(o mirror.Outcome) {
	r.Files[o.Result]++
	r.Bytes += o.Bytes
	r.filesBar.add(1)
	line := treeLine{Path: o.Path, Result: o.Result, Bytes: o.Bytes}
	if o.Err != nil {
		line.Message = o.Err.Error()
		r.problems = append(r.problems, fmt.Sprintf("%s: %s: %s", inWords(o.Result), printableName(o.Path), escapeControls(line.Message)))
	}
	switch {
	case o.Result == mirror.Unchanged:
	case r.app.json:
		if _ = json.NewEncoder(r.out).Encode(line); time.Since(r.flushed) > progressDelay {
			_, r.flushed = r.out.Flush(), time.Now()
		}
	case r.DryRun && o.Err == nil:
		fmt.Fprintf(r.out, "would be %-8s  %s\n", o.Result, printableName(o.Path))
	}
}

func inWords(result mirror.Result) string { return strings.ReplaceAll(string(result), "_", " ") }

// finish prints the summary, also of a run that has ended early.
func (r *treeReport) finish(ended error) error {
	r.bytesBar.finish()
	r.filesBar.finish()
	printErr := r.out.Flush()
	for _, problem := range r.problems {
		fmt.Fprintln(r.cmd.ErrOrStderr(), "quarry:", problem)
	}
	printErr = cmp.Or(printErr, r.app.print(r.cmd, r, r.describe))
	switch problems := int64(len(r.problems)); {
	case errors.Is(ended, mirror.ErrNotDeleted):
		return fmt.Errorf("%w: %s named above; %w", errLeftOut, formatCount(problems, "path"), ended)
	case ended != nil:
		return fmt.Errorf("%w; run this again, and it goes on", ended)
	case problems > 0:
		return fmt.Errorf("%w: %s named above", errLeftOut, formatCount(problems, "path"))
	}
	return printErr
}

func (r *treeReport) describe(w io.Writer) {
	var counts []string
	for _, result := range []mirror.Result{
		mirror.Created, mirror.Replaced, mirror.Extended, mirror.Retimed, mirror.Deleted, mirror.Unchanged, mirror.Gone, mirror.LeftOut, mirror.Failed,
	} {
		if count := r.Files[result]; count > 0 {
			counts = append(counts, fmt.Sprintf("%d %s", count, inWords(result)))
		}
	}
	summary := cmp.Or(strings.Join(counts, ", "), "no files")
	if r.Bytes > 0 {
		summary += " (" + formatBytes(r.Bytes) + ")"
	}
	if r.DryRun {
		summary = "dry run: " + summary
	}
	fmt.Fprintln(w, summary)
}
