# Of `quarry bucket rule` commands that ran together, most rules were lost

**Found by** the review of 0742b95.

**How it showed.** Eight commands for eight prefixes all exited with 0, and five rules were missing. Files under those prefixes got the bucket's shorter lifetime.

**Cause.** The command read all rules, changed one, and wrote all back without a condition. It also dropped the name and `abort_after_seconds` of the rule that it replaced.

**Fix.** A bucket's rules have an `ETag`, which is a hash of them. The `PUT` takes `If-Match`, and the root group checks it in the commit that sets them.
`Client.UpdateBucketRules` starts over on 412, and the command uses it. The command keeps the two settings for which it has no flag.

**Tests.** `TestAnUpdateOfRulesKeepsOneThatOvertakesIt` in client; the script `rules_together` and `TestARuleKeepsTheSettingsThatHaveNoFlag` in internal/cli.

**Cost.** One more field in the protocol. Commands that collide wait and try again, for as long as `--retry-for` allows.

**Review.** The reproduction passes. Reading found nothing: the condition is checked in the commit, and rules that were changed and changed back are rightly taken for unchanged.
