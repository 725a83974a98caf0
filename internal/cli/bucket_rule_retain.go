package cli

import (
	"bufio"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/input"
)

// needsUnit refuses a bare number as a time that protects files. It is far more often meant
// as days than as seconds, and the mistake shows only when a file is missed.
func needsUnit(flag, text string) error {
	if _, err := input.Duration(text); err != nil {
		return usagef("%s needs a unit here: write %[2]sd for days, or %[2]ss for seconds", flag, input.Name(text))
	}
	return nil
}

// checkRetention refuses a time that has two meanings, or is too long.
func (e *ruleEdit) checkRetention() error {
	number, inM := strings.CutSuffix(input.Name(e.retain.text), "m")
	switch {
	case e.retain.seconds == 0:
		return nil
	case e.retain.seconds > int64(entry.MaxTTL/time.Second):
		return usagef("--retain takes at most 100y")
	case inM && !strings.ContainsFunc(number, unicode.IsLetter):
		return usagef("--retain %[1]sm could mean months: write those in days, such as 180d, or %[1]smin for minutes", number)
	}
	return needsUnit("--retain", e.retain.text)
}

// confirmRetention asks before a retention is set. Anything but a yes, such as the end of the input, is a no.
func (e *ruleEdit) confirmRetention(cmd *cobra.Command) error {
	if e.retain.seconds == 0 || e.yes {
		return nil
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Each file under %s/%s, now or later, can then only grow until %s after its last write.\n"+
		"Nobody can delete, rename or change it before, or take that back. Go on? [y/N] ", e.bucket, spellPrefix(e.prefix), formatRuleTime(e.retain.seconds))
	answer, err := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
	if err != nil {
		fmt.Fprintln(cmd.ErrOrStderr())
	}
	if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
		return usagef("no retention was set: answer yes, or give --yes")
	}
	return nil
}

// warnOfRetention says where files are kept for longer than the command may suggest.
func (e *ruleEdit) warnOfRetention(cmd *cobra.Command, before, after []client.Rule) {
	had, has := e.retentionBy(before), e.retentionBy(after)
	switch files := e.bucket + "/" + spellPrefix(e.prefix); {
	case has < had:
		warnf(cmd, "the files that are under %s now keep their retention of %s", files, formatRuleTime(had))
	case e.retain.text != "" && has > e.retain.seconds:
		warnf(cmd, "files under %s are still retained for %s, by a wider rule", files, formatRuleTime(has))
	case e.ttl.seconds != 0 && has > e.ttl.seconds:
		warnf(cmd, "files under %s do not expire before their retention of %s has ended", files, formatRuleTime(has))
	}
	if e.existing && max(had, has) > 0 {
		warnf(cmd, "--existing has not shortened the lives of the files that are retained now")
	}
}

func (e *ruleEdit) retentionBy(rules []client.Rule) (seconds int64) {
	for _, r := range rules {
		if !r.Disabled && strings.HasPrefix(e.prefix, r.Prefix) {
			seconds = max(seconds, r.RetainSeconds)
		}
	}
	return seconds
}
