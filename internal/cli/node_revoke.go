package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
)

// revokeIfNeverJoined removes a node that only the authority knows of, and notes that in the list.
func (a *app) revokeIfNeverJoined(ctx context.Context, c *client.Client, list *client.Membership, name string) error {
	if _, joined := list.Node(name); joined || slices.Contains(list.Removed, name) {
		return nil
	}
	path, err := a.clusterFile()
	if err != nil {
		return err
	}
	if !launch.HoldsAuthority(filepath.Dir(path)) {
		return fmt.Errorf("no such node has joined: %s (%w). If it has an identity, run this beside the %s that issued it",
			name, client.ErrNotFound, config.AuthorityFile)
	}
	authority, err := config.LoadAuthority(filepath.Dir(path))
	if err != nil || authority.Member(name) == nil {
		return err
	}
	r := authority.Member(name).Record()
	err = c.RevokeIdentity(ctx, client.IssuedIdentity{ID: r.ID, Name: name, Role: string(r.Role), Serial: r.Serial, Address: r.Address, HTTPListen: r.HTTPListen})
	if errors.Is(err, client.ErrRefused) {
		return nil // It has joined meanwhile.
	} else if err == nil {
		list.Removed = append(list.Removed, name)
	}
	return err
}

// afterGatewayRemoval is said because no removal can take back what a gateway has known.
const afterGatewayRemoval = `%s knew the secret of every key. If its identity or its disk may fall into other hands, run
"quarry key rotate token admin_token s3", and replace each key in "quarry key list".
`

func adviseOnCA(cmd *cobra.Command, removed string, earlier []string) {
	if len(earlier) == 0 {
		cmd.PrintErrf("Give clients the new %s, and curl and S3 tools its ca: with the old ones they trust %s.\n", launch.ClientsFile, removed)
		return
	}
	cmd.PrintErrf("curl and S3 tools trust %s until you have finished the upgrade, then replaced the gateways from before that (%s), "+
		"and given out the ca of %s anew.\n",
		removed, strings.Join(earlier, ", "), launch.ClientsFile)
}
