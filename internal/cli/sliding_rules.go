package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// listRulesThatWillSlide comes before the finish of an upgrade, after which nothing shows which rules it has changed.
func listRulesThatWillSlide(cmd *cobra.Command, c *client.Client) error {
	buckets, err := c.Buckets(cmd.Context())
	if err != nil {
		return err
	}
	var prefixes []string
	for _, bucket := range buckets {
		rules, err := c.BucketRules(cmd.Context(), bucket)
		if err != nil && !errors.Is(err, client.ErrNoSuchBucket) {
			return fmt.Errorf("the rules of %s: %w", bucket, err)
		}
		for _, rule := range rules {
			if rule.TTLAnchor == "created" {
				prefixes = append(prefixes, bucket+"/"+rule.Prefix)
			}
		}
	}
	warnOfSlidingRules(cmd, "once the upgrade is finished", prefixes)
	return nil
}

func warnOfSlidingRules(cmd *cobra.Command, when string, prefixes []string) {
	for _, prefix := range prefixes {
		warnf(cmd, `%s, the lifetime of the rule for %s counts from a file's last write, and not from its creation; `+
			`to change that back, give "quarry bucket rule" --anchor created`, when, spellPrefix(prefix))
	}
}
