package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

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
