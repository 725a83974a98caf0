package cli

import (
	"context"
	"fmt"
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
	if f.anchor != "" && (f.anchor != "created" && f.anchor != "modified" || f.ttl == "") {
		return client.Expiry{}, usagef("--anchor is \"created\" or \"modified\", and goes with --ttl")
	}
	if f.at != "" {
		moment, err := parseExpiresAt(f.at)
		return client.At(moment), err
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

func parseExpiresAt(text string) (time.Time, error) {
	moment, err := input.Time(text)
	switch {
	case err != nil:
		err = usagef("--expires-at %w", err)
	case moment.IsZero():
		err = usagef("--expires-at %q is not a time, but what a program prints for none", text)
	case input.IsDate(text) && moment.Before(time.Now()): // Whoever names today may mean its end.
		err = usagef("--expires-at %q means 00:00 UTC, which has passed: name a later day, or add the time of day", text)
	}
	return moment, err
}

// keepIfAsked makes a file permanent that an append with "--ttl none" has found expiring. The append itself sets only a new file's expiry.
func keepIfAsked(ctx context.Context, asked client.Expiry, file client.File, appended *client.Info) error {
	if asked != client.Never() || appended.Expires.IsZero() {
		return nil
	}
	if _, err := file.SetExpiry(ctx, asked, client.IfFileID(appended.FileID)); err != nil {
		// It is not wrapped, as its exit code could tell a script to append again.
		return fmt.Errorf(`the data is stored, but %s may still expire %s, so keep it with "quarry expire": %s`, file, formatTime(appended.Expires), err.Error())
	}
	appended.Expires = time.Time{}
	return nil
}
