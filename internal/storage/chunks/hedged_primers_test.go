package chunks_test

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
	"fernhill.example/quarry/internal/storage/chunks"
	"fernhill.example/quarry/internal/storage/codec"
	"fernhill.example/quarry/internal/storage/store"
	"fernhill.example/quarry/test/rig"
)

// A primer lies at another offset in each slab, and a batch may go to three of them. The faults meet stores that hold only standbys.
func TestAHedgedRecordFindsItsPrimerInTheSlabThatWon(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		rig.Play(t, rig.Shape{Stores: 5 + 2*int(seed), Shards: 2}, func(c *rig.Cluster) {
			ctx, l, random := context.Background(), newBusyLog(c), rand.New(rand.NewPCG(seed, 0))
			c.Must(c.Repacker.Pause(ctx))
			c.Carry = func(ctx context.Context, _ string, message rpc.Message) error {
				if _, ok := message.(*store.AppendRequest); ok && random.IntN(8) == 0 {
					task.Sleep(ctx, c.Runtime, time.Duration(random.IntN(38))*time.Millisecond)
				}
				return ctx.Err()
			}
			for fault := range 4 {
				l.appendPrimed(100)
				mend := troubleAStandby(l, (fault+int(seed))%4)
				l.appendPrimed(150)
				l.checkCopies()
				l.checkWithoutCachedPrimers()
				mend()
				c.Until("health", 5*time.Minute, c.Healthy)
			}
			c.Carry = nil
			c.Must(c.Repacker.Resume(ctx))
			c.Must(c.Write(catalog.Verb_VERB_DELETE, busyFile, 0, nil))
			c.Until("all copies to go", 10*time.Minute, func() bool {
				c.Sleep(time.Second)
				return !slices.ContainsFunc(c.Meta.Roster().WithRole("store"), func(n *roster.Node) bool { return len(c.Copies(n.Name)) > 0 })
			})
		})
	}
}

func (l *busyLog) appendPrimed(count int) {
	for range count {
		record := l.LogRecord(2000)
		l.Must(l.Append(busyFile, record))
		l.want = append(l.want, record...)
	}
}

// checkWithoutCachedPrimers reads each record with a client of its own.
func (l *busyLog) checkWithoutCachedPrimers() {
	var got []byte
	primed, extents := 0, l.Extents(busyFile)
	for _, x := range extents {
		reader, record := chunks.NewClient(l.Runtime, l.Meta, nil, l.Inspector.Stores, slog.New(slog.DiscardHandler)), make([]byte, x.Length)
		l.Must(reader.Read(context.Background(), []chunks.Part{{Extent: x, Into: record}}))
		if got = append(got, record...); codec.MayBePrimed(x.Chunk) {
			primed++
		}
	}
	l.Check(bytes.Equal(got, l.want), "the file is wrong")
	l.Check(primed > len(extents)/2, "only %d of %d records are primed", primed, len(extents))
}

// troubleAStandby restarts, wipes, fills or drains a store of the newest slab that is not the current one.
func troubleAStandby(l *busyLog, kind int) (mend func()) {
	extents := l.Extents(busyFile)
	current, name := l.slabs[extents[len(extents)-1].Chunk.Slab], ""
	var newest uint64
	for _, slab := range l.slabs {
		for _, other := range slab.Stores() {
			if slab.Serial > newest && !slices.Contains(current.Stores(), other) {
				name, newest = other, slab.Serial
			}
		}
	}
	l.Check(name != "", "there is no standby")
	change := func(command *roster.Command) {
		_, err := l.Meta.ChangeRoster(context.Background(), command)
		l.Must(err)
	}
	switch disk := l.Disks[name]; kind {
	case 0:
		before := disk.CapacityBytes
		disk.CapacityBytes = disk.UsedBytes()
		return func() { disk.CapacityBytes = before }
	case 1:
		change(&roster.Command{Kind: &roster.Command_Drain{Drain: name}})
		return func() { change(&roster.Command{Kind: &roster.Command_Undrain{Undrain: name}}) }
	default:
		if l.CutPower(name); kind == 2 {
			l.Wipe(name)
		}
		l.Start(name)
		return func() {}
	}
}
