package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

func (a *app) bucketRulesCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "rules BUCKET",
		Short:             "Show a bucket's rules",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			rules, err := c.BucketRules(cmd.Context(), args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return a.print(cmd, rules, func(w io.Writer) { describeRules(w, args[0], rules) })
		}),
	}
}

func describeRules(w io.Writer, bucket string, rules []client.Rule) {
	fmt.Fprintln(w, "PREFIX\tTTL\tANCHOR\tCOLD AFTER\tABORT UPLOADS AFTER")
	for _, r := range rules {
		ttl, coldAfter, abortAfter := formatRuleTime(r.TTLSeconds), formatRuleTime(r.ColdAfterSeconds), formatRuleTime(r.AbortAfterSeconds)
		if r.NeverExpires {
			ttl = "none"
		}
		if r.NeverCold {
			coldAfter = "none"
		}
		abortAfter += map[client.Switch]string{client.On: " (indexed)", client.Off: " (not indexed)"}[r.Index]
		if r.RetainSeconds != 0 {
			abortAfter += " (retained for " + formatRuleTime(r.RetainSeconds) + ")"
		}
		if r.Disabled {
			abortAfter += " (the rule is disabled)"
		}
		fmt.Fprintf(w, "%s/%s\t%s\t%s\t%s\t%s\n", bucket, spellPrefix(r.Prefix), ttl, cmp.Or(r.TTLAnchor, "-"), coldAfter, abortAfter)
	}
}

func formatRuleTime(seconds int64) string {
	const day = 24 * 60 * 60
	switch {
	case seconds == 0:
		return "-"
	case seconds%day == 0:
		return fmt.Sprintf("%dd", seconds/day)
	}
	return formatSeconds(float64(seconds))
}
