package store

import (
	"context"
	"time"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/task"
)

const (
	// backgroundBytesPerSecond is shared by an SSD's fetches and verifies, and leaves the rest of the disk to users.
	backgroundBytesPerSecond = 200_000_000

	// A hard disk is taken to need so long for a seek, and to move so many bytes. Scrubbing,
	// both ends of a repair, and deleting together get one part in hardDiskParts of its time.
	hardDiskSeek           = 10 * time.Millisecond
	hardDiskBytesPerSecond = 150_000_000
	hardDiskParts          = 3
	// A repair gets twice as much of a disk that no user has read or written for idleAfter.
	idleAfter = 2 * time.Second
	// longestTurnWait lets a source answer in time, however many stores fetch from it.
	longestTurnWait = sourceTimeout / 4
)

// pace waits until background work may move so many bytes in one piece.
func (s *Server) pace(ctx context.Context, bytes int64) error {
	if s.HardDisk {
		return s.awaitArm(ctx, 1, bytes)
	}
	return s.sleep(ctx, s.pacer.Reserve(s.rt.Elapsed(), flow.Cost(bytes, backgroundBytesPerSecond)))
}

// paceRepair is pace for a fetch.
func (s *Server) paceRepair(ctx context.Context, bytes int64) error {
	if s.HardDisk {
		return s.awaitArmForRepair(ctx, 1, bytes)
	}
	return s.pace(ctx, bytes)
}

// awaitArm waits until background work may have so much of a hard disk. On an SSD it does not wait.
func (s *Server) awaitArm(ctx context.Context, seeks int, bytes int64) error {
	return s.reserveArm(ctx, armCost(seeks, bytes))
}

// awaitArmForRepair is awaitArm for either end of a repair or a move.
func (s *Server) awaitArmForRepair(ctx context.Context, seeks int, bytes int64) error {
	cost := armCost(seeks, bytes)
	s.traffic.repairedAt.Store(int64(s.rt.Elapsed()))
	if s.rt.Elapsed()-time.Duration(s.traffic.usedAt.Load()) >= idleAfter {
		cost /= 2
	}
	return s.reserveArm(ctx, cost)
}

func armCost(seeks int, bytes int64) time.Duration {
	return hardDiskParts * (time.Duration(seeks)*hardDiskSeek + flow.Cost(bytes, hardDiskBytesPerSecond))
}

func (s *Server) reserveArm(ctx context.Context, cost time.Duration) error {
	if !s.HardDisk {
		return nil
	}
	return s.sleep(ctx, s.pacer.ReserveWithin(s.rt.Elapsed(), cost, 0, longestTurnWait))
}

func (s *Server) sleep(ctx context.Context, wait time.Duration) error {
	if wait > 0 {
		task.Sleep(ctx, s.rt, wait)
	}
	return ctx.Err()
}
