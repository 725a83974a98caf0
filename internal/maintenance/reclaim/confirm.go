package reclaim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/codec"
)

const (
	// primersEnd is when the last record that was primed with some text has been written.
	primersEnd = codec.PrimerLife + 5*time.Second
	// The pause between two looks grows with the wait, and with how long a look takes.
	longestLookPause = 10 * time.Second
	purgeTimeout     = 2 * time.Minute
	purgesAtOnce     = 32
)

// Confirmer follows an operator's reclaim until no store has a byte that was deleted before it: see journal/confirmed-reclaims.md.
// It runs in the leader of catalog.ReclaimShard. That shard records what it waits for, and then that it is done.
// Each step waits only for what exists when it begins, so a busy cluster gets through too. A new leader starts over.
type Confirmer struct {
	inventory.Checker
	Local meta.Local
}

// Run works until ctx ends.
func (c Confirmer) Run(ctx context.Context) {
	for task.Sleep(ctx, c.Runtime, task.ToGrain(c.Runtime, passPause)) {
		if request := c.request(); request != nil {
			(&confirmation{Confirmer: c, askedAt: request.ReclaimAskedAt, said: request.ReclaimWaitsFor}).run(ctx)
		}
	}
}

// request returns the shard's summary if this node has a reclaim to follow.
func (c Confirmer) request() *catalog.Summary {
	if _, leading := c.Local.Leading(catalog.ReclaimShard); !leading || !c.Meta.Roster().Allows(protocol.ConfirmedReclaims) {
		return nil
	}
	answer, _ := c.Local.Peek(catalog.ReclaimShard, catalog.SummaryQuery())
	if summary := answer.GetSummary(); summary.GetReclaimAskedAt() != 0 && !summary.Reclaimed {
		return summary
	}
	return nil
}

type confirmation struct {
	Confirmer
	askedAt int64
	// said is what the shard has on record that it waits for.
	said string
}

// look returns what a step still waits for, or "" once it is over.
type look func(ctx context.Context) (waitsFor string, err error)

var errAskedAgain = errors.New("a later request has reached some shard")

func (c *confirmation) run(ctx context.Context) {
	primersEndAt, slabs := c.Runtime.Elapsed()+primersEnd, &slabWatch{Checker: c.Checker, scannedTo: make([]uint64, c.Meta.Shards())}
	var requests []*catalog.Answer
	for _, step := range []look{
		// A shard may not know yet of all that has been deleted: a rename's victim lies in another, and rules come from the root group.
		func(ctx context.Context) (_ string, err error) {
			requests, err = c.Summaries(ctx)
			return "", err
		},
		c.errandsOver(),
		func(ctx context.Context) (string, error) { return "", c.begin(ctx, requests) },
		c.sweepsOver,
		c.holdsGone,
		// Any staging slab of the time may have deleted bytes, and those of the next seconds may have them in a primer.
		func(context.Context) (string, error) {
			return causeIf(c.Runtime.Elapsed() < primersEndAt, "the gateways to stop compressing with samples of earlier appends"), nil
		},
		c.errandsOver(),
		slabs.scan,
		slabs.stagingGone,
		// Only now has each repack ended that may have copied the bytes before its swap was refused.
		slabs.scan,
		slabs.scanLeftUploads,
		slabs.othersSealed,
		// A store may fetch a copy from another that has yet to delete it. The second round finds that.
		c.storesPurged(),
		c.storesPurged(),
		func(ctx context.Context) (string, error) { return "", c.report(ctx, "") },
	} {
		if !c.await(ctx, step) {
			return
		}
	}
}

func causeIf(waits bool, cause string) string {
	if waits {
		return cause
	}
	return ""
}

// await reports false if this node has lost the lead, or there is a later request.
func (c *confirmation) await(ctx context.Context, step look) bool {
	for since := c.Runtime.Elapsed(); c.request().GetReclaimAskedAt() == c.askedAt; {
		began := c.Runtime.Elapsed()
		waitsFor, err := step(ctx)
		if errors.Is(err, errAskedAgain) {
			return false
		} else if err != nil {
			waitsFor = `metadata groups that do not answer: see "quarry status"`
		} else if waitsFor == "" {
			return true
		}
		if waitsFor != c.said && c.report(ctx, waitsFor) == nil {
			c.said = waitsFor
		}
		now := c.Runtime.Elapsed()
		if !task.Sleep(ctx, c.Runtime, passPause+min((now-since)/32, longestLookPause)+min(4*(now-began), time.Minute)) {
			break
		}
	}
	return false
}

func (c *confirmation) report(ctx context.Context, waitsFor string) error {
	report := &catalog.ReclaimReport{AskedAt: c.askedAt, WaitsFor: waitsFor}
	_, err := c.Meta.Do(ctx, catalog.ReclaimShard, &catalog.Command{Kind: &catalog.Command_ReportReclaim{ReportReclaim: report}})
	return err
}

// errandsOver waits for the shards to take the present rules, end their present transactions, and deliver what their outboxes have.
func (c *confirmation) errandsOver() look {
	var current *roster.Roster
	lastIDs, over := make([]uint64, c.Meta.Shards()), make([]bool, c.Meta.Shards())
	return func(ctx context.Context) (string, error) {
		if current == nil {
			refreshed, err := c.Meta.RefreshRoster(ctx)
			if err != nil {
				return "", err
			}
			current = refreshed
		}
		err := c.Meta.EachShard(func(shard uint32) error {
			if over[shard-1] {
				return nil
			}
			answer, err := c.Meta.Ask(ctx, shard, &catalog.Query{Kind: &catalog.Query_Errands{Errands: &catalog.Page{}}})
			if errands := answer.GetErrands(); errands != nil {
				lastIDs[shard-1] = cmp.Or(lastIDs[shard-1], errands.LastId)
				over[shard-1] = errands.OldestId > lastIDs[shard-1] && errands.RulesRevision >= current.RuleSet.GetRevision()
			}
			return err
		})
		return causeIf(slices.Contains(over, false), "the shards to tell each other of renames, rules and emptied slabs"), err
	}
}

// begin takes summaries from before the errands were waited for, and lets the shards go on with the requests that they had then.
func (c *confirmation) begin(ctx context.Context, requests []*catalog.Answer) error {
	return c.Meta.EachShard(func(shard uint32) (err error) {
		if summary := requests[shard-1].GetSummary(); !summary.BeganReclaim() {
			_, err = c.Meta.Do(ctx, shard, &catalog.Command{Kind: &catalog.Command_BeginReclaim{BeginReclaim: summary.GetReclaimAskedAt()}})
		}
		return err
	})
}

func (c *confirmation) sweepsOver(ctx context.Context) (waitsFor string, _ error) {
	answers, err := c.Summaries(ctx)
	if err != nil {
		return "", err
	}
	for _, answer := range answers {
		switch summary := answer.GetSummary(); {
		case !summary.BeganReclaim():
			return "", errAskedAgain
		case summary.ReclaimBefore != 0:
		case summary.RuleWalk != nil:
			waitsFor = "the shards to apply a change of rules to all their files"
		default:
			waitsFor = cmp.Or(waitsFor, "the shards to remove the files that have expired or were deleted")
		}
	}
	return waitsFor, nil
}

// holdsGone leaves it to the status to look into why some are left.
func (c *confirmation) holdsGone(ctx context.Context) (string, error) {
	if waitsFor, err := c.sweepsOver(ctx); waitsFor != "" || err != nil {
		return waitsFor, err
	}
	var left bool
	err := c.EachHoldToReclaim(ctx, func(hold *catalog.Hold, _ bool) { left = left || !hold.Staged })
	return causeIf(left, "the slabs with deleted bytes to be emptied and released"), err
}

// storesPurged has each store delete what no record wants. One that is down keeps its bytes, so it is waited for.
func (c *confirmation) storesPurged() look {
	purged := map[string]bool{}
	return func(ctx context.Context) (string, error) {
		left := slices.DeleteFunc(c.Meta.Roster().WithRole(config.Store), func(n *roster.Node) bool { return purged[n.Name] })
		confirmed := make([]bool, len(left))
		task.Each(c.Runtime, len(left), purgesAtOnce, func(i int) {
			ctx, cancel := c.Runtime.WithTimeout(ctx, purgeTimeout)
			defer cancel()
			confirmed[i] = left[i].Serving() && c.Stores.Purge(ctx, left[i].Target()) == nil
		})
		var down, busy []string
		for i, n := range left {
			if purged[n.Name] = confirmed[i]; !n.Serving() {
				down = append(down, n.Name)
			} else if !confirmed[i] {
				busy = append(busy, n.Name)
			}
		}
		return cmp.Or(storesDown(down), causeIf(len(busy) > 0, inventory.ListNames(busy)+" to confirm that the bytes are deleted")), nil
	}
}

func storesDown(names []string) string {
	return causeIf(len(names) > 0, "stores that are down, and may have the bytes until they are back or removed: "+inventory.ListNames(names))
}
