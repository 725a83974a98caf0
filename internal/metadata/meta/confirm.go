package meta

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// ConfirmRules lets a shard's rules end the files that were due by a time, which its clock must have reached before the call.
// If the root group has newer rules, the shard gets those first. See catalog/confirm.go.
func (c *Client) ConfirmRules(ctx context.Context, shard uint32, asOf int64) error {
	current, err := c.refreshRules(ctx)
	if err != nil {
		return fmt.Errorf("cannot tell what the newest rules mean for a file: %w", err)
	}
	confirm := &catalog.Command{Kind: &catalog.Command_ConfirmRules{ConfirmRules: &catalog.ConfirmRules{Revision: current.RuleSet.GetRevision(), AsOf: asOf}}}
	result, err := c.doAsStep(ctx, shard, confirm)
	if result.GetOutcome() == catalog.Outcome_OUTCOME_STALE_RULES {
		_, err = c.DoAll(ctx, shard, []*catalog.Command{{Kind: &catalog.Command_AdoptRules{AdoptRules: current.RuleSet}}, confirm})
	}
	return err
}

// onlyWhileUp marks the context of a call that makes no further attempt once its group is down.
type onlyWhileUp struct{}

type impatient struct{}

// ImpatientForRules has ConfirmRules wait out an election, but no outage. It is for a read that holds permits which others need.
// The heartbeats notice when the root group is back.
func ImpatientForRules(ctx context.Context) context.Context {
	return context.WithValue(ctx, impatient{}, true)
}

func (c *Client) refreshRules(ctx context.Context) (*roster.Roster, error) {
	if ctx.Value(impatient{}) == nil {
		return c.RefreshRoster(ctx)
	}
	if err := c.CheckUp(roster.RootGroup); err != nil {
		return nil, err
	}
	return c.RefreshRoster(context.WithValue(ctx, onlyWhileUp{}, true))
}
