package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

func (a *app) bucketRuleCommand() *cobra.Command {
	var ttl, anchor, coldAfter string
	cmd := &cobra.Command{
		Use:   "rule BUCKET[/PREFIX]",
		Short: "Set the default lifetime of new files, and when files go cold",
		Long: `Set the rule for a bucket's files, or for those whose keys begin with PREFIX.
It replaces both times of the rule for the same prefix, and keeps its name and
its limit for uploads. "none" for both times removes the rule.
--ttl counts for files that are made from now on, --cold-after for all.`,
		Example:           "  quarry bucket rule logs/debug/ --ttl 30d --cold-after 12h\n  quarry bucket rule logs/debug/ --ttl none",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			bucket, prefix, _ := strings.Cut(args[0], "/")
			rule := client.Rule{Prefix: prefix, TTLAnchor: anchor}
			if rule.TTLSeconds, err = ruleSeconds("--ttl", ttl); err != nil {
				return err
			}
			if rule.ColdAfterSeconds, err = ruleSeconds("--cold-after", coldAfter); err != nil {
				return err
			}
			return a.withClient(func(c *client.Client) error {
				if err := c.UpdateBucketRules(cmd.Context(), bucket, func(rules []client.Rule) []client.Rule { return withRule(rules, rule) }); err != nil {
					return fmt.Errorf("%s: %w", bucket, err)
				}
				return nil
			})
		},
	}
	// Both --ttl and --cold-after are off by default: client.Rule says what each gains, and when to set it
	// (journal/bucket-rules.md).
	cmd.Flags().StringVar(&ttl, "ttl", "none", "`lifetime` of new files that ask for none, such as 90s, 12h or 30d")
	cmd.Flags().StringVar(&anchor, "anchor", "", "`time` that --ttl counts from: \"created\" (the default) or \"modified\"")
	cmd.Flags().StringVar(&coldAfter, "cold-after", "none", "`time` without a write after which a file goes cold")
	cmd.MarkFlagsOneRequired("ttl", "cold-after")
	return cmd
}

// withRule replaces the rules for a prefix, or removes them if the new one says nothing.
// It keeps the settings for which the command has no flag.
func withRule(rules []client.Rule, rule client.Rule) []client.Rule {
	replaced := func(r client.Rule) bool { return r.Prefix == rule.Prefix }
	if rule == (client.Rule{Prefix: rule.Prefix}) {
		return slices.DeleteFunc(rules, replaced)
	}
	for _, old := range rules {
		if !replaced(old) {
			continue
		}
		rule.Name = cmp.Or(rule.Name, old.Name)
		if old.AbortAfterSeconds != 0 { // Of several, the shortest is in force.
			rule.AbortAfterSeconds = min(old.AbortAfterSeconds, cmp.Or(rule.AbortAfterSeconds, math.MaxInt64))
		}
	}
	return append(slices.DeleteFunc(rules, replaced), rule)
}

// ruleSeconds rounds up, and returns zero for "none".
func ruleSeconds(flag, text string) (int64, error) {
	if text == "none" {
		return 0, nil
	}
	span, err := input.Lifetime(text)
	if err != nil {
		return 0, usagef("%s %w", flag, err)
	}
	return int64(math.Ceil(span.Seconds())), nil
}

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
	const day = 24 * 60 * 60
	span := func(seconds int64) string {
		switch {
		case seconds == 0:
			return "-"
		case seconds%day == 0:
			return fmt.Sprintf("%dd", seconds/day)
		}
		return formatSeconds(float64(seconds))
	}
	fmt.Fprintln(w, "PREFIX\tTTL\tANCHOR\tCOLD AFTER\tABORT UPLOADS AFTER")
	for _, r := range rules {
		fmt.Fprintf(w, "%s/%s\t%s\t%s\t%s\t%s\n", bucket, r.Prefix, span(r.TTLSeconds), cmp.Or(r.TTLAnchor, "-"), span(r.ColdAfterSeconds), span(r.AbortAfterSeconds))
	}
}
