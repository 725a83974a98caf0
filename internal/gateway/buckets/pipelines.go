package buckets

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// checkPipelines is the gate of protocol.RefusedPipelines. It returns the change of settings that may be sent.
func (s *Service) checkPipelines(ctx context.Context, change *entry.BucketSettings) (*entry.BucketSettings, error) {
	if change == nil || change.IgnorePipelines == nil {
		return change, nil
	}
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	switch {
	case err != nil || current.Allows(protocol.RefusedPipelines):
		return change, err
	case !*change.IgnorePipelines:
		return nil, fmt.Errorf(`%w: refusing pipelines needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
			roster.ErrRefused, protocol.RefusedPipelines)
	}
	change = change.CloneVT()
	change.IgnorePipelines = nil // Every bucket ignores them until then, and gets the setting afterwards.
	return change, nil
}
