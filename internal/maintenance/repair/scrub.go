package repair

import (
	"context"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// scrubBytesPerSecond is each store's least share. It reads 10 TB in a month.
	scrubBytesPerSecond = 4 << 20
	leastScrubPause     = 50 * time.Millisecond
	scrubRoundPause     = 30 * time.Second
	// leastHardDiskBytes is what a short copy on a hard disk counts for, as it costs a seek all the same.
	leastHardDiskBytes = 1 << 20
	// mostScrubTries is how often the scrub comes back to a slab for a store that did not answer. The next round may be a month away.
	mostScrubTries = 4
)

// scrub reads every copy of every slab of the shards that this node leads, slowly, for as long as some stores may not do that themselves (selfscrub.go).
// A shard remembers how far it has come, so that a change of leader starves no slab.
func (r *Repairer) scrub(ctx context.Context) {
	tries := make([]int, r.Meta.Shards())
	task.Poll(ctx, r.Runtime, scrubRoundPause, r.Meta.Shards(), func(i int) func() {
		if r.Meta.Roster().Allows(protocol.SelfScrub) {
			return nil
		}
		return func() {
			for more := true; more; {
				more = r.scrubPage(ctx, uint32(i+1), &tries[i])
			}
		}
	})
}

// scrubPage counts in tries how often the next slab could not be checked.
func (r *Repairer) scrubPage(ctx context.Context, shard uint32, tries *int) (more bool) {
	answer, leading := r.local.Peek(shard, &catalog.Query{Kind: &catalog.Query_Unscrubbed{Unscrubbed: &catalog.Page{}}})
	if !leading || ctx.Err() != nil || len(answer.Slabs) == 0 && answer.Summary.ScrubbedTo == 0 {
		return false
	}
	perSecond := scrubBytesPerSecond * len(r.Meta.Roster().WithRole(config.Store)) / r.Meta.Shards()
	var commands []*catalog.Command
	var reached uint64
	began := r.Runtime.Elapsed()
	for _, slab := range answer.Slabs {
		// Slabs that are not sealed are read too: with a store down and none to spare, they stay unsealed.
		if !slab.Final() {
			reached = slab.Id
			continue
		}
		p := r.verify(ctx, slab)
		if len(p.bad) == 0 && p.good < len(slices.DeleteFunc(slab.Stores(), r.overdue)) {
			if *tries++; *tries < mostScrubTries {
				break
			}
			r.logger.Warn("the scrub passes over a copy that its store does not verify", "slab", slab.Id)
		}
		if reached, *tries = slab.Id, 0; len(p.bad) > 0 {
			commands = append(commands, &catalog.Command{Kind: &catalog.Command_SuspectSlab{SuspectSlab: slab.Id}})
			break
		}
		pause := flow.Cost(r.scrubBytes(slab), float64(perSecond))
		if !task.Sleep(ctx, r.Runtime, max(pause, leastScrubPause)) || r.Runtime.Elapsed()-began > scrubRoundPause {
			break
		}
	}
	if reached == 0 && len(answer.Slabs) > 0 {
		return false
	}
	_, err := r.Meta.DoAll(ctx, shard, append(commands, &catalog.Command{Kind: &catalog.Command_ScrubbedTo{ScrubbedTo: reached}}))
	return err == nil && reached != 0 && *tries == 0
}

func (r *Repairer) scrubBytes(slab *catalog.Slab) (bytes int64) {
	for _, held := range slab.Copies {
		if bytes += slab.Length; r.Meta.Roster().Node(held.Store).GetHardDisk() {
			bytes += max(leastHardDiskBytes-slab.Length, 0)
		}
	}
	return bytes
}

// verify has each store check all frames of its copy.
func (r *Repairer) verify(ctx context.Context, slab *catalog.Slab) checkedSlab {
	p := checkedSlab{slab: slab}
	for _, held := range slab.Copies {
		if !r.inStanding(held.Store) {
			continue
		}
		address, shape := r.address(held), inventory.Shape(slab, held)
		verify := func(ctx context.Context) error { return r.Stores.Verify(ctx, address, shape) }
		switch err := r.whileProgressing(ctx, held, shape.Id, verify, func(context.Context) {}); {
		case lacksFrames(err):
			p.bad = append(p.bad, held)
		case err == nil:
			p.good++
			if len(slab.Gaps) > 0 {
				_ = r.seal(ctx, slab, held) // In case an old disk brought back what was punched out.
			}
		}
	}
	return p
}
