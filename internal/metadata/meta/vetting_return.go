package meta

import (
	"context"
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/rpc"
)

// Two meta nodes may both have been removed while a node was away, and whoever has their identities may keep the stores'
// objection from it. So the stores' silence is no consent: until a third meta node or the stores have spoken
// for the two, their word is good for the roster, and for nothing that concerns a file.

// sureVoices is how many meta nodes need no store's word.
const sureVoices = 3

var errUnconfirmed = errors.New("neither a third meta node nor the stores have confirmed that the two which answer are members")

// unconfirmedRoutes lead to no file, and let the operator add nodes and recover while the stores are gone.
var unconfirmedRoutes = []rpc.Route{rosterRoute, relayRoute, knownRosterRoute, probeRoute, successorRoute, acceptLossRoute}

// Confirmed is Vetted for an order that can destroy a copy.
func (c *Client) Confirmed(ctx context.Context) error {
	if err := c.Vetted(ctx); err != nil || c.vetting == nil {
		return err
	}
	return c.vetting.confirm(ctx)
}

// noteVoices is told of each poll that has enough meta nodes, before that counts.
func (v *vetting) noteVoices(believed []voice) {
	switch {
	case names(believed) >= v.sure:
		v.unconfirmed.Store(nil)
	case v.overdue() || v.unconfirmed.Load() != nil:
		v.unconfirmed.Store(&believed)
	}
}

// confirmFor is confirm for the calls that need it.
func (v *vetting) confirmFor(ctx context.Context, route rpc.Route) error {
	if v.unconfirmed.Load() == nil || !v.servesFiles || slices.Contains(unconfirmedRoutes, route) {
		return nil
	}
	return v.confirm(ctx)
}

func (v *vetting) confirm(ctx context.Context) error {
	if v.unconfirmed.Load() != nil && !v.confirmations.join(ctx, v.client.rt, v.storesConfirm) {
		return errUnconfirmed
	}
	return nil
}

func (v *vetting) storesConfirm() bool {
	if believed := v.unconfirmed.Load(); believed != nil {
		if stores, most := v.vouchingStores(context.Background(), v.client.Roster(), *believed); names(stores) >= most {
			v.unconfirmed.CompareAndSwap(believed, nil)
		}
	}
	return v.unconfirmed.Load() == nil
}
