package store

import (
	"errors"
	"math"
	"slices"
	"testing"

	"fernhill.example/quarry/internal/base/rpc"
)

const (
	synced   = Durability_DURABILITY_SYNCED
	deferred = Durability_DURABILITY_DEFERRED
)

func TestAppendsGoOnlyAtTheEnd(t *testing.T) {
	play(t, 1, func(s *scene) {
		n, frames := s.newNode("a"), chunks(7, 92, 92, 92)
		expect(ErrClosed, n.append(7, 100, frames[100:200], synced))
		expect(ErrDamaged, n.put(7, frames[:99]))
		expect(ErrDamaged, n.put(8, frames))
		check(len(n.disk.Names()) == 0, "a refused append left a file")
		expect(nil, n.put(7, frames[:100]))
		expect(ErrClosed, n.put(7, frames[:100]))
		expect(ErrClosed, n.append(7, 200, frames[200:], synced))
		expect(nil, n.append(7, 100, frames[100:], deferred))
		n.mustHold(7, frames)
		_, err := n.read(7, 301)
		expect(ErrMissing, err)
	})
}

func TestSealCutsPunchesAndLasts(t *testing.T) {
	play(t, 20, func(s *scene) {
		n, frames := s.newNode("a"), chunks(7, 92, 99_984, 92, 92)
		expect(nil, n.append(7, 0, frames, deferred))
		kept := frames[:100_200]
		shape := shapeOf(kept, &Span{Offset: 100, Length: 100_000})
		expect(nil, n.seal(7, shape))
		expect(ErrClosed, n.append(7, len(kept), frames[len(kept):], synced))
		before := n.server.Usage()
		check(before.Copies == 1 && before.StoredBytes < 10_000, "the gap still counts: %+v", before)
		n.cutPower()
		check(n.server.Usage() == before, "usage was %+v and is %+v", before, n.server.Usage())
		clear(kept[100:100_100])
		n.mustHold(7, kept)
		check(n.stat(7).SizeBytes == shape.Length, "the copy was not cut")
		expect(nil, n.seal(7, shape))
		expect(nil, n.verify(7, shape))
		expect(ErrDamaged, n.verify(7, shapeOf(kept)))
	})
}

func TestSealWantsEveryFrameButNoGap(t *testing.T) {
	play(t, 1, func(s *scene) {
		n, frames := s.newNode("a"), chunks(7, 92, 92)
		expect(nil, n.put(7, frames[:100]))
		expect(ErrMissing, n.seal(7, shapeOf(frames)))
		expect(ErrMissing, n.verify(7, shapeOf(frames)))
		expect(ErrClosed, n.append(7, 100, frames[100:], synced))
		expect(nil, n.seal(7, shapeOf(frames, &Span{Offset: 100, Length: 100})))
		check(n.stat(7).SizeBytes == 200, "the copy is not as long as its shape")
		expect(nil, n.seal(8, &Shape{}))
	})
}

func TestLateWriterCannotCreateWhatWasSealedOrDeleted(t *testing.T) {
	play(t, 1, func(s *scene) {
		n := s.newNode("a")
		expect(ErrMissing, n.seal(7, &Shape{Length: 9}))
		expect(nil, n.delete(8))
		expect(ErrClosed, n.put(7, chunks(7, 1)))
		expect(ErrClosed, n.put(8, chunks(8, 1)))
	})
}

func TestDeleteLasts(t *testing.T) {
	play(t, 20, func(s *scene) {
		n := s.newNode("a")
		expect(nil, errors.Join(n.put(7, chunks(7, 50)), n.delete(7)))
		_, err := n.read(7, 1)
		expect(ErrMissing, err)
		check(n.server.Usage().StoredBytes == 0, "the copy still counts")
		n.cutPower()
		check(!n.stat(7).Present, "the copy came back")
		expect(nil, n.delete(7))
	})
}

func TestListAndStatTellWhatTheDirectoryHas(t *testing.T) {
	play(t, 1, func(s *scene) {
		n := s.newNode("a")
		for _, slabID := range []uint64{300, 2, math.MaxUint64, 16, 0, 9} {
			expect(nil, n.put(slabID, chunks(slabID, 1)))
		}
		dir := n.disk.Mount(s.director)
		expect(nil, dir.Remove(fileOf(9)))
		must(dir.Create("0-1.slab"))
		var listed []uint64
		for request := (&ListRequest{Limit: 2}); ; {
			page := must(s.client.List(s.ctx, "a", request))
			for _, info := range page {
				listed, request.After = append(listed, info.Id.Slab), info.Id
			}
			if len(page) != 2 {
				break
			}
		}
		check(slices.Equal(listed, []uint64{0, 2, 16, 300, math.MaxUint64}), "the list is %v", listed)
		check(!n.stat(9).Present && n.stat(2).SizeBytes == 9, "stat is wrong")
		expect(ErrMissing, n.verify(9, &Shape{Length: 9}))
	})
}

func TestNonsenseIsRefusedAndHarmsNothing(t *testing.T) {
	play(t, 1, func(s *scene) {
		n, id, frames := s.newNode("a"), copyOf(7), chunks(7, 50)
		expect(nil, n.put(7, frames))
		for i, bad := range []struct {
			route   rpc.Route
			request rpc.Message
		}{
			{appendRoute, &AppendRequest{}},
			{appendRoute, &AppendRequest{Id: id, Offset: -1}},
			{appendRoute, &AppendRequest{Id: id, Offset: 58, Durability: 9}},
			{readRoute, &ReadRequest{Id: id, Offsets: []int64{0}}},
			{readRoute, &ReadRequest{Id: id, Offsets: []int64{0, 0}, Lengths: []int64{5, -1}}},
			{readRoute, &ReadRequest{Id: id, Offsets: []int64{0, 0}, Lengths: []int64{MaxReadBytes, 1}}},
			{readRoute, &ReadRequest{Id: id, Offsets: make([]int64, MaxReadRanges+1), Lengths: make([]int64, MaxReadRanges+1)}},
			{sealRoute, &ShapeRequest{Id: id}},
			{sealRoute, &ShapeRequest{Id: id, Shape: &Shape{Length: -1}}},
			{sealRoute, &ShapeRequest{Id: id, Shape: shapeOf(frames, &Span{Offset: 1, Length: math.MaxInt64})}},
			{fetchRoute, &FetchRequest{Id: id, Shape: &Shape{}}},
			{listRoute, &ListRequest{Limit: -1}},
		} {
			err := s.client.Network.Call(s.ctx, "a", bad.route, bad.request, &Ack{})
			check(errors.As(err, new(*rpc.RemoteError)), "request %d gave %v", i, err)
		}
		n.mustHold(7, frames)
	})
}
