package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/storage/slab"
)

// stripeScene is slab 7 in 4+2 on six stores, and a seventh store.
type stripeScene struct {
	*scene
	holders []*node
	target  *node
	copies  [][]byte
}

const testCode = entry.Code_CODE_4_2

// newStripe writes chunks of which each store holds a share of the given length.
func (s *scene) newStripe(shares ...int) *stripeScene {
	st := &stripeScene{scene: s, target: s.newNode("target"), copies: make([][]byte, testCode.Width())}
	stripe, noise := slab.NewErasureCoder().Stripe(testCode, 7), rand.NewChaCha8([32]byte{})
	for _, share := range shares {
		payload := make([]byte, share*testCode.Needed())
		must(noise.Read(payload))
		expect(nil, stripe.AppendChunk(st.copies, int64(len(st.copies[0])), payload))
	}
	for i, frames := range st.copies {
		st.holders = append(st.holders, s.newNode(fmt.Sprint("holder-", i)))
		expect(nil, s.client.Append(s.ctx, st.holders[i].address, &AppendRequest{Id: fragmentID(i, 0), Frames: frames}))
	}
	return st
}

func fragmentID(fragment int, count uint32) *CopyID {
	return &CopyID{Slab: 7, Copy: testCode.CopyID(fragment, count)}
}

func (s *stripeScene) file(fragment int) disk.File {
	return must(s.holders[fragment].disk.Mount(s.director).Open(slab.ID{Slab: 7, Copy: fragmentID(fragment, 0).Copy}.FileName()))
}

func (s *stripeScene) rot(fragment, offset int) {
	must(s.file(fragment).WriteAt([]byte{^s.copies[fragment][offset]}, int64(offset)))
}

// rebuild has the target make a fragment, and checks it if it claims to have.
func (s *stripeScene) rebuild(fragment int, gaps ...*Span) error {
	want := bytes.Clone(s.copies[fragment])
	request := &FetchRequest{Id: fragmentID(fragment, 1), Shape: shapeOf(want, gaps...), Code: testCode}
	for i, holder := range s.holders {
		request.Sources = append(request.Sources, &Source{Address: holder.address, Copy: fragmentID(i, 0).Copy})
	}
	if err := s.client.Fetch(s.ctx, s.target.address, request); err != nil {
		return err
	}
	for _, gap := range gaps {
		clear(want[gap.Offset:][:gap.Length])
	}
	got := must(s.client.Read(s.ctx, s.target.address, &ReadRequest{Id: request.Id, Offsets: []int64{0}, Lengths: []int64{int64(len(want))}}))
	check(bytes.Equal(got, want), "fragment %d was rebuilt wrongly", fragment)
	return nil
}

func TestEachFragmentIsRebuiltFromSourcesThatAllHaveRot(t *testing.T) {
	play(t, 1, func(s *scene) {
		st := s.newStripe(34*slab.FramePayloadBytes, slab.FramePayloadBytes, 92)
		for i := range st.holders {
			st.rot(i, i/2*frameBytes+i*2)
			st.rot(i, (31+i%3)*frameBytes+500)
		}
		for i := range st.holders {
			expect(nil, st.rebuild(i, &Span{Offset: 34 * frameBytes, Length: frameBytes}))
		}
	})
}

func TestRebuildTakesWhatAShortSourceHasAndPassesASilentOne(t *testing.T) {
	play(t, 4, func(s *scene) {
		st := s.newStripe(92, 92, 92)
		st.holders[0].process.Pause()
		expect(nil, st.file(1).Truncate(200))
		st.rot(2, 150)
		expect(nil, st.rebuild(0))
	})
}

func TestRebuildFromTooFewMakesNothing(t *testing.T) {
	play(t, 4, func(s *scene) {
		st := s.newStripe(92, 92)
		st.rot(0, 150)
		st.rot(1, 150)
		st.holders[5].process.Pause()
		err := st.rebuild(0)
		check(err != nil && !errors.Is(err, ErrDamaged), "with a source that may yet answer: %v", err)
		st.holders[5].process.Resume()
		st.rot(5, 150)
		expect(ErrDamaged, st.rebuild(0))
		check(len(st.target.disk.Names()) == 0, "a failed rebuild left %v", st.target.disk.Names())
	})
}
