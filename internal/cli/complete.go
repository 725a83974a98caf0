package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
)

const (
	completionTimeout = 2 * time.Second
	maxCompletions    = 500
)

// completeName offers the cluster's names, one folder at a time.
func (a *app) completeName(cmd *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
	directive := cobra.ShellCompDirectiveNoFileComp
	bucket, prefix, qualified := strings.Cut(typed, "/")
	if !qualified {
		if !strings.HasPrefix(client.DefaultBucket, typed) {
			return nil, directive
		}
		return []string{client.DefaultBucket + "/"}, directive | cobra.ShellCompDirectiveNoSpace
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
	defer cancel()
	var names []string
	// A shell has no place for an error: offer what there is.
	_ = a.withClient(func(c *client.Client) error {
		for entry, err := range c.ListFolder(ctx, bucket, prefix) {
			if err != nil || len(names) == maxCompletions {
				return err
			}
			if names = append(names, bucket+"/"+entry.Key); entry.Folder {
				directive |= cobra.ShellCompDirectiveNoSpace
			}
		}
		return nil
	})
	return names, directive
}

// completeEach completes each argument in its own way; nil offers local files.
func completeEach(completers ...cobra.CompletionFunc) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		switch {
		case len(args) >= len(completers):
			return nil, cobra.ShellCompDirectiveNoFileComp
		case completers[len(args)] == nil:
			return nil, cobra.ShellCompDirectiveDefault
		default:
			return completers[len(args)](cmd, args, typed)
		}
	}
}
