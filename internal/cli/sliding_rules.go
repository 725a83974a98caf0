package cli

import (
	"github.com/spf13/cobra"
)

func warnOfSlidingRules(cmd *cobra.Command, when string, prefixes []string) {
	for _, prefix := range prefixes {
		warnf(cmd, `%s, the lifetime of the rule for %s counts from a file's last write, and not from its creation; `+
			`to change that back, give "quarry bucket rule" --anchor created`, when, spellPrefix(prefix))
	}
}
