package meta

import (
	"context"
	"fmt"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// A log entry has a budget of work (catalog/budget.go), so some things take several.

// DoEach applies commands at least once, in no particular order. It sends those again that
// their log entry had no budget left for. After an error, a result is nil unless it is known.
func (c *Client) DoEach(ctx context.Context, shard uint32, commands []*catalog.Command) ([]*catalog.Result, error) {
	reply := c.CommitEach(ctx, shard, commands)
	return reply.Each, reply.Err
}

// CommitEach is DoEach that also tells whether an attempt got no answer.
func (c *Client) CommitEach(ctx context.Context, shard uint32, commands []*catalog.Command) Reply[*catalog.Result] {
	results, uncertain := make([]*catalog.Result, len(commands)), false
	for deadline := c.rt.Elapsed() + retryTimeout; slices.Contains(results, nil); {
		if c.rt.Elapsed() > deadline {
			return Reply[*catalog.Result]{results, uncertain, unavailable(shard)}
		}
		var places []int
		var unanswered []*catalog.Command
		for i, command := range commands {
			if results[i] == nil {
				places, unanswered = append(places, i), append(unanswered, command)
			}
		}
		reply := c.Commit(ctx, shard, unanswered...)
		if uncertain = uncertain || reply.Uncertain; reply.Err != nil {
			return Reply[*catalog.Result]{results, uncertain, reply.Err}
		}
		for i, result := range reply.Each {
			if result.Outcome != catalog.Outcome_OUTCOME_BUSY {
				results[places[i]] = result
			}
		}
	}
	return Reply[*catalog.Result]{results, uncertain, nil}
}

// FinishEdit continues a file's pending edit until it is done, or until a deadline on
// the runtime's elapsed time. Zero stands for no file.
func (c *Client) FinishEdit(ctx context.Context, file uint64, deadline time.Duration) error {
	for file != 0 {
		if c.rt.Elapsed() > deadline {
			return fmt.Errorf("%w: a change to very many of the file's pieces is still being carried out", ErrUnavailable)
		}
		result, err := c.Do(ctx, entry.ShardOf(file), &catalog.Command{Kind: &catalog.Command_ContinueEdit{ContinueEdit: file}})
		if err != nil {
			return err
		}
		file = result.Editing
	}
	return nil
}
