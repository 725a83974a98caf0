package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// A backup needs to know only how much it has of each file, not where that lies. So that a start need not read
// weeks of indexes to learn that, a round now and then writes it down as a summary. Nothing else reads those.

// A summary is due once the indexes since the last have so many times as many versions as it would, and take long enough to read.
const summaryAfterFactor, summaryAfterVersions = 20, 1 << 18

// resume goes on from the newest index that is sound. If that cannot be read, all is copied again.
func (a *Archive) resume(ctx context.Context, h *history, warn func(error)) (_ *chain, err error) {
	c := a.beginChain(h)
	beginAgain := func() {
		c.state.close()
		c = a.beginChain(h)
	}
	defer func() {
		if err != nil {
			c.state.close()
		}
	}()
	roots, newest := h.roots()
	for _, i := range slices.Backward(h.kept()) {
		if _, missing := h.ancestry(i); roots[i] < newest || missing == "" && !h.sound(i) {
			continue
		}
		shortened, err := a.withSummaries(ctx, h)
		if err != nil {
			return nil, err
		}
		if h.sound(i) {
			err = a.replay(ctx, shortened, i, c.state)
		}
		if err == nil && (!h.sound(i) || len(c.state.damage) > 0) { // A damaged summary costs only time.
			beginAgain()
			err = a.replay(ctx, h, i, c.state)
		}
		if err != nil {
			return nil, err
		}
		if c.head, c.summarized = h.indexes[i], c.state.count; len(c.state.damage) == 0 {
			return c, a.completeIndex(ctx, c.head)
		}
		warn(fmt.Errorf("all files are copied again, because %w", c.state.damage[0]))
		cluster := c.state.Cluster
		beginAgain()
		c.state.Cluster = cluster
		break
	}
	return c, nil
}

// withSummaries returns a history in which summaries stand in as bases do.
func (a *Archive) withSummaries(ctx context.Context, h *history) (*history, error) {
	summaries, err := a.store.List(ctx, summaryFolder)
	shortened := &history{indexes: h.indexes, ids: h.ids, bases: map[id]indexName{}}
	maps.Copy(shortened.bases, h.bases)
	for _, i := range summaries {
		shortened.bases[id(i)] = indexName{id: id(i), kind: summaryKind}
	}
	return shortened, err
}

// summarize follows a point, when no lines are pending.
func (c *chain) summarize(ctx context.Context) error {
	if c.state.lines-c.summarized < max(summaryAfterFactor*c.state.count, summaryAfterVersions) {
		return nil
	}
	return c.writeSummary(ctx)
}

func (c *chain) writeSummary(ctx context.Context) error {
	c.summarized = c.state.lines
	sent, err := c.archive.writeIndex(ctx, indexName{id: c.head.id, kind: summaryKind}, c.state.header, c.state.writeBase)
	c.sent += sent
	return err
}

// deleteSummaries leaves the newest, if that is of an index which is kept.
func (a *Archive) deleteSummaries(ctx context.Context, h *history) error {
	summaries, err := a.store.List(ctx, summaryFolder)
	summaries = slices.DeleteFunc(summaries, func(name string) bool { return !id(name).valid() })
	if slices.Sort(summaries); len(summaries) > 0 && id(summaries[len(summaries)-1]) >= h.prunedBefore {
		summaries = summaries[:len(summaries)-1]
	}
	return errors.Join(err, eachAtOnce(summaries, func(name string) error { return a.store.Delete(ctx, summaryFolder+"/"+name) }))
}
