package store

import (
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/task"
)

// Writers carry on wherever the store lets them, through power cuts and failed
// fsyncs. Whatever a synced append has promised must be there in the end.
func TestAcknowledgedAppendsSurvive(t *testing.T) {
	const writers, slabsEach, chunkCount, chunkBytes = 4, 12, 10, 1200
	play(t, 150, func(s *scene) {
		n := s.newNode("a")
		n.disk.SyncFailures = 0.02
		lengths := slices.Repeat([]int{chunkBytes - 8}, chunkCount)
		promised := make([]int, writers*slabsEach)
		writing := task.Start(s.director, func() (any, error) {
			task.Each(s.director, len(promised), writers, func(i int) {
				frames := chunks(uint64(i), lengths...)
				for offset, tries := 0, 0; offset < len(frames) && tries < 2*chunkCount; tries++ {
					durability := Durability(s.Rand().IntN(2))
					caller, cancel := n.within(20 * time.Millisecond)
					if caller.append(uint64(i), offset, frames[offset:offset+chunkBytes], durability) == nil {
						if offset += chunkBytes; durability == synced {
							promised[i] = offset
						}
					}
					cancel()
				}
			})
			return nil, nil
		})
		for range 10 {
			task.Sleep(s.ctx, s.director, s.Between(0, 20*time.Millisecond))
			n.cutPower()
		}
		must(writing.Result())
		n.cutPower()
		check(slices.Max(promised) > 0, "nothing was acknowledged")
		for i, length := range promised {
			if length > 0 {
				n.mustHold(uint64(i), chunks(uint64(i), lengths...)[:length])
			}
		}
	})
}

// A crash can keep a copy's size and lose bytes inside it.
func TestRestartClosesGrowingCopies(t *testing.T) {
	play(t, 20, func(s *scene) {
		n, frames := s.newNode("a"), chunks(7, 92, 1992, 92)
		expect(nil, n.put(7, frames[:100]))
		expect(nil, n.append(7, 100, frames[100:2100], deferred))
		n.cutPower()
		expect(ErrClosed, n.append(7, 2100, frames[2100:], synced))
		expect(ErrClosed, n.put(7, frames))
	})
}

func TestFailedSyncTakesTheDiskOutOfServiceUntilRestart(t *testing.T) {
	play(t, 1, func(s *scene) {
		n, frames := s.newNode("a"), chunks(7, 92, 92)
		expect(nil, n.put(7, frames[:100]))
		n.disk.SyncFailures = 1
		expect(ErrFailed, n.append(7, 100, frames[100:], synced))
		n.disk.SyncFailures = 0
		_, readErr := n.read(7, 100)
		_, listErr := s.client.List(s.ctx, "a", &ListRequest{})
		for _, err := range []error{
			readErr, listErr, n.append(7, 200, nil, synced), n.put(8, chunks(8, 1)),
			n.seal(7, shapeOf(frames)), n.verify(7, shapeOf(frames)), n.delete(7), n.fetch(9, shapeOf(frames), n),
		} {
			expect(ErrFailed, err)
		}
		check(n.server.Usage().Failed, "usage hides the failure")
		n.cutPower()
		n.mustHold(7, frames[:100])
		expect(nil, n.put(8, chunks(8, 1)))
	})
}

func TestFullDiskRefusesOnlyNewBytes(t *testing.T) {
	play(t, 1, func(s *scene) {
		n := s.newNode("a")
		n.disk.CapacityBytes = 1_000_000
		frames := chunks(7, 92, 2_000_000)
		expect(nil, n.put(7, frames[:100]))
		expect(ErrFull, n.append(7, 100, frames[100:], synced))
		check(n.stat(7).SizeBytes == 100, "a part of a refused append stayed")

		frames = chunks(7, 92, 990_000)
		expect(nil, n.append(7, 100, frames[100:], synced))
		check(n.server.Usage().Full && n.server.Usage().FreeBytes > 0, "the reserve is not kept: %+v", n.server.Usage())
		expect(ErrFull, n.put(8, chunks(8, 1)))
		expect(ErrFull, n.fetch(9, shapeOf(frames), n))

		n.disk.Full = true
		n.mustHold(7, frames)
		expect(nil, n.seal(7, shapeOf(frames, &Span{Length: 100})))
		expect(nil, n.delete(7))
		n.disk.Full = false
		expect(nil, n.put(8, chunks(8, 1)))
	})
}

func TestVerifyFindsAnyRot(t *testing.T) {
	frames := chunks(7, 10, 2_500_000, 300)
	play(t, 10, func(s *scene) {
		n := s.newNode("a")
		expect(nil, n.put(7, frames))
		expect(nil, n.verify(7, shapeOf(frames)))
		n.disk.Rot(fileOf(7))
		expect(ErrDamaged, n.verify(7, shapeOf(frames)))
	})
}
