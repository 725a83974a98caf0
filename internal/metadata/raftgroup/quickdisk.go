package raftgroup

import (
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/base/health"
)

// A disk that takes 200 ms for an fsync never keeps a write waiting for long (see slowdisk.go), but a leader
// waits for it in every commit. So each host times its log, and its followers' answers tell a leader those times.
const (
	// quickCommit is good enough for any leader.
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
