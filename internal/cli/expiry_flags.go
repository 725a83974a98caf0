package cli

import (
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
)

// expiryFlags are the ways to say when a file is gone.
type expiryFlags struct {
	ttl, anchor, at string
	// keepsAnchor leaves a file its anchor unless --anchor is given.
	keepsAnchor bool
}

func (f *expiryFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.ttl, "ttl", "", "`lifetime`, such as 90s, 12h, 30d, 2w or 1y, or \"none\"")
	cmd.Flags().StringVar(&f.anchor, "anchor", "", "`time` that --ttl counts from: \"created\" (the default for a new file), or \"modified\" so that each write moves the expiry")
	cmd.Flags().StringVar(&f.at, "expires-at", "", "fixed `time` of expiry, in RFC 3339, or a date for its start in UTC")
	cmd.MarkFlagsMutuallyExclusive("ttl", "expires-at")
	cmd.MarkFlagsMutuallyExclusive("anchor", "expires-at")
}

func (f *expiryFlags) expiry() (client.Expiry, error) {
	if f.anchor != "" && f.anchor != "created" && (f.anchor != "modified" || f.ttl == "") {
		return client.Expiry{}, usagef("--anchor is \"created\" or \"modified\", and goes with --ttl")
	}
	if f.at != "" {
		moment, err := input.Time(f.at)
		switch {
		case err != nil:
			return client.Expiry{}, usagef("--expires-at %w", err)
		case moment.IsZero():
			return client.Expiry{}, usagef("--expires-at %q is not a time, but what a program prints for none", f.at)
		case input.IsDate(f.at) && moment.Before(time.Now()): // Whoever names today may mean its end.
			return client.Expiry{}, usagef("--expires-at %q means 00:00 UTC, which has passed: name a later day, or add the time of day", f.at)
		}
		return client.At(moment), nil
	}
	switch f.ttl {
	case "":
		return client.ByRule(), nil
	case "none":
		return client.Never(), nil
	}
	ttl, err := input.Lifetime(f.ttl)
	if err != nil {
		return client.Expiry{}, usagef("--ttl %w", err)
	}
	if f.anchor == "modified" {
		return client.AfterModification(ttl), nil
	}
	if f.anchor == "" && f.keepsAnchor {
		return client.AfterSameAnchor(ttl), nil
	}
	return client.AfterCreation(ttl), nil
}

// warnIfStillExpiring says so if an append with "--ttl none" has met a file that expires, and reports whether it did.
func warnIfStillExpiring(cmd *cobra.Command, asked client.Expiry, file client.File, info client.Info) bool {
	if asked != client.Never() || info.Expires.IsZero() {
		return false
	}
	cmd.PrintErrf("quarry: %s still expires %s, as --ttl counts only for a new file: \"quarry expire\" can keep it\n", file, formatTime(info.Expires))
	return true
}
