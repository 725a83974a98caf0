package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// namedInfo is how --json describes a file.
type namedInfo struct {
	Name string `json:"name"`
	client.Info
}

// print shows a result: value with --json, and otherwise what describe writes,
// with its tab-separated columns aligned. If describe is nil, success is silent.
func (a *app) print(cmd *cobra.Command, value any, describe func(io.Writer)) error {
	if a.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(value)
	}
	if describe == nil {
		return nil
	}
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	describe(table)
	return table.Flush()
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(max(count, 0))) }

func formatCount(count int64, noun string) string { return english.Plural(int(count), noun, "") }

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second).String()
}

func formatTime(moment time.Time) string {
	if moment.IsZero() {
		return "never"
	}
	return moment.UTC().Format(time.RFC3339)
}
