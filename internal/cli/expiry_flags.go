package cli

import (
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

// expiryFlags are the ways to say when a file is gone.
type expiryFlags struct {
	ttl, anchor, at string
}

func (f *expiryFlags) register(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.ttl, "ttl", "", "`lifetime`, such as 90s, 12h or 30d, or \"none\"")
	cmd.Flags().StringVar(&f.anchor, "anchor", "created", "`time` that --ttl counts from: \"created\", or \"modified\" so that each write moves the expiry")
	cmd.Flags().StringVar(&f.at, "expires-at", "", "fixed `time` of expiry, in RFC 3339")
	cmd.MarkFlagsMutuallyExclusive("ttl", "expires-at")
	cmd.MarkFlagsMutuallyExclusive("anchor", "expires-at")
}

func (f *expiryFlags) expiry() (client.Expiry, error) {
	if f.anchor != "created" && (f.anchor != "modified" || f.ttl == "") {
		return client.Expiry{}, usagef("--anchor is \"created\" or \"modified\", and goes with --ttl")
	}
	if f.at != "" {
		moment, err := time.Parse(time.RFC3339, f.at)
		if err != nil || moment.IsZero() {
			return client.Expiry{}, usagef("--expires-at %q is not a time like 2030-01-31T12:00:00Z", f.at)
		}
		return client.At(moment), nil
	}
	switch f.ttl {
	case "":
		return client.ByRule(), nil
	case "none":
		return client.Never(), nil
	}
	ttl, err := parseLifetime(f.ttl)
	if err != nil || ttl <= 0 {
		return client.Expiry{}, usagef("--ttl %q is not a lifetime like 90s, 12h or 30d", f.ttl)
	}
	if f.anchor == "modified" {
		return client.AfterModification(ttl), nil
	}
	return client.AfterCreation(ttl), nil
}

// parseLifetime adds days to Go's durations, and reads a bare number as seconds, as the API does.
func parseLifetime(text string) (time.Duration, error) {
	if days, ok := strings.CutSuffix(text, "d"); ok {
		count, err := strconv.ParseUint(days, 10, 16)
		return time.Duration(count) * 24 * time.Hour, err
	}
	if seconds, err := strconv.ParseUint(text, 10, 32); err == nil {
		return time.Duration(seconds) * time.Second, nil
	}
	return time.ParseDuration(text)
}
