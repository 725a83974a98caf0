package copying

import (
	"context"
	"errors"
	"fmt"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/protocol"
)

// ErrOldCluster refuses a cluster that cannot keep, or show, all that decides a file's life and who may read it.
var ErrOldCluster = fmt.Errorf(`the cluster's version is below %d: run "quarry upgrade finish", or upgrade it first if its programs are too old for that`,
	protocol.Safeguards)

// Identify returns the identity of a cluster that can be backed up or copied into, and ErrOldCluster for any other.
func Identify(ctx context.Context, c *client.Client) (client.Identity, error) {
	identity, err := c.Identity(ctx)
	if errors.Is(err, client.ErrNotFound) || err == nil && identity.Version < protocol.Safeguards {
		return identity, ErrOldCluster
	}
	return identity, err
}
