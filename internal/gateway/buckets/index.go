package buckets

import (
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// checkIndexRules is the gate of protocol.LineIndexes.
func (s *Service) checkIndexRules(ctx context.Context, rules []*entry.Rule) error {
	if !slices.ContainsFunc(rules, func(r *entry.Rule) bool { return r.Index != nil }) {
		return nil
	}
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	if err != nil || current.Allows(protocol.LineIndexes) {
		return err
	}
	return fmt.Errorf(`%w: a rule about indexes needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
		roster.ErrRefused, protocol.LineIndexes)
}
