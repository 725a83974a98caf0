package raftgroup

import (
	"bytes"
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/kv"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/sidefile"
	"fernhill.example/quarry/internal/base/task"
)

const (
	maxSendings = 4
	// Only a whole page shows progress. So they begin short, and are cut to take about pageTime on a slow link.
	shortestPageBytes, pageBytes = 32 << 10, 1 << 20
	pageTime, pageTimeout        = 4 * time.Second, 10 * time.Second
	// resendPause spaces out snapshots that fail.
	resendPause = 500 * time.Millisecond
)

var errNotNeeded = errors.New("the sender's term is over, or the follower has caught up or is silent")

func (g *group) startSending(to uint64) {
	if _, started := g.sendingTo[to]; started {
		g.node.ReportSnapshot(to, raft.SnapshotFailure)
		return
	}
	g.sendingTo[to] = false
	h, first := g.host, &Page{From: g.self, Group: g.id, Term: g.known.term, Transfer: g.host.rt.Random()}
	h.spawn(func(ctx context.Context) {
		status := raft.SnapshotFinish
		if err := h.sendSnapshot(ctx, g, to, first); err != nil {
			g.logger.Debug("a snapshot was not delivered", "to", to, "error", err)
			status = raft.SnapshotFailure
			task.Sleep(ctx, h.rt, resendPause)
		}
		g.do(func() {
			delete(g.sendingTo, to)
			if g.leadsIn(first.Term) {
				g.node.ReportSnapshot(to, status)
			}
		})
	})
}

// sendSnapshot sends one page at a time, reusing the one that it is given.
func (h *Host) sendSnapshot(ctx context.Context, g *group, to uint64, page *Page) error {
	turn, err := h.sendings.Acquire(ctx, flow.NoKey, 1)
	if err != nil {
		return err
	}
	defer turn.Release()
	var answers bool
	g.do(func() { g.sendingTo[to], answers = true, g.lead != nil && g.lead.heardLately(to) })
	// The snapshots for a follower that has fallen silent meanwhile would each hold a turn until they time out.
	if !answers || !h.awaitWriteBack(g, task.Forever) {
		return errNotNeeded
	}
	defer h.obsolete.spare(g.id)()
	var exports []sidefile.Export
	state, keys := g.applier.buffer.view(g.id, &exports)
	defer keys.Close()
	page.Recovery = lastRecovery(readHistory(keys))
	s := &sending{ctx: ctx, host: h, to: to, page: page, index: state.Index, room: shortestPageBytes}
	// Each page has a scan of its own, as an open one keeps the store from freeing anything.
	for from := []byte{}; from != nil && s.err == nil; {
		if page.Pairs, s.bytes, from = readPairs(keys, from, s.room); from != nil {
			s.send()
		}
	}
	for _, export := range exports {
		if export == nil || s.err != nil {
			continue
		}
		if err := export(s.add); errors.Is(err, sidefile.ErrDamaged) {
			g.do(func() { g.noteUnreadableSnapshot(err) })
			return err
		} else if err != nil {
			h.halt(err)
			return err
		}
	}
	if page.State = state; s.err == nil {
		s.send()
	}
	return s.err
}

func (l *leadership) heardLately(node uint64) bool {
	f := l.followers[node]
	return f != nil && l.now-f.heardTick < silentTicks
}

// sending is a snapshot on its way. Its page has so many bytes, and is full with room.
type sending struct {
	ctx         context.Context
	host        *Host
	to, index   uint64
	page        *Page
	bytes, room int
	err         error
}

func (s *sending) add(key, value []byte) bool {
	if s.bytes >= s.room {
		s.send()
	}
	s.page.Pairs, s.bytes = append(s.page.Pairs, &Pair{Key: key, Value: value}), s.bytes+len(key)+len(value)
	return s.err == nil
}

func (s *sending) send() {
	h, page := s.host, s.page
	if !h.needsSnapshot(s.to, page) {
		s.err = errNotNeeded
		return
	}
	began := h.rt.Elapsed()
	s.err = h.sendPage(s.ctx, s.to, page)
	s.room = int(min(max(float64(s.bytes)*pageTime.Seconds()/max(h.rt.Elapsed()-began, time.Millisecond).Seconds(), shortestPageBytes), pageBytes))
	// One broken connection should not undo the pages before. The follower keeps those for two timeouts.
	if s.err != nil && page.Number > 0 && task.Sleep(s.ctx, h.rt, resendPause) && h.needsSnapshot(s.to, page) {
		s.err = h.sendPage(s.ctx, s.to, page)
	}
	if s.err == nil && page.Number == 0 {
		h.keepLogFor(s.to, page, s.index)
	}
	page.Number, page.Pairs, s.bytes = page.Number+1, nil, 0
}

// needsSnapshot reports whether a transfer should go on. The library may have asked for it
// while the follower was still installing the one before.
func (h *Host) needsSnapshot(to uint64, page *Page) (needs bool) {
	g := h.group(page.Group)
	g.do(func() {
		g.node.WithProgress(func(node uint64, _ raft.ProgressType, progress tracker.Progress) {
			needs = needs || node == to && g.leadsIn(page.Term) && progress.State == tracker.StateSnapshot
		})
	})
	return needs
}

// readPairs returns a page's worth, and the key to go on from if there is more.
func readPairs(r kv.Reader, from []byte, room int) (pairs []*Pair, size int, next []byte) {
	r.Scan(from, []byte{afterMachineKeys}, func(key, value []byte) bool {
		if size >= room {
			next = bytes.Clone(key)
			return false
		}
		size += len(key) + len(value)
		pairs = append(pairs, &Pair{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		return true
	})
	return pairs, size, next
}

func (h *Host) sendPage(ctx context.Context, to uint64, page *Page) error {
	address := h.config.Address(to)
	if address == "" {
		return rpc.ErrNotSent
	}
	ctx, cancel := h.rt.WithTimeout(ctx, pageTimeout)
	defer cancel()
	return h.config.Network.Call(ctx, address, rpc.Route{Name: pageRoute, Class: rpc.Bulk}, page, &PageReceipt{})
}
