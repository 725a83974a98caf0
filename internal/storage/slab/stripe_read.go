package slab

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
		payload := s.Recover(cut.Fragment, cut.Offset+at, rest)
		if int64(len(payload)) <= skip {
			return false
		}
		dst = dst[copy(dst, payload[skip:]):]
	}
	return true
}
