package raftgroup

import (
	"slices"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/health"
)

// A disk that takes 200 ms for an fsync never keeps a write waiting for long (see slowdisk.go), but a leader
// waits for it in every commit. So each host times its log, and its followers' answers tell a leader those times.
// The measure is the group's median voter, for which every commit waits anyway. So a majority is always fit to lead.
const (
	// A disk is quick within quickFactor times that measure, and always within quickCommit. Only such a disk is handed the lead.
	// A leader gives it up at twice the bound, so that it does not go to and fro.
	quickFactor = 2
	quickCommit = 10 * time.Millisecond
	// An idle log that is not quick is written to all the same, or it could never show that it has recovered.
	// Between two such probes lie probeRest times the last write's time, within these bounds.
	probeRest                 = 10
	shortestRest, longestRest = time.Second, 30 * time.Second
	// logTimePeriod lets a busy disk that has become slow show that within a second and a half.
	logTimePeriod = time.Second / 2
)

// logTimes is how long a host's group commits take.
type logTimes struct {
	health.SyncTimes
	// usual is a copy of Usual, which each answer carries. nextProbe is an elapsed time.
	usual, nextProbe atomic.Int64
}

func (t *logTimes) note(took, now time.Duration) {
	t.Note(took, now)
	t.usual.Store(int64(t.Usual()))
	t.nextProbe.Store(int64(now + min(max(probeRest*took, shortestRest), longestRest)))
}

// LogTime returns how long a write to the log has lately taken, or zero if that is not known yet.
func (h *Host) LogTime() time.Duration { return h.logTimes.Lasting() }

// probeLog repeats a replica's last record if the log is due for a probe. A host without replicas has none, and so no log time.
func (h *Host) probeLog() {
	t, groups := &h.logTimes, h.allGroups()
	if len(groups) == 0 {
		t.Forget()
		t.usual.Store(0)
		return
	}
	if time.Duration(t.usual.Load()) <= quickCommit || h.rt.Elapsed() < time.Duration(t.nextProbe.Load()) || h.wal.Writing() {
		return
	}
	g := groups[0]
	g.doUnsent(func() {
		if g.writes.idle() {
			g.writes.submit(write{group: g, record: g.newRecord()}, g.ticks)
		}
	})
}

// quickBound returns the longest log time with which a member is handed the lead.
func (l *leadership) quickBound() time.Duration {
	return max(quickCommit, quickFactor*l.medianVoter(func(f *follower) time.Duration { return f.logTime }))
}

// medianVoter returns the median of a measure over the voters that answer.
func (l *leadership) medianVoter(measure func(*follower) time.Duration) time.Duration {
	times := make([]time.Duration, 0, 8)
	for _, node := range l.known.members.voters {
		if _, answering := l.answering(node); answering {
			times = append(times, measure(l.followers[node]))
		}
	}
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2]
}

// hasSlowerDisk reports whether a leader's commits wait much longer for its own log than for a quorum's.
func (g *group) hasSlowerDisk() bool {
	own := g.lead.own()
	own.logTime = time.Duration(g.host.logTimes.usual.Load())
	return own.logTime > 2*quickCommit && g.host.LogTime() > 2*g.lead.quickBound()
}
