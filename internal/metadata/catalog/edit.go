package catalog

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// An overwrite, a truncation or the completion of an upload may touch any number of extents. Its
// commit makes the new version all the same, and records what is left to do to the layout as a
// pending edit, which is then rolled forward in bounded steps. Until the last step, whoever needs
// that file's layout is told so, and continues the edit; if nobody does, sweeps do. So nobody
// sees half of a change, and only the users of this one file wait.
//
// Each extent is at all times in one place: the file's layout, the edit's source, or a dropped layout.

// replace makes laid extents, or a gap, of a range.
func (s *Shard) replace(e *entry.Entry, from, to int64, laid []*entry.Extent) {
	w := s.chargedWindow(e, from, to)
	if w.to == to {
		s.splice(e, w, laid)
		return
	}
	s.splice(e, w, nil)
	source, edit := &entry.Entry{Id: e.Id, Layout: s.newID()}, &Edit{ClearFrom: w.to, ClearTo: to}
	if len(laid) > 0 {
		s.extend(source, laid)
		s.closePages(source)
		edit.Moves = []*Move{{From: from, To: to, Offset: from}}
	}
	s.beginEdit(e, source.Layout, edit)
}

// chargedWindow is a window on as much of a range as the log entry can afford.
func (s *Shard) chargedWindow(e *entry.Entry, from, to int64) window {
	w := s.window(e, from, to, s.allowance())
	s.charge(len(w.inside))
	return w
}

// beginEdit does at once what the log entry can afford, which is nearly always all.
func (s *Shard) beginEdit(e *entry.Entry, source uint64, edit *Edit) {
	e.EditSource = &source
	s.advance(e, edit)
}

// continueEdit answers EDIT_PENDING as long as there is more to do.
func (s *Shard) continueEdit(file uint64) *Result {
	e := s.entries.get(s.r, file)
	if e.EditPending() && !s.exhausted() {
		s.advance(e, load[Edit](s.r, editQueue.key(file)))
		s.entries.put(file, e)
	}
	if e.EditPending() {
		return ended(Outcome_OUTCOME_EDIT_PENDING).about(e)
	}
	return &Result{}
}

// advance works on an edit until it is done, or the log entry's budget is used up.
func (s *Shard) advance(e *entry.Entry, edit *Edit) {
	for edit.ClearFrom < edit.ClearTo && !s.exhausted() {
		w := s.chargedWindow(e, edit.ClearFrom, edit.ClearTo)
		s.splice(e, w, nil)
		edit.ClearFrom = w.to
	}
	for len(edit.Moves) > 0 && !s.exhausted() {
		move := edit.Moves[0]
		if s.move(e, move); move.From == move.To {
			edit.Moves = edit.Moves[1:]
		}
	}
	s.wantRepack(e)
	if edit.ClearFrom < edit.ClearTo || len(edit.Moves) > 0 {
		save(s.w, editQueue.key(e.Id), edit)
		return
	}
	s.endEdit(e)
	readyLastPage(e)
}

// move makes as much of a move as the log entry can afford, and leaves the rest in it.
func (s *Shard) move(e *entry.Entry, m *Move) {
	// moveCost stands for the pages that are rewritten on both sides, however few extents move.
	const moveCost = 16
	source := detached(e.Id, *e.EditSource)
	w := s.chargedWindow(source, m.From, m.To)
	left, right := w.overhangs()
	s.rewrite(source, w, slices.Concat(left, right))
	moved, end := clipped(w.inside, w.from, w.to), m.Offset+w.to-w.from
	for _, x := range moved {
		x.Offset += m.Offset - m.From
	}
	s.splice(e, s.chargedWindow(e, m.Offset, end), moved)
	s.charge(moveCost)
	m.From, m.Offset = w.to, end
}

// endEdit finishes or abandons a pending edit, if there is one. What is left in its source is garbage.
func (s *Shard) endEdit(e *entry.Entry) {
	if e.EditPending() {
		s.dropLayout(e.Id, *e.EditSource)
		s.w.Delete(editQueue.key(e.Id))
		e.EditSource = nil
	}
}

// about adds to a result that a file's edit is pending, if it is.
func (r *Result) about(e *entry.Entry) *Result {
	if e.EditPending() {
		r.Editing = e.Id
	}
	return r
}
