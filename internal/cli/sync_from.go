package cli

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/copying"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
)

func (a *app) syncFrom(cmd *cobra.Command, c *client.Client, path string, options migrate.Options) error {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = fileIn(path)
	}
	other, err := client.LoadCluster(path)
	if err != nil {
		return err
	}
	if options.Target, err = a.cluster(); err != nil {
		return err
	}
	source, err := migrate.Open(cmd.Context(), other, a.clientOptions())
	if err != nil {
		return err
	}
	defer source.Close()
	report := &copyReport{app: a, cmd: cmd, Names: map[restore.Result]int64{}, bar: transferProgress(cmd, "copying", 0)}
	err = migrate.Run(cmd.Context(), source, c, options, report)
	report.bar.finish()
	if copying.IsAny(err, copying.ErrOldCluster, migrate.ErrWriters) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w; run this again, and it goes on", err)
	}
	if err := a.print(cmd, report, report.describe); err != nil {
		return err
	}
	if left := report.Names[restore.Taken] + report.Names[migrate.Newer] + report.Names[restore.Failed]; left > 0 {
		return fmt.Errorf("the copy is not complete: %s named above", formatCount(left, "difference"))
	} else if source.MayHideFiles(options) {
		return fmt.Errorf("the copy may lack files, as %w", migrate.ErrWriters)
	}
	return nil
}

// copyReport names each exception as it comes, and sums up the rest.
type copyReport struct {
	Names       map[restore.Result]int64 `json:"names"`
	CopiedBytes int64                    `json:"copied_bytes"`

	app       *app
	cmd       *cobra.Command
	bar       progress
	seenBytes int64
	omissions []*omitted
}

// omitted counts the subjects of one omission, and keeps the first few.
type omitted struct {
	what     migrate.Omission
	count    int
	subjects []string
}

var copyExceptions = map[restore.Result]string{
	restore.Taken: "differs here, and was left as it is; --overwrite replaces it",
	migrate.Newer: "was written later here, or has settings that a client may have changed here, and was left as it is; delete it to get the source's",
	migrate.Extra: "is only here; --delete removes it",
}

func (r *copyReport) Outcome(outcome restore.Outcome) {
	r.Names[outcome.Result]++
	r.seenBytes += outcome.Size
	r.bar.set(r.seenBytes)
	why := copyExceptions[outcome.Result]
	if outcome.Result == restore.Restored {
		r.CopiedBytes += outcome.Size
	} else if outcome.Err != nil {
		why = outcome.Err.Error()
	}
	if why != "" {
		line := map[string]any{"name": outcome.Name, "result": outcome.Result, "message": why}
		_ = r.app.print(r.cmd, line, func(w io.Writer) { fmt.Fprintf(w, "%s: %s\n", printableName(outcome.Name), why) }) // The summary's would fail too.
	}
}

func (r *copyReport) Omission(what migrate.Omission, subject string) {
	const shownSubjects = 10
	_ = r.app.print(r.cmd, map[string]any{"not_carried_over": what, "of": subject}, nil) // As above.
	i := slices.IndexFunc(r.omissions, func(o *omitted) bool { return o.what == what })
	if i < 0 {
		i, r.omissions = len(r.omissions), append(r.omissions, &omitted{what: what})
	}
	if o := r.omissions[i]; subject != "" {
		if o.count++; o.count <= shownSubjects {
			o.subjects = append(o.subjects, printableName(subject))
		}
	}
}

func (r *copyReport) describe(w io.Writer) {
	fmt.Fprintf(w, "Copied and verified %s (%s). %d were here already, %d have expired, and %d were deleted.\nNot carried over:\n",
		formatCount(r.Names[restore.Restored], "name"), formatBytes(r.CopiedBytes), r.Names[restore.Present], r.Names[restore.Expired], r.Names[migrate.Deleted])
	for _, o := range r.omissions {
		fmt.Fprintf(w, "- %s\n", o.what)
		for _, subject := range o.subjects {
			fmt.Fprintf(w, "    %s\n", subject)
		}
		if more := o.count - len(o.subjects); more > 0 {
			fmt.Fprintf(w, "    and %d more, which --json lists\n", more)
		}
	}
}
