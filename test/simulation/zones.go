package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
)

const (
	zoneCount = 3
	// servesAgainWithin is how long the loss of a zone may interrupt the service.
	servesAgainWithin = 20 * time.Second

	servedWithoutZone = "check: served without a zone"
	zonesGivenLate    = "zones: given amid faults"
	zoneStruck        = "fault: a whole zone"
)

// RunInZones is Run in three zones, which also fail whole. Every other seed begins without zones, and is given them amid the faults.
func RunInZones(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		late := seed%2 == 0
		if late {
			c.dealZones()
		} else {
			c.foundInZones()
		}
		return direct(c, func(n *nemesis) []func() error {
			given, struck := !late, false
			if late {
				n.director.Go(func() { n.giveZones(); given = true })
			} else {
				n.serveWithoutZone()
			}
			n.director.Go(func() { n.strikeZones(); struck = true })
			n.run()
			for !struck {
				n.sleep(time.Second)
			}
			return []func() error{func() error {
				if !given {
					return errors.New("the cluster has not taken its zones")
				}
				return errors.Join(n.resumeIfStranded(), n.spreadOverZones())
			}}
		})
	})
}

func (c *cluster) foundInZones() {
	c.dealZones()
	for _, m := range c.machines {
		m.Zone, c.config.Founders[m.ID-1].Zone = m.zone, m.zone
	}
}

// dealZones gives each zone three stores or more, so that none is gone for good with the two that may be lost.
func (c *cluster) dealZones() {
	zoneOf := map[string]string{}
	for _, role := range []config.Role{config.Meta, config.Store, config.Gateway, config.Repacker} {
		for i, m := range c.with(role) {
			if zoneOf[m.Rack] == "" {
				zoneOf[m.Rack] = fmt.Sprint("zone-", i%zoneCount)
			}
			m.zone = zoneOf[m.Rack]
		}
	}
	for i := range zoneCount {
		for zone := fmt.Sprint("zone-", i); len(inZone(c.with(config.Store), zone)) < config.MinStores; {
			name := fmt.Sprint("store-", len(c.with(config.Store))+1)
			c.addFounder(name, config.Store, name)
			c.machines[len(c.machines)-1].zone = zone
		}
	}
}

func inZone(machines []*machine, zone string) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.zone != zone })
}

func (n *nemesis) giveZones() {
	racksIn := map[string][]string{}
	for _, m := range n.machines {
		racksIn[m.zone] = append(racksIn[m.zone], m.Rack)
	}
	n.sleepBetween(0, n.end-n.world.Elapsed())
	for n.tell(func(ctx context.Context, g *node.Gateway) error { return g.Operator().SetZones(ctx, racksIn) }) != nil {
		n.sleep(time.Second)
	}
	n.record.exercised[zonesGivenLate]++
}

// strikeZone cuts the power of all machines in a zone, freezes them, or cuts them off from the other zones.
func (n *nemesis) strikeZone() (zone string, end func()) {
	zone = fmt.Sprint("zone-", n.world.Rand().IntN(zoneCount))
	n.note("fault: all of %s", zone)
	n.record.exercised[zoneStruck]++
	struck, how := inZone(n.machines, zone), n.world.Rand().IntN(3)
	over := n.disturb(struck...)
	var ends []func()
	for _, m := range struck {
		switch how {
		case 0:
			m.cutPower()
			ends = append(ends, m.start)
		case 1:
			ends = append(ends, n.freeze(m))
		default:
			out, in := n.around(m)
			ends = append(ends, n.cut(slices.DeleteFunc(append(out, in...), func(d direction) bool { return d.from.zone == d.to.zone })))
		}
	}
	return zone, func() {
		for _, end := range ends {
			end()
		}
		over()
	}
}

func (n *nemesis) strikeZones() {
	for n.sleepBetween(0, 30*time.Second); n.world.Elapsed() < n.end; n.sleepBetween(0, 30*time.Second) {
		_, end := n.strikeZone()
		n.endure()
		end()
	}
}

// serveWithoutZone holds row 1 of the fault model: with no other fault, each shard takes a write and reads it back.
func (n *nemesis) serveWithoutZone() {
	n.sleepBetween(0, 15*time.Second)
	zone, end := n.strikeZone()
	defer end()
	n.sleep(servesAgainWithin)
	gateways := n.with(config.Gateway)
	gateway := gateways[slices.IndexFunc(gateways, func(m *machine) bool { return m.zone != zone })]
	for i := range 4 * n.config.Shards {
		if _, err := ask(gateway, 5*time.Second, func(ctx context.Context, g *node.Gateway) (struct{}, error) {
			return struct{}{}, writeReadAndDelete(ctx, g, fmt.Sprint("default/probe/", i))
		}); err != nil {
			n.world.Fail(fmt.Errorf("without %s, the cluster does not serve: %w", zone, err))
		}
	}
	n.record.exercised[servedWithoutZone]++
}

func writeReadAndDelete(ctx context.Context, g *node.Gateway, name string) error {
	if _, err := g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Body: strings.NewReader(name), Length: int64(len(name))}); err != nil {
		return err
	}
	reader, err := g.Files.Open(ctx, name, files.Whole)
	if err != nil {
		return err
	}
	defer reader.Close()
	var content strings.Builder
	if _, err := reader.WriteTo(&content); err != nil || content.String() != name {
		return errors.Join(err, fmt.Errorf("%s has %q", name, content.String()))
	}
	_, err = g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name})
	return err
}

// spreadOverZones holds that in the end each slab has a third of its copies in each zone, and each group a majority without any.
func (c *cluster) spreadOverZones() error {
	return c.tell(func(ctx context.Context, g *node.Gateway) error {
		fullest := func(is func(*machine) bool) (most int) {
			counts := map[string]int{}
			for _, m := range c.machines {
				if is(m) {
					counts[m.zone]++
					most = max(most, counts[m.zone])
				}
			}
			return most
		}
		current := g.Meta.Roster()
		for _, group := range current.Groups {
			if 2*fullest(func(m *machine) bool { return slices.Contains(group.Replicas, m.ID) }) > len(group.Replicas) {
				return fmt.Errorf("one zone has most of %v", group)
			}
		}
		if panel := current.PlannedPanel(0); 2*fullest(func(m *machine) bool { return slices.Contains(panel, m.Name) }) > len(panel) {
			return fmt.Errorf("one zone has most of the panel %v", panel)
		}
		return g.Meta.EachShard(func(shard uint32) error {
			return g.Inspector.EachPage(ctx, shard, func(slabs []*catalog.Slab) error {
				for _, slab := range slabs {
					if slab.Final() && zoneCount*fullest(func(m *machine) bool { return slices.Contains(slab.Stores(), m.Name) }) > len(slab.Copies) {
						return fmt.Errorf("one zone has too much of %v", slab)
					}
				}
				return nil
			})
		})
	})
}
