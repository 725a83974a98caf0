package slab

import "bytes"

// Payload returns what the first frame of a block holds, or nil unless that is
// a sound frame of the fragment at that offset.
func (s Stripe) Payload(fragment int, offset int64, block []byte) []byte {
	return firstPayload(salt(s.slabID, fragment), offset, block)
}

// Recover returns the payload of a fragment's frame at an offset, given what each
// copy has from there on; nil stands for a copy that was not read. It returns nil
// if that frame is damaged, and too few of the others are sound.
func (s Stripe) Recover(fragment int, offset int64, blocks [][]byte) []byte {
	if payload := s.Payload(fragment, offset, blocks[fragment]); payload != nil {
		return payload
	}
	cells, sound := make([][]byte, len(blocks)), 0
	for i := 0; i < len(blocks) && sound < s.code.Needed(); i++ {
		if cells[i] = s.Payload(i, offset, blocks[i]); cells[i] != nil {
			sound++
		}
	}
	required := make([]bool, len(blocks))
	required[fragment] = true
	if sound < s.code.Needed() || s.encoder.ReconstructSome(cells, required) != nil {
		return nil
	}
	return cells[fragment]
}

// Cut is the part of a range of a chunk that one data fragment holds.
type Cut struct {
	Fragment int
	// Span is its frames in that fragment's copy. Their payload begins Skip bytes early.
	Span
	Skip int64
	// From and To are where it lies in the range.
	From, To int64
	// Authentic, if it is set, tells the true payload of each of those frames from a forged one.
	Authentic func(frame int64, payload []byte) bool
}

// Cuts finds the frames that cover a chunk's payload from from to from+length.
func (s Stripe) Cuts(chunkOffset, chunkLength, from, length int64) (cuts []Cut) {
	share := s.code.Share(chunkLength)
	for done := int64(0); done < length; {
		within := (from + done) % share
		cut := Cut{Fragment: int((from + done) / share), From: done, To: min(length, done+share-within)}
		cut.Offset, cut.Length, cut.Skip = Locate(chunkOffset, share, within, cut.To-cut.From)
		cuts, done = append(cuts, cut), cut.To
	}
	return cuts
}

// Fill fills dst with a cut's bytes, given what each copy has in the cut's span.
// It reports whether it could.
func (s Stripe) Fill(dst []byte, cut Cut, blocks [][]byte) bool {
	rest := make([][]byte, len(blocks))
	for at, skip := int64(0), cut.Skip; len(dst) > 0; at, skip = at+fullFrameBytes, 0 {
		for i, block := range blocks {
			rest[i] = block[min(at, int64(len(block))):]
		}
		payload := s.recoverAuthentic(cut, at, rest, 0)
		if int64(len(payload)) <= skip {
			return false
		}
		dst = dst[copy(dst, payload[skip:]):]
	}
	return true
}

// recoverAuthentic is Recover for a frame of a cut. One copy may be forged, and repairs may have made others
// from it. So it also tries without each choice of the copies from one position on.
func (s Stripe) recoverAuthentic(cut Cut, at int64, blocks [][]byte, from int) []byte {
	payload := s.Recover(cut.Fragment, cut.Offset+at, blocks)
	if payload != nil && (cut.Authentic == nil || cut.Authentic(at/fullFrameBytes, payload)) {
		return payload
	}
	spare := -s.code.Needed()
	for _, block := range blocks {
		spare += min(len(block), 1)
	}
	payload = nil
	for i := from; i < len(blocks) && spare > 0 && payload == nil; i++ {
		if block := blocks[i]; len(block) > 0 {
			blocks[i] = nil
			payload, blocks[i] = s.recoverAuthentic(cut, at, blocks, i+1), block
		}
	}
	return payload
}

// Compare counts the copies that have a sound frame at an offset, and reports whether those are one code word.
// A forged frame shows only if there are more of them than are needed.
func (s Stripe) Compare(offset int64, blocks [][]byte) (sound int, agree bool) {
	cells, basis := make([][]byte, len(blocks)), make([][]byte, len(blocks))
	spare := make([]bool, len(blocks))
	for i := range blocks {
		if cells[i] = s.Payload(i, offset, blocks[i]); cells[i] == nil {
			continue
		}
		if sound++; sound <= s.code.Needed() {
			basis[i] = cells[i]
		} else {
			spare[i] = true
		}
	}
	if sound <= s.code.Needed() {
		return sound, true
	}
	agree = s.encoder.Reconstruct(basis) == nil
	for i := range cells {
		agree = agree && (!spare[i] || bytes.Equal(cells[i], basis[i]))
	}
	return sound, agree
}
