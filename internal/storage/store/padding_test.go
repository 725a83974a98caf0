package store

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/slab"
)

const stagedBytes = 1000

// staged returns the frames of a slab of so many chunks, each stagedBytes long with its header.
func staged(slabID uint64, count int) []byte {
	return chunks(slabID, slices.Repeat([]int{stagedBytes - slab.FrameHeaderBytes}, count)...)
}

// stage appends frames to a new staging copy one by one, and returns how many bytes were acknowledged.
func (n *node) stage(slabID uint64, frames []byte, expectedBytes int) (acknowledged int) {
	for frame := range slices.Chunk(frames, stagedBytes) {
		if n.client.Append(n.ctx, n.address, &AppendRequest{
			Id: copyOf(slabID), Offset: int64(acknowledged), Frames: frame, SpaceClass: SpaceClass_SPACE_CLASS_STAGED, ExpectedBytes: int64(expectedBytes),
		}) != nil {
			break
		}
		acknowledged += len(frame)
	}
	return acknowledged
}

func (n *node) fileBytes(slabID uint64) int {
	return int(must(n.disk.Mount(n.director).Stat(fileOf(slabID))).SizeBytes)
}

// leaveSpare stages, seals and deletes a slab.
func (n *node) leaveSpare(slabID uint64, frames []byte) {
	check(n.stage(slabID, frames, 0) == len(frames), "staging failed")
	expect(nil, n.seal(slabID, shapeOf(frames)))
	expect(nil, n.delete(slabID))
}

// eachPadding runs a script on slab 7, once with zeros behind its frames and once with a deleted slab's.
func eachPadding(t *testing.T, script func(n *node, frames []byte)) {
	play(t, 10, func(s *scene) {
		for _, spareChunks := range []int{1, 50} {
			n, frames := s.newNode(string(rune('a'+spareChunks%2))), staged(7, 20)
			n.leaveSpare(6, staged(6, spareChunks))
			check(n.stage(7, frames, 50*stagedBytes) == len(frames), "staging failed")
			check(n.fileBytes(7) > len(frames) && (n.fileBytes(7) == 50*stagedBytes) == (spareChunks == 50), "the file has %d bytes", n.fileBytes(7))
			script(n, frames)
		}
	})
}

func TestPaddingIsNoPartOfACopy(t *testing.T) {
	eachPadding(t, func(n *node, frames []byte) {
		for range 2 {
			n.mustHold(7, frames)
			check(n.stat(7).SizeBytes == int64(len(frames)) && n.stat(7).Growing, "stat says %v", n.stat(7))
			check(n.server.Usage().StoredBytes == int64(len(frames)), "usage is %+v", n.server.Usage())
			_, err := n.read(7, len(frames)+1)
			expect(ErrMissing, err)
			expect(ErrMissing, n.seal(7, shapeOf(staged(7, 21))))
			n.cutPower()
		}
	})
}

func TestRestartClosesPaddedCopies(t *testing.T) {
	eachPadding(t, func(n *node, frames []byte) {
		n.cutPower()
		expect(ErrClosed, n.append(7, len(frames), staged(7, 21)[len(frames):], synced))
	})
}

// The disk may be an old one. Then an open slab's copy is short, and a sealed slab's needs its seal again.
func TestInventoryDigestOfARestartedPaddedCopyMatchesNoRecord(t *testing.T) {
	eachPadding(t, func(n *node, frames []byte) {
		n.cutPower()
		inventoryDigest := must(n.server.Inventory().InventoryDigest(entry.ShardOf(7)))
		for _, recorded := range []int64{entry.Growing, entry.Reserved, int64(len(frames))} {
			check(inventoryDigest[entry.BinOf(7)] != entry.CopyHash(7, 1, recorded), "it passes for a copy of length %d", recorded)
		}
	})
}

func TestSealLeavesAnOrdinaryFile(t *testing.T) {
	eachPadding(t, func(n *node, frames []byte) {
		if n.Chance(0.5) {
			n.cutPower()
		}
		expect(nil, n.seal(7, shapeOf(frames)))
		n.cutPower()
		n.mustHold(7, frames)
		check(n.fileBytes(7) == len(frames) && !n.stat(7).Growing, "the file has %d bytes, and stat says %v", n.fileBytes(7), n.stat(7))
		check(slices.Equal(n.disk.Names(), []string{fileOf(7)}), "the disk has %v", n.disk.Names())
	})
}

func TestFetchReplacesAPaddedCopy(t *testing.T) {
	eachPadding(t, func(n *node, _ []byte) {
		source, frames := n.newNode(n.address+"-source"), chunks(7, append(slices.Repeat([]int{992}, 20), 2<<20, 92)...)
		expect(nil, source.put(7, frames))
		expect(nil, n.fetch(7, shapeOf(frames, &Span{Offset: 20 * stagedBytes, Length: slab.StoredLength(2 << 20)}), source))
		n.cutPower()
		check(n.stat(7).SizeBytes == int64(len(frames)), "stat says %v", n.stat(7))
	})
}

func TestRestartKeepsTheFramesBehindDamage(t *testing.T) {
	eachPadding(t, func(n *node, frames []byte) {
		n.rot(7, 3*stagedBytes+n.Rand().Int64N(2*slab.FrameHeaderBytes))
		expect(nil, must(n.disk.Mount(n.director).Open(fileOf(7))).Sync())
		n.cutPower()
		expect(ErrDamaged, n.seal(7, shapeOf(frames)))
		n.cutPower()
		expect(ErrDamaged, n.seal(7, shapeOf(frames)))
		expect(ErrDamaged, n.verify(7, shapeOf(frames)))
		check(bytes.Equal(must(n.read(7, len(frames)))[4*stagedBytes:], frames[4*stagedBytes:]), "sound frames were lost")
	})
}

func TestSparesGoSoonAndOnlyARoomyDiskKeepsThem(t *testing.T) {
	play(t, 1, func(s *scene) {
		n := s.newNode("a")
		for _, rid := range []func(){n.cutPower, func() { task.Sleep(s.ctx, s.director, 21*time.Second) }} {
			id := s.Rand().Uint64()
			n.leaveSpare(id, staged(id, 5))
			check(len(n.disk.Names()) == 1, "the disk has %v", n.disk.Names())
			rid()
			check(len(n.disk.Names()) == 0, "the disk still has %v", n.disk.Names())
		}
		n.disk.CapacityBytes = 1 << 30
		n.leaveSpare(7, staged(7, 5))
		check(len(n.disk.Names()) == 0, "a small disk has %v", n.disk.Names())
	})
}

// Slabs are staged, sealed and deleted through power cuts and failed fsyncs, so that files are
// reused. A copy that was not deleted has what was acknowledged, and claims at most one append more.
func TestStagedAppendsSurviveInReusedFiles(t *testing.T) {
	const writers, slabs, chunkCount = 3, 60, 12
	play(t, 150, func(s *scene) {
		n := s.newNode("a")
		n.disk.SyncFailures = 0.002
		promised := make([]int, slabs)
		writing := task.Start(s.director, func() (any, error) {
			task.Each(s.director, slabs, writers, func(i int) {
				id := uint64(i)
				frames := staged(id, 1+s.Rand().IntN(chunkCount))
				caller, cancel := n.within(100 * time.Millisecond)
				defer cancel()
				if promised[i] = caller.stage(id, frames, chunkCount*stagedBytes*3/4); promised[i] < len(frames) {
					task.Sleep(s.ctx, s.director, 50*time.Millisecond) // Or a failed disk would refuse all slabs in no time.
				} else if s.Chance(0.5) {
					_ = caller.seal(id, shapeOf(frames))
				}
				if s.Chance(0.7) {
					promised[i], _ = -1, caller.delete(id)
				}
			})
			return nil, nil
		})
		for range 10 {
			task.Sleep(s.ctx, s.director, s.Between(0, 150*time.Millisecond))
			n.cutPower()
		}
		must(writing.Result())
		n.cutPower()
		check(slices.Max(promised) > 0, "nothing was acknowledged")
		for i, length := range promised {
			if size := int(n.stat(uint64(i)).SizeBytes); length >= 0 {
				check(size >= length && size <= length+stagedBytes, "slab %d claims %d bytes, and %d were acknowledged", i, size, length)
			}
			if length > 0 {
				n.mustHold(uint64(i), staged(uint64(i), chunkCount)[:length])
			}
		}
	})
}
