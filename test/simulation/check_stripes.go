package simulation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inventory"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/slab"
	"fernhill.example/quarry/internal/storage/store"
)

// coldCode is what cold data must end up in on the stores that are left, worked
// out from the documents' rule.
func coldCode(stores []*machine) entry.Code {
	counting := func(mostInRack int) (count int) {
		inRack := map[string]int{}
		for _, m := range stores {
			if domain := cmp.Or(m.zone, m.Rack); !m.lost && inRack[domain] < mostInRack {
				inRack[domain]++
				count++
			}
		}
		return count
	}
	switch {
	case counting(3) >= 9:
		return entry.Code_CODE_6_3
	case counting(2) >= 6:
		return entry.Code_CODE_4_2
	}
	return entry.Code_CODE_COPIES
}

// resumeIfStranded ends a pause of repacking if a stripe is too wide for the stores that
// stay, as only the repacker can move that. Any other change or repair must end without it.
func (c *cluster) resumeIfStranded() error {
	lasting := coldCode(slices.DeleteFunc(c.with(config.Store), func(m *machine) bool { return m.succeeded }))
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		return g.Meta.EachShard(func(shard uint32) error {
			return g.Inspector.EachPage(ctx, shard, func(slabs []*catalog.Slab) error {
				if !slices.ContainsFunc(slabs, func(slab *catalog.Slab) bool { return slab.Code > lasting }) {
					return nil
				}
				c.record.exercised["check: a stripe too wide for the stores left"]++
				return g.Repacker.Resume(ctx)
			})
		})
	})
}

// moveBetweenTiers is a client that keeps most files cold, in a cluster that has
// stores enough for it to matter.
func (l *load) moveBetweenTiers() {
	if !coldCode(l.bulkStores()).Striped() {
		return
	}
	for l.sleepIntoBurst(); l.world.Elapsed() < l.end; l.sleepIntoBurst() {
		o := newOperation(kindChange, l.world.Rand().IntN(l.families), l.world.Rand().IntN(familyNames))
		o.request.Verb, o.request.IdempotencyKey = catalog.Verb_VERB_SET_TIER, fmt.Sprint(l.world.Rand().Uint64())
		if l.world.Chance(0.8) {
			o.request.Tier = entry.Tier_TIER_COLD
		}
		l.perform(o)
		l.attempt(newOperation(kindLayout, o.family, l.world.Rand().IntN(familyNames)))
	}
}

// tiered says which file's bytes have not yet followed its tier.
func (l *load) tiered() error {
	names, cold := slices.Clone(l.leftovers), coldCode(l.bulkStores())
	for i := range l.families * familyNames {
		names = append(names, fileName(i/familyNames, i%familyNames))
	}
	for _, name := range names {
		layout := l.retry(&operation{kind: kindLayout, request: files.Request{Name: name}})
		for _, piece := range layout.pieces {
			// A stripe that has fragments on SSDs may be wider than the hard disks alone allow.
			fitting := min(max(piece.Chunk.Code, cold), coldCode(l.with(config.Store)))
			want := map[entry.Tier]entry.Code{entry.Tier_TIER_COLD: fitting}[layout.tier]
			if piece.Chunk.Code != want || len(piece.Stores) != want.Width() {
				return fmt.Errorf("%s is %v, but in the wrong code: %v on %v", name, layout.tier, piece.Chunk.Code, piece.Stores)
			}
			l.record.exercised["check: settled in "+want.Label()]++
		}
	}
	return nil
}

// checkRacks holds that losing a rack, or a zone of the founding, would lose nothing: of each piece whenever a
// layout is seen, and of every slab in the end.
func (c *cluster) checkRacks(code entry.Code, stores []string) {
	inRack, inZone := map[string]int{}, map[string]int{}
	for _, m := range c.machines {
		if m.Zone != "" && slices.Contains(stores, m.Name) {
			if inZone[m.Zone]++; inZone[m.Zone] > code.FailuresTolerated() {
				c.world.Fail(fmt.Errorf("the zone %s has too much of %s on %v", m.Zone, code.Label(), stores))
			}
		}
		if code.Striped() && slices.Contains(stores, m.Name) {
			if inRack[m.Rack]++; inRack[m.Rack] > code.FailuresTolerated() {
				c.world.Fail(fmt.Errorf("%s has too many fragments of %s on %v", m.Rack, code.Label(), stores))
			}
		}
	}
}

// verifyStripe checks what no store can: that each fragment is what the others say it should be.
func (c *cluster) verifyStripe(ctx context.Context, stores store.Client, record *catalog.Slab) (err error) {
	copies, holders := make([][]byte, len(record.Copies)), make([]string, len(record.Copies))
	for i, held := range record.Copies {
		holders[i] = held.Store
		request := &store.ReadRequest{Id: inventory.CopyID(record, held), Offsets: []int64{0}, Lengths: []int64{record.Length}}
		if copies[i], err = stores.Read(ctx, storeTarget(held), request); err != nil {
			return err
		}
	}
	c.checkRacks(record.Code, holders)
	stripe := c.coder.Stripe(record.Code, record.Id)
	for offset := int64(0); offset < record.Length; {
		if gap := slices.IndexFunc(record.Gaps, func(g *catalog.Gap) bool { return g.Offset == offset }); gap >= 0 {
			offset += record.Gaps[gap].Length
			c.record.exercised["check: gap in a stripe"]++
			continue
		}
		for i := range copies {
			others := make([][]byte, len(copies))
			for j := range copies {
				if j != i {
					others[j] = copies[j][offset:]
				}
			}
			if own := stripe.Payload(i, offset, copies[i][offset:]); own == nil || !bytes.Equal(own, stripe.Recover(i, offset, others)) {
				return fmt.Errorf("fragment %d disagrees with the others at %d in %v", i, offset, record)
			}
		}
		offset += slab.FrameLength(copies[0][offset:])
	}
	if record.NextCopy > uint32(len(copies)) {
		c.record.exercised["check: mended stripe"]++
	}
	return nil
}
