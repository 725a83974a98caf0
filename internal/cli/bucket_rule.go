package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

const ruleHelp = `Change the rule for all of a bucket, for BUCKET/FOLDER/, or with 'BUCKET/PREFIX*' for
all keys that begin so. A name that ends in neither / nor * is refused.

Only the settings that are given change. A time may also be "none", for never,
or "inherit", which leaves it to a wider rule.

A lifetime counts from a file's last write, so a log keeps each line that long.
A longer lifetime, or the removal of one, also keeps the files that exist. A new
or shorter one counts only for new files, unless --existing is given. No rule
changes an expiry that was set for the file itself: "quarry expire" does.

A retention lets files only grow, until that long after their last write. It
covers those that exist, outranks any lifetime, and binds admins too. A shorter
one, or its removal, counts only for new files.`

func (a *app) bucketRuleCommand() *cobra.Command {
	edit := ruleEdit{coldAfter: ruleTime{mayBeAtOnce: true}}
	cmd := &cobra.Command{
		Use:   "rule BUCKET[/FOLDER/]",
		Short: "Set how long files live, whether they can change, when they go cold, and whether they are indexed",
		Long:  ruleHelp,
		Example: `  quarry bucket rule logs --ttl 30d --cold-after 12h
  quarry bucket rule logs/audit/ --ttl none
  quarry bucket rule logs/debug/ --ttl 1d --existing
  quarry bucket rule logs/nginx/ --index
  quarry bucket rule logs/payments/ --retain 2555d
  quarry bucket rule logs/debug/ --remove
  quarry bucket rule 'logs/app.log.*' --ttl 7d`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeEach(a.completeName),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := edit.aimAt(args[0]); err != nil {
				return err
			}
			if cmd.Flags().Changed("anchor") && edit.anchor != "created" && edit.anchor != "modified" {
				return usagef(`--anchor is "created" or "modified"`)
			}
			if _, known := indexSettings[edit.index]; !known && cmd.Flags().Changed("index") {
				return usagef("give --index, --index=false or --index=inherit")
			}
			if err := edit.checkRetention(); err != nil {
				return err
			}
			if err := edit.confirmRetention(cmd); err != nil {
				return err
			}
			return a.withClient(func(c *client.Client) error {
				if err := edit.carryOut(cmd, c); err != nil {
					return fmt.Errorf("%s: %w", args[0], err)
				}
				return nil
			})
		},
	}
	// Both --ttl and --cold-after are off by default: client.Rule says what each gains, and when to set it
	// (journal/bucket-rules.md).
	cmd.Flags().Var(&edit.ttl, "ttl", "`lifetime` of files that ask for none, such as 90s, 12h or 30d")
	cmd.Flags().StringVar(&edit.anchor, "anchor", "", "`time` that the lifetime counts from: \"modified\" (the default for a new one), or \"created\", which also ends a log that is still written")
	cmd.Flags().Var(&edit.coldAfter, "cold-after", "`time` without a write after which a file goes cold, or 0 for at once")
	// --existing frees the space of old files. It is off because a mistyped rule would delete an archive at once. Give it
	// once "quarry bucket rules" shows what you meant (journal/files-follow-rules.md).
	cmd.Flags().BoolVar(&edit.existing, "existing", false, "apply the lifetime to the files that exist too, which deletes the older ones at once")
	cmd.Flags().BoolVar(&edit.remove, "remove", false, "remove the rule, with all its settings")
	// --index is off by default for files that are not ingested: client.Rule says what it gains and costs (journal/line-index.md).
	cmd.Flags().StringVar(&edit.index, "index", "", "index the files' lines for grep, those that exist too; or with =false not even ingested ones, or =inherit")
	cmd.Flags().Lookup("index").NoOptDefVal = "true"
	// --retain is off by default, as it cannot be taken back: client.Rule says when to set it (journal/retention.md).
	cmd.Flags().Var(&edit.retain, "retain", "`time` with its unit, such as 2555d, for which a file can only grow after its last write, or \"none\" to cover no further files")
	cmd.Flags().BoolVar(&edit.yes, "yes", false, "set a retention without asking")
	settings := []string{"ttl", "anchor", "cold-after", "existing", "index", "retain"}
	for _, setting := range settings {
		cmd.MarkFlagsMutuallyExclusive("remove", setting)
	}
	cmd.MarkFlagsOneRequired(append(settings, "remove")...)
	return cmd
}

// ruleTime is a flag for one of a rule's times.
type ruleTime struct {
	// text is empty unless the flag was given.
	text    string
	seconds int64
	never   bool
	// mayBeAtOnce lets zero stand for a second, which is the shortest time of a rule.
	mayBeAtOnce bool
}

func (t *ruleTime) String() string { return t.text }

func (*ruleTime) Type() string { return "time" }

// Set rounds up.
func (t *ruleTime) Set(text string) error {
	if *t = (ruleTime{text: text, never: text == "none" || text == "never", mayBeAtOnce: t.mayBeAtOnce}); t.never || text == "inherit" {
		return nil
	}
	if span, err := input.Duration(text); t.mayBeAtOnce && err == nil && span == 0 {
		t.seconds = 1
		return nil
	}
	span, err := input.Lifetime(text)
	t.seconds = int64(math.Ceil(span.Seconds()))
	return err
}

var indexSettings = map[string]client.Switch{"true": client.On, "false": client.Off, "inherit": 0}

// ruleEdit is what the command line asks of the rule for one prefix.
type ruleEdit struct {
	bucket, prefix, anchor, index string
	ttl, coldAfter, retain        ruleTime
	existing, remove, yes         bool
}

func (e *ruleEdit) aimAt(argument string) error {
	bucket, keys, err := cutReach(argument)
	if err != nil {
		return err
	}
	e.bucket = bucket
	e.prefix, err = keys.prefix(bucket + "/")
	return err
}

func (e *ruleEdit) carryOut(cmd *cobra.Command, c *client.Client) error {
	var (
		before, edited []client.Rule
		refusal        error
	)
	err := c.UpdateBucketRules(cmd.Context(), e.bucket, func(rules []client.Rule) []client.Rule {
		before = rules
		if edited, refusal = e.apply(slices.Clone(rules)); refusal != nil {
			return rules // Putting them back finishes an earlier attempt that did not reach every shard.
		}
		return edited
	})
	if err = cmp.Or(err, refusal); err != nil {
		return err
	}
	if e.remove || e.ttl.text != "" {
		e.warnOfOtherRules(cmd.ErrOrStderr(), edited)
	}
	e.warnOfRetention(cmd, before, edited)
	return nil
}

// apply edits a bucket's rules. A lifecycle of S3 may have given the prefix several, and disabled ones, which stay as they are.
func (e *ruleEdit) apply(rules []client.Rule) ([]client.Rule, error) {
	if e.remove {
		left := slices.DeleteFunc(rules, func(r client.Rule) bool { return r.Prefix == e.prefix })
		if len(left) == len(rules) {
			return nil, errors.New(`no rule has this very prefix: "quarry bucket rules" shows them`)
		}
		return left, nil
	}
	rules = append(rules, client.Rule{Prefix: e.prefix})
	var own []*client.Rule
	for i, r := range rules {
		if r.Prefix == e.prefix && !r.Disabled {
			own = append(own, &rules[i])
		}
	}
	lasting := slices.MinFunc(own, func(a, b *client.Rule) int { return cmp.Compare(ttlRank(*a), ttlRank(*b)) })
	cooling := own[max(slices.IndexFunc(own, func(r *client.Rule) bool { return r.ColdAfterSeconds != 0 || r.NeverCold }), 0)]
	anchor := cmp.Or(e.anchor, lasting.TTLAnchor)
	if e.ttl.text != "" {
		for _, r := range own {
			r.TTLSeconds, r.NeverExpires, r.TTLAnchor = 0, false, ""
		}
		lasting.TTLSeconds, lasting.NeverExpires = e.ttl.seconds, e.ttl.never
	}
	if e.coldAfter.text != "" {
		for _, r := range own {
			r.ColdAfterSeconds, r.NeverCold = 0, false
		}
		cooling.ColdAfterSeconds, cooling.NeverCold = e.coldAfter.seconds, e.coldAfter.never
	}
	if e.index != "" {
		for _, r := range own {
			r.Index = 0
		}
		own[0].Index = indexSettings[e.index]
	}
	if e.retain.text != "" {
		for _, r := range own {
			r.RetainSeconds = 0
		}
		own[0].RetainSeconds = e.retain.seconds
	}
	if lasting.TTLSeconds != 0 {
		lasting.TTLAnchor, lasting.Existing = anchor, e.existing
	} else if e.anchor != "" || e.existing {
		return nil, usagef("--anchor and --existing need a rule with a lifetime, such as --ttl 30d")
	}
	return slices.DeleteFunc(rules, func(r client.Rule) bool { return r == client.Rule{Name: r.Name, Prefix: r.Prefix} }), nil
}

// ttlRank sorts rules by how soon they let files expire. Those that leave it to others come last.
func ttlRank(r client.Rule) int64 {
	switch {
	case r.Disabled || r.TTLSeconds == 0 && !r.NeverExpires:
		return undecidedTTL
	case r.NeverExpires:
		return endlessTTL
	}
	return r.TTLSeconds
}

const endlessTTL, undecidedTTL = math.MaxInt64 - 1, math.MaxInt64

// warnOfOtherRules names the rules by which some of the prefix's files expire sooner than the command may suggest.
func (e *ruleEdit) warnOfOtherRules(w io.Writer, rules []client.Rule) {
	rules = slices.DeleteFunc(rules, func(r client.Rule) bool { return ttlRank(r) == undecidedTTL })
	slices.SortFunc(rules, func(a, b client.Rule) int {
		return cmp.Or(strings.Compare(a.Prefix, b.Prefix), cmp.Compare(ttlRank(b), ttlRank(a)))
	})
	deciding := client.Rule{Prefix: e.prefix, NeverExpires: true}
	for _, r := range rules {
		if strings.HasPrefix(e.prefix, r.Prefix) {
			deciding = r
		}
	}
	for _, r := range rules {
		if r.Prefix != e.prefix && r.TTLSeconds != 0 && (r == deciding || strings.HasPrefix(r.Prefix, e.prefix) && ttlRank(r) < ttlRank(deciding)) {
			fmt.Fprintf(w, "quarry: files under %s/%s still expire after %s, by the rule for %s/%s\n",
				e.bucket, spellPrefix(max(r.Prefix, e.prefix)), formatRuleTime(r.TTLSeconds), e.bucket, spellPrefix(r.Prefix))
		}
	}
}
