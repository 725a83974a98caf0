package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

// rotated is how --json tells of a rotation. The new keys are only in the file.
type rotated struct {
	Keys            []string `json:"keys"`
	File            string   `json:"file"`
	OldKeysEnded    bool     `json:"old_keys_ended"`
	LaggingGateways []string `json:"lagging_gateways,omitempty"`
	otherKeys
}

func (a *app) keyRotateCommand() *cobra.Command {
	var keepOld, finish, endNewest bool
	var spared []string
	cmd := &cobra.Command{
		Use:   "rotate token|admin_token|s3...",
		Short: "Replace keys of cluster.json, on the running cluster",
		Long: `Give keys of cluster.json new secrets, write them to cluster.json and clients.json,
and end the old ones on every gateway. Keys from "quarry key create" are not affected.

The old secret ends only after the new one is saved, so an interrupted rotation
locks nobody out: run it again, beside authority.json if it began so.
To hand the new secret out before the old one ends, rotate with --keep-old,
and later with --finish.

Whoever had the old admin_token could begin versions of token and s3. So a rotation of
admin_token also ends their unfinished versions, except those that cluster.json has, that
were begun beside authority.json, or that --spare names. "quarry key versions" lists them.

The command fails until every gateway has confirmed, or has been removed.`,
		Example:   "  quarry key rotate admin_token\n  quarry key rotate token --keep-old",
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: config.ClusterKeys,
		RunE: func(cmd *cobra.Command, names []string) error {
			concernsOthers := concernsOtherKeys(names)
			if len(spared) > 0 && !concernsOthers {
				return usagef("--spare is for a rotation of admin_token that leaves another key out")
			}
			if endNewest && !keepOld {
				return usagef("--end-newest goes with --keep-old")
			}
			path, err := a.clusterFile()
			if err != nil {
				return err
			}
			rotation, err := launch.OpenRotation(cmd.Context(), path, os.Getenv(tokenVariable), a.clientOptions())
			if err != nil {
				return err
			}
			defer rotation.Close()
			var before []client.KeyVersion
			if rotation.Spared = spared; concernsOthers {
				if before, err = versionsBefore(cmd.Context(), rotation, names); err != nil {
					return err
				}
			}
			if rotation.MayEndNewest = endNewest; keepOld {
				if err := rotation.CheckRoom(cmd.Context(), names); err != nil {
					return err
				}
			}
			if !finish {
				if err := rotation.Begin(cmd.Context(), names); err != nil {
					return err
				}
			}
			if !keepOld {
				if err := rotation.Finish(cmd.Context(), names); errors.Is(err, client.ErrBadRequest) {
					return fmt.Errorf("the old secrets may still be valid: %w", err)
				} else if err != nil {
					return fmt.Errorf("the old secrets may still be valid, so run this again with --finish: %w", err)
				}
			}
			result := rotated{Keys: names, File: path, OldKeysEnded: !keepOld, LaggingGateways: slices.Sorted(maps.Keys(rotation.Lagging))}
			if concernsOthers {
				if result.otherKeys, err = compareVersions(cmd.Context(), rotation, names, before); err != nil {
					return err
				}
			}
			for _, gateway := range result.LaggingGateways {
				cmd.PrintErrf("%s does not know the new secrets until it reaches the root group: %v\n", gateway, rotation.Lagging[gateway])
			}
			return a.print(cmd, result, result.describe)
		},
	}
	cmd.Flags().BoolVar(&keepOld, "keep-old", false, "leave the old secrets valid beside the new ones")
	cmd.Flags().BoolVar(&finish, "finish", false, "make no new secrets, and end all but the newest, which cluster.json must have")
	// Off, as only the operator knows whether another copy of the file has that secret (journal/bugs/keep-old-ends-another-copys-secret.md).
	cmd.Flags().BoolVar(&endNewest, "end-newest", false, "with --keep-old and eight secrets, end the newest if cluster.json lacks it")
	cmd.Flags().StringSliceVar(&spared, "spare", nil, "keep the unfinished version of token or s3 that has this `ID`")
	cmd.MarkFlagsMutuallyExclusive("keep-old", "finish")
	cmd.MarkFlagsMutuallyExclusive("keep-old", "spare")
	cmd.MarkFlagsMutuallyExclusive("end-newest", "finish")
	return cmd
}

// concernsOtherKeys reports whether a rotation has admin_token, and lacks a key for which that can make secrets.
func concernsOtherKeys(names []string) bool {
	return slices.Contains(names, config.AdminKey) && (!slices.Contains(names, config.UserKey) || !slices.Contains(names, config.S3Key))
}

func (r rotated) describe(w io.Writer) {
	fmt.Fprintf(w, "%s has the new %s.\n", r.File, english.WordSeries(r.Keys, "and"))
	if slices.Contains(r.Keys, config.UserKey) {
		fmt.Fprintf(w, "Give clients %s.\n", filepath.Join(filepath.Dir(r.File), launch.ClientsFile))
	}
	r.otherKeys.describe(w)
	if concernsOtherKeys(r.Keys) {
		fmt.Fprintln(w, `If the old admin_token has leaked, check "quarry key list". If all of cluster.json has, rotate token and s3 too.`)
	}
	if r.OldKeysEnded {
		fmt.Fprintln(w, "The old secrets have ended.")
	} else {
		fmt.Fprintf(w, "The old secrets stay valid until you run \"quarry key rotate %s --finish\".\n", strings.Join(r.Keys, " "))
	}
}
