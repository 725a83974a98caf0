package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/launch"
)

func (a *app) keyVersionsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "versions",
		Short: "List the valid versions of the keys of cluster.json",
		Long: `List the valid versions of the keys of cluster.json, the oldest first.
A key has several while a rotation is unfinished. A rotated key's token begins with its id.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return a.withClient(func(c *client.Client) error {
				versions, err := c.KeyVersions(cmd.Context())
				if err != nil {
					return err
				}
				return a.print(cmd, versions, func(w io.Writer) { describeVersions(w, versions) })
			})
		},
	}
}

func describeVersions(w io.Writer, versions []client.KeyVersion) {
	fmt.Fprintln(w, "KEY\tID\tSTATE")
	for _, v := range versions {
		state := "current"
		if v.Unfinished {
			state = "unfinished"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", v.Key, v.ID, state)
	}
}

// otherKeys is what a rotation of admin_token has found of the keys that it did not rotate.
type otherKeys struct {
	Ended  []client.KeyVersion `json:"ended_versions,omitempty"`
	Spared []client.KeyVersion `json:"spared_versions,omitempty"`
	// Outdated has the keys whose secret in the file is not valid.
	Outdated []string `json:"outdated_keys,omitempty"`
}

// versionsBefore also checks the ids to spare, as a mistyped one would end a version that is in use.
func versionsBefore(ctx context.Context, rotation *launch.Rotation, rotated []string) ([]client.KeyVersion, error) {
	versions, err := rotation.Versions(ctx)
	if err != nil {
		return nil, err
	}
	versions = unfinishedBeside(versions, rotated)
	for _, id := range rotation.Spared {
		if !slices.ContainsFunc(versions, func(v client.KeyVersion) bool { return v.ID == id }) {
			// The value is not repeated: it may be a whole token, pasted by mistake.
			return nil, usagef(`--spare takes the id of an unfinished version of a key that is not being rotated; see "quarry key versions"`)
		}
	}
	return versions, nil
}

func compareVersions(ctx context.Context, rotation *launch.Rotation, rotated []string, before []client.KeyVersion) (otherKeys, error) {
	valid, err := rotation.Versions(ctx)
	if err != nil {
		return otherKeys{}, fmt.Errorf(`the rotation is done, but check "quarry key versions": %w`, err)
	}
	ended := slices.DeleteFunc(before, func(old client.KeyVersion) bool {
		return slices.ContainsFunc(valid, func(v client.KeyVersion) bool { return v.ID == old.ID })
	})
	return otherKeys{Ended: ended, Spared: unfinishedBeside(valid, rotated), Outdated: rotation.Outdated(valid)}, nil
}

func unfinishedBeside(versions []client.KeyVersion, rotated []string) []client.KeyVersion {
	return slices.DeleteFunc(slices.Clone(versions), func(v client.KeyVersion) bool { return !v.Unfinished || slices.Contains(rotated, v.Key) })
}

func (o otherKeys) describe(w io.Writer) {
	for _, v := range o.Ended {
		fmt.Fprintf(w, "The unfinished version %s of %s has ended.\n", v.ID, v.Key)
	}
	for _, v := range o.Spared {
		fmt.Fprintf(w, "The unfinished version %s of %s is still valid.\n", v.ID, v.Key)
	}
	for _, name := range o.Outdated {
		fmt.Fprintf(w, "The file's %s is not valid. Unless you rotated it elsewhere, someone else has its secret: run \"quarry key rotate %[1]s\".\n", name)
	}
}
