package catalog

import "fernhill.example/quarry/internal/base/entry"

// compare recomputes a swap's digest. It returns the entry and the window on the range, and a refusal
// if any input has changed, or if the range has over limit extents. visit is as for the window.
func (s *state) compare(c *Swap, limit int, visit func(*entry.Extent)) (*entry.Entry, *window, *Result) {
	e := s.entries.live(c.File)
	if e == nil {
		return nil, &window{}, inputsChanged(entry.InputFile)
	}
	if e.EditPending() {
		return e, &window{}, inputsChanged(entry.InputExtents) // No repacker has seen this version.
	}
	digester := entry.NewDigester()
	w := s.pages.window(e, max(c.From, 0), c.To, limit, func(x *entry.Extent) {
		digester.Add([]*entry.Extent{x})
		visit(x)
	})
	if w.to < c.To && limit < MaxPage {
		return e, w, ended(Outcome_OUTCOME_BUSY)
	}
	input, changed := c.changedIn(digester.Sum(e, c.To))
	switch {
	case !changed && w.to == c.To:
		return e, w, nil
	case !changed:
		return e, w, ended(Outcome_OUTCOME_MALFORMED) // No window of a repacker is so long.
	case input == entry.InputExtents && e.RewriteVersion == c.RewriteVersion:
		return e, w, ended(Outcome_OUTCOME_OVERTAKEN)
	default:
		return e, w, inputsChanged(input)
	}
}

// changedIn returns the first of a swap's inputs that differs in a present digest.
func (c *Swap) changedIn(present entry.Digest) (entry.Input, bool) {
	if c.BytesOnly {
		return present.Changed(entry.Digest(c.Digest).WithSettingsOf(present))
	}
	return present.Changed(c.Digest)
}

func inputsChanged(input entry.Input) *Result {
	return &Result{Outcome: Outcome_OUTCOME_INPUTS_CHANGED, ChangedInput: uint32(input)}
}

// swap is a repack's compare-and-swap: it splices new chunks into a layout if the digest still holds. It changes
// only that range of the layout, so it cannot undo a user's change, and users see no difference.
func (s *Shard) swap(c *Swap) *Result {
	if c.From < 0 || len(c.Chunks) == 0 || !chunksWellFormed(c.Chunks) || totalLength(c.Chunks) != c.To-c.From {
		return ended(Outcome_OUTCOME_MALFORMED)
	}
	if !s.entries.afford(c.File) {
		return ended(Outcome_OUTCOME_BUSY)
	}
	limit := MaxPage
	if s.exhausted() {
		limit = s.Limits.FreeExtents
	}
	from, to, writtenAt, made := int64(entry.MaxSize), int64(0), int64(0), false
	e, w, refusal := s.compare(c, limit, func(x *entry.Extent) {
		from, to, writtenAt = min(from, x.Offset), x.End(), max(writtenAt, x.WrittenAt)
		made = made || x.Chunk.EqualVT(c.Chunks[0].Chunk)
	})
	s.charge(int(w.overlapping.extents))
	switch {
	case made:
		return &Result{} // A repeat of a swap that was made.
	case refusal != nil:
		if refusal.Outcome == Outcome_OUTCOME_INPUTS_CHANGED {
			s.repacks.countRefusal(refusal.ChangedInput)
		}
		return refusal
	case w.overlapping.extents == 0 || from > c.From || to < c.To: // It may cut an extent, but not end in a hole.
		return ended(Outcome_OUTCOME_MALFORMED)
	case c.Until < e.Horizon && !c.BytesOnly: // The new holds get the present horizon in any case.
		return ended(Outcome_OUTCOME_SHORT_LIVED)
	case !s.leases.admits(c.Writer, c.Chunks), s.leases.suspends(c.Writer, c.Chunks):
		return ended(Outcome_OUTCOME_FENCED)
	case s.summary.RepackPaused && !c.Requested:
		return ended(Outcome_OUTCOME_PAUSED)
	}
	s.layouts.splice(e, w, s.layouts.lay(e, c.From, c.Writer, c.Chunks, writtenAt))
	if c.BytesOnly && entry.DigestOf(e, c.To, nil).Differs(c.Digest, entry.InputTier) {
		s.repacks.setTier(e, e.Tier) // The repack that its change has called for may be over.
	}
	s.repacks.noteCode(e, c.Chunks[0].Chunk.Code)
	s.entries.putUnseen(e)
	s.summary.Swaps++
	s.summary.RepackedBytes += c.To - c.From
	return &Result{}
}

// check is the swap's comparison made ahead of time. It walks the extents only
// if a user may have changed them.
func (v *View) check(c *Swap) *Answer {
	if v.untouched(c) {
		return &Answer{}
	}
	_, _, refusal := v.compare(c, MaxPage, func(*entry.Extent) {})
	return &Answer{Result: refusal}
}

// untouched reports whether a swap's inputs are known to be unchanged, without a look at its extents.
func (v *View) untouched(c *Swap) bool {
	e := v.entries.live(c.GetFile())
	if e == nil || e.RewriteVersion != c.RewriteVersion {
		return false
	}
	input, _ := c.changedIn(entry.DigestOf(e, c.To, nil))
	return input == entry.InputExtents
}
