package store

import (
	"context"
	"math"
	"sync"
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
	// A repair may have a second part too, less what users have taken over about useMemory. The last is left
	// for a sudden rise, and for the witness's writes, which are not counted.
	useMemory = 2 * time.Second
	// A synced write goes to the data, to the file system's journal, and back.
	seeksForASync = 3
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
	now := s.rt.Elapsed()
	s.traffic.repairedAt.Store(int64(now))
	return s.reserveArm(ctx, RepairCost(seeks, bytes, s.traffic.usersShare(now)))
}

// RepairCost is how long a step of a repair holds up the next on a hard disk of whose time users take a share.
func RepairCost(seeks int, bytes int64, usersShare float64) time.Duration {
	return time.Duration(float64(armCost(seeks, bytes)) / max(2-hardDiskParts*usersShare, 1))
}

func armCost(seeks int, bytes int64) time.Duration { return hardDiskParts * ArmTime(seeks, bytes) }

// ArmTime is how long a hard disk is taken to need.
func ArmTime(seeks int, bytes int64) time.Duration {
	return time.Duration(seeks)*hardDiskSeek + flow.Cost(bytes, hardDiskBytesPerSecond)
}

// armUse is a moving average of the share of a hard disk's time that something takes.
type armUse struct {
	mu     sync.Mutex
	recent float64
	at     time.Duration
}

func (u *armUse) add(now, took time.Duration) (share float64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.recent = u.recent*math.Exp(-float64(max(now-u.at, 0))/float64(useMemory)) + float64(took)/float64(useMemory)
	u.at = now
	return u.recent
}

func (u *armUse) share(now time.Duration) float64 { return u.add(now, 0) }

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
