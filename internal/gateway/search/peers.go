package search

import (
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/config"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/lineindex"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/roster"
)

// A large search shares its work with the other gateways: the plans of files, and the scans of segments. It keeps the versions,
// the order and the cursor, and sends the extents along. So a helper has no state, and whatever it fails to do is done here.

const (
	// A search shares once it has scanned so many bytes, or planned so many extents. Before that it may end sooner alone.
	sharedFromBytes, sharedFromExtents = 64 << 20, 1024
	// These are the least that is worth a call, and the most that one carries.
	leastSharedExtents, mostSharedExtents = 8, 4096
	leastSharedBytes                      = 1 << 20
	// sharedLineBytes bounds an answer's lines. Where more match, sending them is the work.
	sharedLineBytes = 128 << 10
	// A search that has met such a segment goes on alone for denseBytes.
	denseBytes = 1 << 30
	// mostHelpers bounds the segments that a search has under way.
	mostHelpers = 15

	shareTimeout = 5 * time.Second
	// A gateway is not asked for a while after it was busy, or has failed.
	busyPause, failedPause = 100 * time.Millisecond, 30 * time.Second
)

var shareRoute = rpc.Route{Name: "gateway.search", Class: rpc.Bulk}

// peers is what a gateway knows of the others' work for it.
type peers struct {
	self    string
	network rpc.Network
	roster  func() *roster.Roster
	// These are sharedFromBytes, sharedFromExtents, leastSharedBytes and leastSharedExtents, but in tests.
	fromBytes, fromExtents, leastBytes, leastExtents int64

	mu sync.Mutex
	// running counts the shares at each gateway, and at this one the work that could have been shares.
	running     map[string]int
	pausedUntil map[string]time.Duration
}

// Cooperate has the service help the other gateways with their searches, and ask them for help.
func (s *Service) Cooperate(self string, mux rpc.Mux, network rpc.Network, current func() *roster.Roster) {
	s.peers = &peers{
		self: self, network: network, roster: current, running: map[string]int{}, pausedUntil: map[string]time.Duration{},
		fromBytes: sharedFromBytes, fromExtents: sharedFromExtents, leastBytes: leastSharedBytes, leastExtents: leastSharedExtents,
	}
	rpc.Handle(mux, shareRoute, s.help)
}

// helpers returns the gateways that a search may ask. Each search begins elsewhere among them.
func (s *Service) helpers(f *filter) (nodes []*roster.Node) {
	if s.peers == nil {
		return nil
	}
	if (f.readsRecords || f.invert) && !s.peers.roster().Allows(protocol.SecondIndexEdition) { // Some would judge lines otherwise.
		return nil
	}
	all := s.peers.roster().WithRole(config.Gateway)
	for i, first := 0, int(s.rt.Random()>>32); i < len(all) && len(nodes) < mostHelpers; i++ {
		if n := all[(first+i)%len(all)]; n.Name != s.peers.self && n.Serving() && n.InService() {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// tellable leaves a count out of an answer that an older gateway may get.
func (p *peers) tellable(untimedLines int64) int64 {
	if !p.roster().Allows(protocol.SecondIndexEdition) {
		return 0
	}
	return untimedLines
}

// leastBusy returns nil for this gateway.
func (r *search) leastBusy() (best *roster.Node) {
	p, now := r.peers, r.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	least := p.running[p.self]
	for _, n := range r.helpers {
		if p.running[n.Name] < least && p.pausedUntil[n.Name] <= now {
			best, least = n, p.running[n.Name]
		}
	}
	return best
}

// begin counts some work at a helper, or with nil at this gateway, until it ends.
func (p *peers) begin(helper *roster.Node) (end func()) {
	name := p.self
	if helper != nil {
		name = helper.Name
	}
	add := func(count int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.running[name] += count
	}
	add(1)
	return func() { add(-1) }
}

// ask completes a share, and returns nil unless it was done.
func (r *search) ask(helper *roster.Node, s *source, share *Share) *ShareDone {
	committed := s.committed()
	share.FlowKey, share.Pattern, share.Invert = string(keyring.From(r.ctx).FlowKey()), r.Pattern, r.Invert
	share.Since, share.Until, share.CommittedFrom, share.CommittedTo = r.events.Since, r.events.Until, committed.From, committed.To
	for _, field := range r.Fields {
		share.Fields = append(share.Fields, &entry.Field{Name: field.Name, Value: field.Value})
	}
	ctx, cancel := r.rt.WithTimeout(s.ctx, shareTimeout)
	defer cancel()
	done, pause := &ShareDone{}, failedPause
	switch err := r.peers.network.Call(ctx, helper.Target(), shareRoute, share, done); {
	case s.ctx.Err() != nil:
		return nil
	case err != nil:
	case done.Outcome == ShareOutcome_SHARE_OUTCOME_DONE:
		return done
	case done.Outcome == ShareOutcome_SHARE_OUTCOME_DENSE:
		r.aloneUntil.Store(r.readBytes.Load() + denseBytes)
		return nil
	case done.Outcome == ShareOutcome_SHARE_OUTCOME_BUSY:
		pause = busyPause
	}
	r.peers.mu.Lock()
	defer r.peers.mu.Unlock()
	r.peers.pausedUntil[helper.Name] = r.rt.Elapsed() + pause
	return nil
}

// extentsIn returns some of those in a range, or nil if they are too many for a share.
func (s *source) extentsIn(part files.Range, wanted func(*entry.Extent) bool) (extents []*entry.Extent) {
	if s.EachExtents(part, func(some []*entry.Extent) error {
		for _, x := range some {
			if wanted(x) {
				extents = append(extents, x)
			}
		}
		if len(extents) > mostSharedExtents {
			return errUnfitShare
		}
		return nil
	}) != nil {
		return nil
	}
	return extents
}

// planAnywhere is the plan of a whole file, for a search in the order of keys.
func (r *search) planAnywhere(s *source) ([]span, error) {
	whole := s.whole()
	if len(r.helpers) == 0 || !r.usesIndex() || s.format != nil || r.plannedExtents.Add(s.Info.Extents) < r.peers.fromExtents {
		return r.plan(s, whole, joinedBands)
	}
	var helper *roster.Node
	extents := s.extentsIn(whole.Range, func(x *entry.Extent) bool { return lineindex.Exists(x.Chunk.Lines) })
	if int64(len(extents)) >= r.peers.leastExtents {
		helper = r.leastBusy()
	}
	defer r.peers.begin(helper)()
	if helper != nil {
		if done := r.ask(helper, s, &Share{Extents: extents, From: whole.From, To: whole.To, Limit: whole.limit}); done != nil {
			var spans []span
			for rest := done.Spans; len(rest) >= 3; rest = rest[3:] {
				spans = append(spans, span{Range: files.Range{From: rest[0], To: rest[1]}, limit: rest[2]})
			}
			s.untimed.Add(done.UntimedLines)
			return spans, nil
		}
	}
	return r.plan(s, whole, joinedBands)
}

// assign chooses who is to scan a new segment. One at the start of a file stays here, as it may show that to be compressed.
func (s *segment) assign() {
	r := s.search
	s.counts = len(r.helpers) > 0 && s.from > 0 && s.format() == nil && s.to-s.from >= r.peers.leastBytes && s.to-s.from <= segmentBytes
	if s.counts && r.readBytes.Load() >= max(r.peers.fromBytes, r.aloneUntil.Load()) {
		s.helper = r.leastBusy()
	}
}

// scanElsewhere reports whether the helper has scanned all of the segment. If not, that is scanned here once it is first in the queue.
func (s *segment) scanElsewhere() bool {
	limit := min(s.limit, s.to+MaxLineBytes)
	extents := s.source.extentsIn(files.Range{From: s.from, To: limit}, func(*entry.Extent) bool { return true })
	if extents == nil {
		return false
	}
	done := s.search.ask(s.helper, s.source, &Share{Extents: extents, From: s.from, To: s.to, Limit: limit, Scan: &ShareScan{First: s.first, Final: s.final, Cut: limit < s.limit}})
	s.key, s.encode = s.source.key, s.search.Encode
	for _, line := range done.GetLines() {
		s.keep(Match{Key: s.key, Offset: line.Offset, Line: line.Text, Length: int64(len(line.Text))}, 0)
	}
	s.passed, s.untimed = done.GetPassed(), done.GetUntimedLines()
	return done != nil
}
