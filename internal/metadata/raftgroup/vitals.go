package raftgroup

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/metadata/leaders"
)

// A host measures itself for package leaders, and the answers to a leader carry the main measures. That is all while it is idle.
// Under load it is alert: it also watches for stalls, and sends all its measures to each peer, which makes that alert too.
// So the followers of one leader know the trips between them, and whoever leads next knows what is usual in its cell.
const (
	// A host is loaded while it makes loadedWrites group commits a second. From judgedWrites on, their times say enough for a rest.
	loadedWrites, judgedWrites = 50, 10
	// It stays alert for alertTicks after the last reason, and a peer's vitals count for as long.
	alertTicks = electionTicks
	// The time of fewer calls than this says nothing.
	fewestCalls = 4
	// A host tells the shortest of its last toldTrips to a peer, but is judged by that of more.
	// So when the whole network slows down, its peers have said so before it finds its own link slow.
	toldTrips, lastingTrips = 2, 5

	ticksPerSecond = int64(time.Second / tickInterval)
)

type vitals struct {
	// These count what has happened since the last sample.
	writes, bytes, calls, callTime, commits, lateCommits atomic.Int64
	// stalled is a copy for the answers.
	stalled                        atomic.Int64
	alertUntilTick, watchUntilTick atomic.Int64
	alerted                        task.Signal

	// Only the ticker uses these two.
	sample sample
	told   *Vitals

	mu    sync.Mutex
	peers map[uint64]heardVitals
}

type heardVitals struct {
	*Vitals
	tick int64
	// trips are the round trips that ended with the last of them, the newest first.
	trips [lastingTrips]time.Duration
}

// sample describes the last second.
type sample struct {
	writes                  int64
	cores, bytes, waitShare float64
	commits, lateCommits    int
	callTime                time.Duration
	// The counters stood so at its end.
	at, cpu          time.Duration
	waits, longWaits uint64
}

// NoteCall takes in how long a client has waited for a commit.
func (h *Host) NoteCall(took time.Duration) {
	h.vitals.callTime.Add(int64(took))
	h.vitals.calls.Add(1)
}

// NoteCommit counts a client's proposal, and the earlier ones that it has found late.
func (h *Host) NoteCommit(late uint32) {
	if h.vitals.commits.Add(1); late > 0 {
		h.vitals.lateCommits.Add(int64(late))
	}
}

// noteWrite takes in a group commit that has just ended.
func (h *Host) noteWrite(records []*Record, now time.Duration) {
	bytes := 0
	for _, record := range records {
		for _, entry := range record.Entries {
			bytes += len(entry.Data)
		}
	}
	h.vitals.bytes.Add(int64(bytes))
	h.vitals.writes.Add(1)
	h.stalls.noteLife(now)
}

func (h *Host) takeSample() {
	v, last, next := &h.vitals, h.vitals.sample, sample{at: h.rt.Elapsed(), cpu: h.rt.CPUTime()}
	next.waits, next.longWaits = h.rt.ThreadWaits()
	next.commits, next.lateCommits = int(v.commits.Swap(0)), int(v.lateCommits.Swap(0))
	next.writes = v.writes.Swap(0)
	next.waitShare = float64(next.longWaits-last.longWaits) / float64(max(next.waits-last.waits, 1))
	seconds := max(next.at-last.at, 1).Seconds()
	next.cores, next.bytes = (next.cpu-last.cpu).Seconds()/seconds, float64(v.bytes.Swap(0))/seconds
	if calls, took := v.calls.Swap(0), v.callTime.Swap(0); calls >= fewestCalls {
		next.callTime = time.Duration(took / calls)
	}
	v.sample = next
}

func (h *Host) isAlert() bool { return h.ticks.Load() < h.vitals.alertUntilTick.Load() }

func (h *Host) watches() bool { return h.ticks.Load() < h.vitals.watchUntilTick.Load() }

func (h *Host) beAlert() { h.vitals.alertUntilTick.Store(h.ticks.Load() + alertTicks) }

// watch is beAlert for a load, which is worth the timer that finds stalls too.
func (h *Host) watch() {
	h.beAlert()
	if now := h.ticks.Load(); h.vitals.watchUntilTick.Swap(now+alertTicks) <= now {
		h.vitals.alerted.Notify()
	}
}

func (h *Host) measureSelf(peers []uint64, now time.Duration) leaders.Node {
	v := &h.vitals
	self := leaders.Node{
		ID: h.config.ID, Stalled: h.stalls.sum(now), LogTime: h.LogTime(), WakeDelay: time.Duration(h.stalls.wakeDelay.Load()),
		Cores: v.sample.cores, LongWaits: v.sample.waitShare, ReachesPanel: h.reach.hasReached(now), Trip: h.tripToHalfOf(peers, lastingTrips),
	}
	v.stalled.Store(int64(self.Stalled))
	return self
}

func (h *Host) tellsVitals() bool {
	return h.config.Allows != nil && h.config.Allows(protocol.SharedVitals)
}

// tellVitals sends them with the host's idle heartbeats, and at once if there is news of the panel.
func (h *Host) tellVitals(peers []uint64, m leaders.Measurements, stance leaders.Stance) {
	if !h.isAlert() || !h.tellsVitals() {
		return
	}
	next, last := &Vitals{
		Loaded: h.vitals.sample.writes >= loadedWrites, DoubtsPanel: h.reach.unanswered(m.Now) > 0, ReachesPanel: m.Self.ReachesPanel,
		StalledMicros: uint64(m.Self.Stalled.Microseconds()), LogMicros: uint64(h.logTimes.Usual().Microseconds()),
		TripMicros: uint64(h.tripToHalfOf(peers, toldTrips).Microseconds()), WakeMicros: uint64(m.Self.WakeDelay.Microseconds()), Cores: float32(m.Self.Cores),
		LongWaits: float32(m.Self.LongWaits), Busy: stance.Busy, Crowded: stance.Crowded,
		LimitCores: float32(stance.Limit.Cores), LimitBytes: float32(stance.Limit.Bytes), LimitSeconds: uint32(stance.Limit.Left / time.Second),
	}, h.vitals.told
	if h.ticks.Load()%idleHeartbeatTicks != 0 && next.DoubtsPanel == last.GetDoubtsPanel() && next.ReachesPanel == last.GetReachesPanel() {
		return
	}
	h.vitals.told = next
	for _, peer := range peers {
		h.outbox.sendEnvelope(peer, &Envelope{Vitals: next})
	}
}

func (h *Host) hearVitals(e *Envelope) {
	told := e.Vitals
	if told == nil {
		return
	}
	if told.Loaded {
		h.watch()
	}
	if told.DoubtsPanel {
		h.beAlert()
		h.reach.peerDoubts.Store(true)
	}
	v := &h.vitals
	v.mu.Lock()
	defer v.mu.Unlock()
	last, known := v.peers[e.From]
	if !known && len(v.peers) >= maxPeers {
		return
	}
	next := heardVitals{Vitals: told, tick: h.ticks.Load()}
	if h.isFresh(last) {
		copy(next.trips[1:], last.trips[:])
	}
	if e.EchoBoot == h.clocks.boot {
		next.trips[0] = max(h.rt.Elapsed()-time.Duration(e.EchoElapsedNanos+e.ElapsedNanos-e.EchoHeardNanos), 0)
	}
	v.peers[e.From] = next
}

func (h *Host) isFresh(v heardVitals) bool {
	return v.Vitals != nil && h.ticks.Load()-v.tick < alertTicks
}

// tripToHalfOf returns the round trip within which half of some peers answer, by so many samples of each. It is zero if too few have.
func (h *Host) tripToHalfOf(peers []uint64, samples int) time.Duration {
	h.vitals.mu.Lock()
	defer h.vitals.mu.Unlock()
	trips := make([]time.Duration, 0, 8)
	for _, id := range peers {
		if v := h.vitals.peers[id]; h.isFresh(v) {
			trips = append(trips, slices.Min(v.trips[:samples]))
		}
	}
	if slices.Sort(trips); len(trips) == 0 || 2*len(trips) < len(peers) {
		return 0
	}
	return trips[(len(peers)-1)/2]
}

// describePeers returns those that have been heard lately. Their answers may have news that their vitals do not have yet.
func (h *Host) describePeers(peers []uint64, answers map[uint64]leaders.Node, resting []uint64) (nodes []leaders.Node) {
	h.vitals.mu.Lock()
	defer h.vitals.mu.Unlock()
	for _, id := range peers {
		n, heard := answers[id]
		if v := h.vitals.peers[id]; h.isFresh(v) {
			n, heard = leaders.Node{
				Stalled: max(n.Stalled, fromMicros(v.StalledMicros)), LogTime: max(n.LogTime, fromMicros(v.LogMicros)),
				Trip: fromMicros(v.TripMicros), WakeDelay: fromMicros(v.WakeMicros),
				Cores: float64(v.Cores), LongWaits: float64(v.LongWaits), ReachesPanel: v.ReachesPanel,
				Stance: leaders.Stance{Busy: v.Busy, Crowded: v.Crowded, Limit: leaders.Limit{
					Cores: float64(v.LimitCores), Bytes: float64(v.LimitBytes), Left: time.Duration(v.LimitSeconds) * time.Second,
				}},
			}, true
		}
		if n.ID, n.Rests = id, slices.Contains(resting, id); heard {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// tellMeasures goes into the answers to a leader.
func (h *Host) tellMeasures(m *Message) {
	stance := h.verdict.Load().Stance
	m.LogMicros = uint64(time.Duration(h.logTimes.usual.Load()).Microseconds())
	m.LostMicros = uint64(time.Duration(h.vitals.stalled.Load()).Microseconds())
	m.Busy, m.Crowded = stance.Busy, stance.Crowded
}

func (f *follower) hearMeasures(m *Message) {
	f.logTime, f.stalled, f.busy, f.crowded = fromMicros(m.LogMicros), fromMicros(m.LostMicros), m.Busy, m.Crowded
}

func fromMicros(micros uint64) time.Duration { return time.Duration(micros) * time.Microsecond }
