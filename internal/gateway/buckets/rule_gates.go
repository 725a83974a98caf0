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

// ruleGates are the settings of a rule that need a version of the cluster.
var ruleGates = []struct {
	what    string
	version uint32
	isIn    func(*entry.Rule) bool
}{
	{"a rule about indexes", protocol.LineIndexes, func(r *entry.Rule) bool { return r.Index != nil }},
	{"a retention", protocol.Retention, func(r *entry.Rule) bool { return r.Retention != 0 }},
}

func (s *Service) checkRuleGates(ctx context.Context, rules []*entry.Rule) error {
	for _, gate := range ruleGates {
		if !slices.ContainsFunc(rules, gate.isIn) {
			continue
		}
		current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
		if err != nil {
			return err
		} else if !current.Allows(gate.version) {
			return fmt.Errorf(`%w: %s needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
				roster.ErrRefused, gate.what, gate.version)
		}
	}
	return nil
}
