package cli

import (
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

// keyLimitFlags say where in its buckets a new key works, and until when. They bound the harm of a key that leaks.
// They are off by default, as only its maker knows what a key needs: set them for one that you hand out (journal/limited-keys.md).
type keyLimitFlags struct{ prefix, life, until string }

func (f *keyLimitFlags) register(cmd *cobra.Command) {
	cmd.Flags().Var((*onlyOnce)(&f.prefix), "prefix", "limit the key to this `FOLDER/` of its buckets, or with 'PREFIX*' to the keys that begin so")
	cmd.Flags().StringVar(&f.life, "for", "", "let the key expire after this `lifetime`, such as 12h, 30d or 1y")
	cmd.Flags().StringVar(&f.until, "expires-at", "", "let it expire at this `time`, in RFC 3339, or a date for its start in UTC")
	cmd.MarkFlagsMutuallyExclusive("for", "expires-at")
}

func (f *keyLimitFlags) apply(cmd *cobra.Command, scope *client.Scope) (err error) {
	for _, name := range []string{"prefix", "for", "expires-at"} {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" { // A script's unset variable must not make a wider key.
			return usagef("--%s is empty: leave it out for a key without that limit", name)
		}
	}
	if f.prefix == anyRest {
		return usagef("--prefix %s limits nothing: leave it out for a key without that limit", anyRest)
	}
	if scope.Prefix, err = reachOf(f.prefix).prefix(""); err != nil {
		return usagef("--prefix %w", err)
	}
	if f.life != "" {
		life, err := input.Lifetime(f.life)
		if err != nil {
			return usagef("--for %w", err)
		}
		scope.Expires = time.Now().Add(life + time.Second - 1) // The cluster keeps whole seconds.
	} else if f.until != "" {
		scope.Expires, err = parseExpiresAt(f.until)
	}
	return err
}

func formatKeyExpiry(expiry time.Time) string {
	switch {
	case expiry.IsZero():
		return "never"
	case expiry.After(time.Now()):
		return formatTime(expiry)
	}
	return formatTime(expiry) + " (expired)"
}

func formatKeyPrefix(prefix string) string {
	if prefix == "" {
		return "(none)"
	}
	return printableName(spellPrefix(prefix))
}

func formatKeyReach(scope client.Scope) string {
	within := "/" + printableName(scope.Prefix) + "*"
	if len(scope.Buckets) == 0 {
		return "BUCKET" + within + ", in every bucket"
	}
	return strings.Join(scope.Buckets, within+", ") + within
}

// warnOfBucketInPrefix refuses nothing, because a folder may be named like its bucket.
func warnOfBucketInPrefix(cmd *cobra.Command, scope client.Scope) {
	if bucket, _, found := strings.Cut(scope.Prefix, "/"); found && slices.Contains(scope.Buckets, bucket) {
		warnf(cmd, "the prefix comes after the bucket, so this key reaches the names that begin with %q. If you meant %q, revoke it, and leave %q out of --prefix",
			bucket+"/"+scope.Prefix, scope.Prefix, bucket+"/")
	}
}
