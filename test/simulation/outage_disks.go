package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/maintenance/inspect"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/node"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/placement"
	"fernhill.example/quarry/internal/storage/store"
)

// awaitRepair waits as an operator does before taking the next disk: until neither the status
// nor fsck has anything to say, but about the given stores.
func (n *nemesis) awaitRepair(dead ...*machine) error {
	return n.await(n.world.Elapsed()+2*reclaimedWithin, func() error {
		n.sleep(10 * time.Second)
		return n.tell(func(ctx context.Context, g *node.Gateway) error {
			if err := g.Repacker.Resume(ctx); err != nil {
				return err
			}
			problems := slices.DeleteFunc(g.Inspector.Status(ctx).Problems, func(p inspect.Problem) bool {
				return slices.ContainsFunc(n.machines, func(m *machine) bool { return (m.lost || slices.Contains(dead, m)) && m.isNamedBy(p) })
			})
			found, err := g.Inspector.Fsck(ctx)
			if err == nil && (len(problems) > 0 || found.MissingChunks > 0 || found.UnderReplicatedChunks > 0) {
				return fmt.Errorf("after an outage, fsck still finds %+v, and the status %+v", found, problems)
			}
			return err
		})
	})
}

// vouchForFolders gives the word that the status asks for an hour after three stores have got new disks. Repacks may
// wait until then. With fewer new disks, they must go on without it.
func (n *nemesis) vouchForFolders() {
	const mark = store.WitnessFile + ".emptied"
	marked := slices.DeleteFunc(n.with(config.Store), func(m *machine) bool {
		_, err := m.disk.Mount(n.director).Stat(mark)
		return err != nil
	})
	if len(marked) < placement.Copies {
		return
	}
	for _, m := range marked {
		dir := m.disk.Mount(n.director)
		if dir.Remove(mark) == nil {
			_ = dir.Sync() // No fault is left to fail it.
		}
	}
}

func (m *machine) isNamedBy(p inspect.Problem) bool {
	return strings.HasPrefix(p.What, m.Name+" ") || strings.HasPrefix(p.What, m.Name+"'s ")
}

// inBackground runs work while the short faults go on, and returns what waits for it.
func (n *nemesis) inBackground(work func() error) (end func()) {
	done := task.Start(n.director, func() (struct{}, error) {
		if err := work(); err != nil {
			n.world.Fail(err)
		}
		return struct{}{}, nil
	})
	return func() { _, _ = done.Result() }
}

// killDisks lets three disks die, one after the other, in ways that fail no fsync. A
// dead one is replaced only when the cluster cannot do without it.
func (n *nemesis) killDisks(time.Duration) (end func()) {
	return n.inBackground(func() error {
		stores := n.with(config.Store)
		var dead []*machine
		var replacements []func()
		replaceAll := func() {
			task.All(n.director, replacements...)
			dead, replacements = nil, nil
		}
		defer replaceAll()
		for _, i := range n.world.Rand().Perm(len(stores))[:placement.Copies] {
			m, cured := stores[i], stores[i].ail()
			*oneOf(n.world, &m.disk.Dead, &m.disk.ReadOnly, &m.disk.Hung) = true
			n.note("%s's disk: dead %t, read-only %t, hung %t", m.Name, m.disk.Dead, m.disk.ReadOnly, m.disk.Hung)
			dead, replacements = append(dead, m), append(replacements, func() {
				m.replace(newStorage(n.world))
				cured()
			})
			if err := n.await(n.world.Elapsed()+5*time.Minute, func() error { return n.isNamed(m) }); err != nil {
				return err
			}
			if n.sleep(90 * time.Second); len(stores)-len(dead) < placement.Copies || 2*len(dead) >= len(stores) {
				replaceAll()
			}
			if err := n.awaitRepair(dead...); err != nil {
				return err
			}
		}
		return nil
	})
}

func (n *nemesis) isNamed(m *machine) error {
	return n.tell(func(ctx context.Context, g *node.Gateway) error {
		if problems := g.Inspector.Status(ctx).Problems; !slices.ContainsFunc(problems, m.isNamedBy) {
			return fmt.Errorf("the status overlooks the dead disk of %s: %+v", m.Name, problems)
		}
		return nil
	})
}

// replaceDisksUnderUpload gives new disks to some or all of the stores that have the first chunk of a body which is still arriving.
// The upload may fail. If it does not, it must have all its copies, and so outlive two more disks.
func (n *nemesis) replaceDisksUnderUpload(time.Duration) (end func()) {
	return n.inBackground(func() error {
		const name = "default/long"
		var data []byte
		for len(data) < chunks.MaxLength+1000 {
			data = binary.LittleEndian.AppendUint64(data, n.world.Rand().Uint64())
		}
		stalled := true
		upload := task.Start(n.director, func() (*catalog.Info, error) {
			return ask(n.anyGateway(), time.Hour, func(ctx context.Context, g *node.Gateway) (*catalog.Info, error) {
				body := stallingBody(ctx, data, func() {
					for stalled && task.Sleep(ctx, g.Runtime, time.Second) {
					}
				})
				return g.Files.Change(ctx, &files.Request{Verb: catalog.Verb_VERB_PUT, Name: name, Body: body, Length: int64(len(data))})
			})
		})
		n.sleepBetween(5*time.Second, 2*time.Minute)
		fullest := n.with(config.Store)
		slices.SortStableFunc(fullest, func(a, b *machine) int { return int(b.disk.UsedBytes() - a.disk.UsedBytes()) })
		replaced := oneOf(n.world, 1, 2, 3)
		for _, m := range fullest[:replaced] {
			if err := n.replaceDisks(m); err != nil {
				return err
			}
		}
		stalled = false
		if _, err := upload.Result(); err == nil {
			if err = errors.Join(n.replaceDisks(fullest[replaced:placement.Copies]...), n.expect(name, data)); err != nil {
				return fmt.Errorf("a long upload was acknowledged without its copies: %w", err)
			}
			n.record.exercised["check: upload that outlasted a disk"]++
		}
		n.sleep(time.Minute) // An upload that has got no answer may still take effect.
		n.retry(&operation{kind: kindChange, request: files.Request{Verb: catalog.Verb_VERB_DELETE, Name: name}})
		return nil
	})
}

func (n *nemesis) replaceDisks(stores ...*machine) error {
	for _, m := range stores {
		n.note("%s gets an empty disk", m.Name)
		m.replace(newStorage(n.world))
		m.start()
	}
	return n.awaitRepair()
}

func (n *nemesis) expect(name string, data []byte) error {
	return n.await(n.world.Elapsed()+5*time.Minute, func() error {
		got := n.attempt(&operation{kind: kindRead, request: files.Request{Name: name}})
		if got.conclusive() && got.read != (content{}).overwritten(0, data).fingerprint {
			n.world.Fail(fmt.Errorf("%s gives another answer than was written: {%v}", name, got.info))
		}
		return got.err
	})
}
