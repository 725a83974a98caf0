package raftgroup

import (
	"context"
	"slices"
	"sync"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/base/timeline"
)

// Only the log shows that another entry has taken a point's place within one timeline, and restarts
// drop the log. So such points are kept, or a fork that the witnesses have stopped would start after all.

const (
	// refutedFile lies with the log, as it describes that folder, and must go when the right one returns.
	refutedFile = "REFUTED"
	mostRefuted = 4096
)

type refutedPoints struct {
	changed task.Signal

	mu     sync.Mutex
	points []*timeline.Point
}

// open takes a file that is missing or damaged for an empty one.
func (r *refutedPoints) open(dir disk.Dir) {
	kept := &timeline.Points{}
	content, _ := disk.ReadFile(dir, refutedFile)
	if encoded, intact := disk.CutChecksum(content); intact && kept.UnmarshalVT(encoded) == nil {
		r.points = kept.Points
	}
	r.changed = task.NewSignal()
}

func (r *refutedPoints) has(p *timeline.Point) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.points, func(q *timeline.Point) bool {
		return q.Timeline == p.Timeline && q.Index == p.Index && q.Term == p.Term && q.Stamp == p.Stamp
	})
}

func (r *refutedPoints) add(p *timeline.Point) {
	if r.has(p) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.points = append(r.points[max(0, len(r.points)+1-mostRefuted):], p.CloneVT())
	r.changed.Notify()
}

// keepRefuted saves the points whenever there is a new one.
func (h *Host) keepRefuted(ctx context.Context) {
	r := &h.refuted
	for h.rt.Wait(ctx, r.changed, task.Forever) && ctx.Err() == nil {
		r.mu.Lock()
		encoded := rpc.Marshal(&timeline.Points{Points: r.points})
		r.mu.Unlock()
		if err := disk.Replace(h.config.Dir, refutedFile, disk.WithChecksum(encoded)); err != nil {
			h.config.Logger.Warn("the proof that this folder lacks a change could not be saved, and may not outlast restarts", "cause", err)
		}
	}
}
