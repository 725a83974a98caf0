package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const (
	// rebuiltWithin is how long a lost zone's few slabs may take.
	rebuiltWithin = 3 * time.Minute
	archiveName   = "default/archive"

	redundancyDenied = "check: the status denied that a zone can be spared"
	zoneRebuilt      = "check: a lost zone was rebuilt"
	rebuildExplained = "check: the status named what a rebuild waits for"
)

// RunShortOfRoom holds the status to its word while disks are full or nearly so. If it says that the cluster can do without
// a zone, it must serve without one. And once a zone is lost, each slab gets a spare again, or the status says what that waits for.
func RunShortOfRoom(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		c.foundInZones()
		if err := c.found(); err != nil {
			return err
		}
		n := newNemesis(c, 0)
		if err := n.writeArchive(); err != nil {
			return err
		}
		anyFull, makeRoom := n.crowdDisks()
		c.sleep(10 * time.Second)
		if status, err := n.statusFrom(c.anyGateway()); err != nil {
			return err
		} else if status.Zones.Redundant {
			n.serveWithoutZone()
		} else {
			c.record.exercised[redundancyDenied]++
		}
		c.sleep(30 * time.Second)
		err := n.loseZone(anyFull)
		if makeRoom(); err != nil {
			return err
		}
		if err := c.await(c.world.Elapsed()+reclaimedWithin, func() error { return errors.Join(c.repacked(), c.spreadOverZones()) }); err != nil {
			return err
		}
		if err := c.tell(func(ctx context.Context, g *node.Gateway) error {
			_, err := g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: archiveName})
			return err
		}); err != nil {
			return err
		}
		return c.await(c.world.Elapsed()+reclaimedWithin, c.empty)
	})
}

// writeArchive makes a cold file.
func (n *nemesis) writeArchive() error {
	data := n.noise(300 << 10)
	for range 3 {
		if err := n.tell(func(ctx context.Context, g *node.Gateway) error {
			_, err := g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_APPEND, Name: archiveName, Body: bytes.NewReader(data), Length: int64(len(data))})
			if err == nil {
				_, err = g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_SET_TIER, Name: archiveName, Tier: entry.Tier_TIER_COLD})
			}
			return err
		}); err != nil {
			return err
		}
	}
	return n.await(n.world.Elapsed()+reclaimedWithin, n.repacked)
}

// crowdDisks gives the disks unequal sizes, and nearly fills some. It may fill one, or all of a zone.
func (n *nemesis) crowdDisks() (anyFull bool, makeRoom func()) {
	stores := n.with(config.Store)
	full := oneOf(n.world, nil, nil, []*machine{n.any(config.Store)}, inZone(stores, n.any(config.Store).zone), inZone(stores, n.any(config.Store).zone))
	roomy := stores[0].disk.CapacityBytes
	for _, m := range stores {
		size := oneOf[int64](n.world, 64<<20, 256<<20, 1<<30)
		if m.disk.CapacityBytes = size; slices.Contains(full, m) {
			m.disk.OthersBytes = size * 90 / 100
		} else if n.world.Chance(0.3) {
			m.disk.OthersBytes = size * 82 / 100
		}
	}
	return len(full) > 0, func() {
		for _, m := range stores {
			m.disk.CapacityBytes = roomy
		}
	}
}

func (n *nemesis) statusFrom(gateway *machine) (inspect.Status, error) {
	return ask(gateway, time.Minute, func(ctx context.Context, g *node.Gateway) (inspect.Status, error) {
		return g.Inspector.Status(ctx), nil
	})
}

// loseZone gives up a zone, checks the rebuild, and then brings the zone back after all.
func (n *nemesis) loseZone(anyFull bool) error {
	zone, end := n.strikeZone()
	defer end()
	outside := func(m *machine) bool { return m.zone != zone }
	gateways := n.with(config.Gateway)
	gateway := gateways[slices.IndexFunc(gateways, outside)]
	tell := func(work func(context.Context, *node.Gateway) error) func() error {
		return func() error {
			_, err := ask(gateway, time.Minute, func(ctx context.Context, g *node.Gateway) (struct{}, error) { return struct{}{}, work(ctx, g) })
			return err
		}
	}
	giveUp := tell(func(ctx context.Context, g *node.Gateway) error { return g.Operator().GiveUpZone(ctx, zone) })
	if err := n.await(n.world.Elapsed()+time.Minute, giveUp); err != nil {
		return err
	}
	short := n.await(n.world.Elapsed()+rebuiltWithin, tell(func(ctx context.Context, g *node.Gateway) error {
		_, err := g.Files.Layout(ctx, archiveName, func(*catalog.Info, *entry.Entry) error { return nil }, func(piece files.PlacedExtent) error {
			left := slices.DeleteFunc(slices.Clone(piece.Stores), func(store string) bool { return g.Meta.Roster().Node(store).Zone == zone })
			if len(left) <= piece.Chunk.Code.Needed() {
				return fmt.Errorf("a lost zone has left a piece on %v, with none to spare", left)
			}
			return nil
		})
		return err
	}))
	if short == nil {
		n.record.exercised[zoneRebuilt]++
		return nil
	}
	status, err := n.statusFrom(gateway)
	names := func(cause string) bool {
		return slices.ContainsFunc(status.Problems, func(p inspect.Problem) bool { return strings.Contains(p.Doing, "wait for "+cause) })
	}
	if anyFull && names("room") || !slices.ContainsFunc(n.with(config.Repacker), outside) && names("a repacker") {
		n.record.exercised[rebuildExplained]++
		return nil
	}
	return errors.Join(short, err, fmt.Errorf("the status names no true cause: %+v", status.Problems))
}
