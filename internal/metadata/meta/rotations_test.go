package meta_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/test/rig"
)

func TestARotationNamesTheGatewayThatIsCutOffUntilItIsBack(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		c.AddGateway("gateway-2")
		c.Cut("gateway-2", "meta-1")
		next, err := c.Keys.BeginRotation(ctx, config.UserKey)
		c.Must(err)
		c.Must(c.Keys.FinishRotation(ctx, config.UserKey, next.Token()))
		lagging, err := c.Meta.ConfirmRotations(ctx)
		c.Check(err == nil && len(lagging) == 1 && lagging["gateway-2"] != "", "%v, %v", lagging, err)
		c.Heal()
		lagging, err = c.Meta.ConfirmRotations(ctx)
		c.Check(err == nil && len(lagging) == 0, "%v, %v", lagging, err)
	})
}

func TestAGatewayHearsOfARotationFromAStore(t *testing.T) {
	rig.Play(t, rig.Shape{}, func(c *rig.Cluster) {
		ctx := context.Background()
		old, err := c.Keys.BeginRotation(ctx, config.UserKey)
		c.Must(err)
		c.AddGateway("gateway-2")
		c.Cut("gateway-1", "meta-1")
		c.Cut("gateway-1", "gateway-2")
		c.Cut("gateway-1", "repacker-1")
		other := c.Assembled("gateway-2")
		ring := keyring.New(other.Runtime, other.Meta, other.Config.Secrets)
		other.Runtime.Go(func() {
			if next, err := ring.BeginRotation(ctx, config.UserKey); err == nil {
				c.Must(ring.FinishRotation(ctx, config.UserKey, next.Token()))
			}
		})
		c.Sleep(5 * time.Second)
		c.Check(errors.Is(old.Check(ctx), keyring.ErrUnknown), "the old version is still let in")
	})
}
