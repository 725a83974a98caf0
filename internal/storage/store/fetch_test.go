package store

import (
	"errors"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

const frameBytes = slab.FrameHeaderBytes + slab.FramePayloadBytes

// newSources returns two stores that hold slab 7, and an empty one.
func (s *scene) newSources(frames []byte) (a, b, target *node) {
	a, b, target = s.newNode("a"), s.newNode("b"), s.newNode("target")
	expect(nil, errors.Join(a.put(7, frames), b.put(7, frames)))
	return a, b, target
}

func TestFetchHealsRotInEverySourceAndKeepsGaps(t *testing.T) {
	play(t, 4, func(s *scene) {
		frames := chunks(7, 40*slab.FramePayloadBytes, 10*slab.FramePayloadBytes, 5, 92)
		a, b, target := s.newSources(frames)
		a.rot(7, 1)
		b.rot(7, frameBytes+500)
		a.rot(7, 2*frameBytes+5)
		b.rot(7, 39*frameBytes)
		shape := shapeOf(frames, &Span{Offset: 40 * frameBytes, Length: 10 * frameBytes}, &Span{Offset: int64(len(frames)) - 100, Length: 100})
		expect(nil, target.fetch(7, shape, a, b))
		target.cutPower()
		for _, gap := range shape.Gaps {
			clear(frames[gap.Offset:][:gap.Length])
		}
		target.mustHold(7, frames)
		check(target.disk.UsedBytes() < 41*frameBytes, "the gap takes space")
	})
}

func TestFetchTakesWhatAShortSourceHas(t *testing.T) {
	play(t, 4, func(s *scene) {
		frames := chunks(7, 92, 92, 92)
		short, rotten, target := s.newNode("short"), s.newNode("rotten"), s.newNode("target")
		expect(nil, errors.Join(short.put(7, frames[:200]), rotten.put(7, frames)))
		rotten.rot(7, 150)
		expect(nil, target.fetch(7, shapeOf(frames), short, rotten))
		target.mustHold(7, frames)
	})
}

func TestFetchGetsPastASilentSource(t *testing.T) {
	play(t, 4, func(s *scene) {
		frames := chunks(7, 92)
		a, b, target := s.newSources(frames)
		a.process.Pause()
		expect(nil, target.fetch(7, shapeOf(frames), a, b))
	})
}

func TestFetchCallsFramesLostOnlyIfEverySourceSaysSo(t *testing.T) {
	play(t, 4, func(s *scene) {
		frames := chunks(7, 92, 92)
		a, b, target := s.newSources(frames)
		expect(ErrMissing, target.fetch(8, shapeOf(frames), a, b))
		a.rot(7, 150)
		b.rot(7, 199)
		expect(ErrDamaged, target.fetch(7, shapeOf(frames), a, b))
		b.disk.SyncFailures = 1
		expect(ErrFailed, b.delete(9))
		refusal, err := asRefusal(target.fetch(7, shapeOf(frames), a, b))
		check(err != nil, "a source's failed disk gave %v", refusal)
		check(len(target.disk.Names()) == 0, "failed fetches left %v", target.disk.Names())
	})
}

func TestFetchAgainKeepsASoundCopyAndReplacesARottenOne(t *testing.T) {
	play(t, 1, func(s *scene) {
		frames := chunks(7, 92)
		a, b, target := s.newSources(frames)
		expect(nil, target.fetch(7, shapeOf(frames), a))
		a.process.Kill()
		expect(nil, target.fetch(7, shapeOf(frames), a))
		target.rot(7, 50)
		expect(nil, target.fetch(7, shapeOf(frames), b))
		target.mustHold(7, frames)
	})
}

func TestCrashLeavesAFetchedCopyWholeOrAbsent(t *testing.T) {
	frames := chunks(7, 5000, 3000)
	outcomes := map[bool]int{}
	play(t, 200, func(s *scene) {
		a, b, target := s.newSources(frames)
		caller, cancel := target.within(time.Second)
		defer cancel()
		fetching := task.Start(s.director, func() (any, error) { return nil, caller.fetch(7, shapeOf(frames), a, b) })
		task.Sleep(s.ctx, s.director, s.Between(0, 3*target.disk.LongestSync))
		target.cutPower()
		_, err := fetching.Result()
		names := target.disk.Names()
		outcomes[len(names) > 0]++
		if err == nil || len(names) > 0 {
			check(slices.Equal(names, []string{fileOf(7)}), "the disk has %v", names)
			target.mustHold(7, frames)
		}
	})
	if len(outcomes) != 2 {
		t.Errorf("the crashes all fell on one side of the rename: %v", outcomes)
	}
}

func TestFetchesArePacedAndRunTwoAtATime(t *testing.T) {
	const count, length = 6, 4 << 20
	play(t, 1, func(s *scene) {
		source, target := s.newNode("source"), s.newNode("target")
		target.disk.ShortestSync, target.disk.LongestSync = 0, 0
		for slabID := range uint64(count) {
			expect(nil, source.put(slabID, chunks(slabID, length)))
		}
		began := s.Elapsed()
		fetching := task.Start(s.director, func() (any, error) {
			task.Each(s.director, count, count, func(i int) {
				expect(nil, target.fetch(uint64(i), &Shape{Length: slab.StoredLength(length)}, source))
			})
			return nil, nil
		})
		for target.server.Usage().Copies < count {
			drafts := int64(len(target.disk.Names())) - target.server.Usage().Copies
			check(drafts <= 2, "%d fetches run at once", drafts)
			task.Sleep(s.ctx, s.director, time.Millisecond)
		}
		must(fetching.Result())
		least := (count - 1) * length * time.Second / backgroundBytesPerSecond
		check(s.Elapsed()-began >= least, "the fetches took %v of simulated time, under %v", s.Elapsed()-began, least)
	})
}
