package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/launch"
	"fernhill.example/quarry/internal/node"
)

func roleCommands() []*cobra.Command {
	return []*cobra.Command{
		roleCommand(config.Meta, "Run a meta node, which replicates shards of the metadata"),
		roleCommand(config.Store, "Run a store, which keeps slabs of bytes on one disk"),
		roleCommand(config.Gateway, "Run a gateway, which serves the public API"),
		roleCommand(config.Repacker, "Run a repacker, which merges files' small pieces"),
	}
}

func roleCommand(role config.Role, short string) *cobra.Command {
	var identityDir, dir, certificate, key string
	cmd := &cobra.Command{
		Use:   string(role) + " --identity DIR --dir DIR",
		Short: short,
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if identityDir == "" || dir == "" {
				return usagef("a node needs both --identity and --dir")
			}
			if !config.IsIdentity(identityDir) {
				return usagef(`%s is no identity folder: "quarry init" writes one for each node`, identityDir)
			}
			ctx, cancel := untilSignal(cmd.Context())
			defer cancel()
			// The lock comes first: until then a predecessor may still change the identity.
			lock, err := launch.Lock(ctx, identityDir)
			if err != nil {
				return err
			}
			defer lock.Close()
			identity, err := config.Load(identityDir)
			if err != nil {
				return err
			}
			if identity.Role != role {
				return usagef("%s is the identity of a %s node", identityDir, identity.Role)
			}
			if err := os.MkdirAll(dir, 0o700); err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)).With("node", identity.Name)
			if certificate != "" {
				if err := identity.ServeCertificate(certificate, key, logger); err != nil {
					return err
				}
			}
			if err := node.Run(ctx, identity, dir, logger); errors.Is(err, node.ErrRemoved) {
				logger.Warn(err.Error()) // No failure, which a service manager would answer with a restart.
			} else if err != nil {
				return fmt.Errorf("%s: %w", identity.Name, err)
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&identityDir, "identity", "", "the node's identity `folder`, from \"quarry init\"")
	cmd.Flags().StringVar(&dir, "dir", "", "the node's data `folder`")
	if role == config.Gateway {
		// With it, clients need not know the cluster's CA. It is unset by default, as only the operator can get such a
		// certificate. Set it for browsers and players (journal/media.md).
		cmd.Flags().StringVar(&certificate, "tls-cert", "", "serve HTTPS with your own certificate and its chain, from this PEM `file`, which is read again when it changes")
		cmd.Flags().StringVar(&key, "tls-key", "", "the PEM `file` with that certificate's key")
		cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	}
	return cmd
}
