package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/gateway/ingest"
)

func (a *app) bucketSettingsCommand() *cobra.Command {
	var ingestKey, trash, quota string
	var prefixes, origins []string
	var ignorePipelines bool
	var block bool
	cmd := &cobra.Command{
		Use:   "settings BUCKET",
		Short: "Show a bucket's settings, or change those that are given",
		Example: `  quarry bucket settings logs --ingest-key '{namespace}/{service}/{date}.log'
  quarry bucket settings logs --trash 7d --quota 500GB
  quarry bucket settings media --public-prefix trailers/ --public-prefix posters/
  quarry bucket settings media --cors-origin https://example.com --public-prefix none`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: a.connected(func(cmd *cobra.Command, c *client.Client, args []string) error {
			var changes client.BucketSettings
			if template := input.Name(ingestKey); template == "default" || template == "none" {
				changes.IngestKey = new("")
			} else if template != "" {
				changes.IngestKey = &template
			}
			if cmd.Flags().Changed("ignore-pipelines") {
				changes.IgnorePipelines = &ignorePipelines
			}
			var prefixErr, originErr, trashErr, quotaErr error
			changes.PublicPrefixes, prefixErr = publicSetting(prefixes)
			changes.CORSOrigins, originErr = listSetting("cors-origin", origins)
			changes.TrashSeconds, trashErr = trashSetting(trash)
			changes.QuotaBytes, quotaErr = quotaSetting(quota)
			if err := cmp.Or(prefixErr, originErr, trashErr, quotaErr); err != nil {
				return err
			}
			if cmd.Flags().Changed("block-public-access") {
				changes.PublicAccessBlock = &client.PublicAccessBlock{BlockPublicACLs: block, IgnorePublicACLs: block, BlockPublicPolicy: block, RestrictPublicBuckets: block}
			}
			if changes.PublicAccessBlock != nil || changes.IngestKey != nil || changes.IgnorePipelines != nil || prefixes != nil || origins != nil || trash != "" || quota != "" {
				if err := c.ChangeBucketSettings(cmd.Context(), args[0], changes); err != nil {
					return fmt.Errorf("%s: %w", args[0], err)
				}
			}
			settings, err := c.BucketSettings(cmd.Context(), args[0])
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			settings.IngestKey = cmp.Or(settings.IngestKey, new(ingest.DefaultTemplate))
			settings.TrashSeconds = cmp.Or(settings.TrashSeconds, new(int64))
			return a.print(cmd, settings, func(w io.Writer) {
				fmt.Fprintf(w, "ingest key\t%s\n", *settings.IngestKey)
				if *cmp.Or(settings.IgnorePipelines, new(bool)) {
					fmt.Fprintln(w, "pipelines\tignored")
				}
				showList(w, "public prefix", spellPublic(settings.PublicPrefixes))
				if settings.PublicAccessBlock.IsOn() {
					fmt.Fprintln(w, "public access\tblocked")
				}
				showList(w, "CORS origin", settings.CORSOrigins)
				for _, rule := range settings.CORSRules {
					fmt.Fprintf(w, "CORS rule\t%s from %s\n", strings.Join(rule.Methods, ", "), strings.Join(rule.Origins, ", "))
				}
				fmt.Fprintf(w, "trash\t%s\n", formatTrash(*settings.TrashSeconds))
				fmt.Fprintf(w, "quota\t%s\n", formatQuota(*cmp.Or(settings.QuotaBytes, new(int64))))
			})
		}),
	}
	cmd.Flags().StringVar(&ingestKey, "ingest-key", "", "the `template` that names the file of each ingested log record, or default or none for "+ingest.DefaultTemplate)
	// client.BucketSettings says why this is off by default.
	cmd.Flags().BoolVar(&ignorePipelines, "ignore-pipelines", false, "store bulk requests that name an ingest pipeline, without running it; --ignore-pipelines=false refuses them")
	cmd.Flags().BoolVar(&block, "block-public-access", false, "refuse public prefixes from now on, or with =false allow them again")
	// These four are off by default: client.BucketSettings says what each gains, and when to set it (journal/media.md,
	// journal/trash.md, journal/quotas.md).
	cmd.Flags().StringArrayVar(&prefixes, "public-prefix", nil, "let anyone read this `FOLDER/`, with 'PREFIX*' the keys that begin so, or with '*' all. Repeat it to give the whole list, or say none")
	cmd.Flags().StringArrayVar(&origins, "cors-origin", nil, "let the pages of this web `origin` use the bucket, or with '*' of any. Repeat it to give the whole list, or say none")
	cmd.Flags().StringVar(&trash, "trash", "", "keep what is deleted or replaced from now on for this `duration`, or say none")
	cmd.Flags().StringVar(&quota, "quota", "", "refuse writes that add to the bucket once it has this `size`, or say none")
	return cmd
}

// publicSetting takes only "*" for the whole bucket, which a variable that was never set must not make public.
func publicSetting(values []string) ([]string, error) {
	prefixes, err := listSetting("public-prefix", values)
	for i, typed := range prefixes {
		if prefixes[i], err = reachOf(typed).prefix(""); err != nil {
			return nil, usagef("--public-prefix %w", err)
		}
	}
	return prefixes, err
}

func spellPublic(prefixes []string) (spelt []string) {
	for _, prefix := range prefixes {
		spelt = append(spelt, cmp.Or(spellPrefix(prefix), anyRest))
	}
	return spelt
}

// listSetting returns nil for a flag that was left out, and an empty list for "none".
func listSetting(flag string, values []string) (list []string, _ error) {
	for _, value := range values {
		switch value = input.Name(value); {
		case strings.TrimSpace(value) == "":
			return nil, usagef("--%s is empty", flag)
		case value == "none" && len(values) > 1:
			return nil, usagef("--%s none goes with no other", flag)
		case value == "none":
			return []string{}, nil
		}
		list = append(list, value)
	}
	return list, nil
}

// trashSetting returns nil for a flag that was left out.
func trashSetting(text string) (*int64, error) {
	switch input.Name(text) {
	case "":
		return nil, nil
	case "none", "0":
		return new(int64), nil
	}
	span, err := input.Lifetime(text)
	if err != nil {
		return nil, usagef("--trash: %v", err)
	} else if span%time.Second != 0 {
		return nil, usagef("--trash takes whole seconds, as in 90s or 7d, or none")
	}
	if span/time.Second <= entry.MaxTTL/(24*time.Hour) { // Otherwise a bare number cannot mean days.
		if err := needsUnit("--trash", text); err != nil {
			return nil, err
		}
	}
	return new(int64(span / time.Second)), nil
}

func formatTrash(seconds int64) string {
	if seconds == 0 {
		return "none"
	}
	return formatRuleTime(seconds)
}

func showList(w io.Writer, label string, values []string) {
	if len(values) == 0 {
		fmt.Fprintf(w, "%s\tnone\n", label)
	}
	for _, value := range values {
		fmt.Fprintf(w, "%s\t%s\n", label, value)
	}
}
