package catalog

import (
	"cmp"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
)

// An overwrite, a truncation or the completion of an upload may touch any number of extents. Its
// commit makes the new version all the same, and records what is left to do to the layout as a
// pending edit, which is then rolled forward in bounded steps. Until the last step, whoever needs
// that file's layout is told so, and continues the edit; if nobody does, sweeps do. So nobody
// sees half of a change, and only the users of this one file wait.
//
// Each extent is at all times in one place: the file's layout, the edit's source, or a dropped layout.

// replace makes laid extents, or a gap, of a range.
func (l *layoutEditor) replace(e *entry.Entry, from, to int64, laid []*entry.Extent) {
	w := l.chargedWindow(e, from, to, nil)
	if w.to == to {
		l.splice(e, w, laid)
		return
	}
	l.splice(e, w, nil)
	source, edit := &entry.Entry{Id: e.Id, Layout: l.newID()}, &Edit{ClearFrom: w.to, ClearTo: to}
	if len(laid) > 0 {
		l.pages.extend(source, laid)
		l.pages.closeAll(source)
		edit.Moves = []*Move{{From: from, To: to, Offset: from}}
	}
	l.beginEdit(e, source.Layout, edit)
}

// chargedWindow is a window on as much of a range as the log entry can afford.
func (l *layoutEditor) chargedWindow(e *entry.Entry, from, to int64, visit func(*entry.Extent)) *window {
	w := l.pages.window(e, from, to, l.allowance(), visit)
	l.charge(int(w.overlapping.extents))
	return w
}

// beginEdit does at once what the log entry can afford, which is nearly always all.
func (l *layoutEditor) beginEdit(e *entry.Entry, source uint64, edit *Edit) {
	e.EditSource = &source
	l.advance(e, edit)
}

// editSource has the extents that a pending edit has yet to put in place.
func editSource(e *entry.Entry) *entry.Entry {
	return detached(cmp.Or(e.EditSourceFile, e.Id), *e.EditSource)
}

func (l *layoutEditor) resumeEdit(e *entry.Entry) { l.advance(e, load[Edit](l.r, editQueue.key(e.Id))) }

// advance works on an edit until it is done, or the log entry's budget is used up.
func (l *layoutEditor) advance(e *entry.Entry, edit *Edit) {
	for edit.ClearFrom < edit.ClearTo && !l.exhausted() {
		w := l.chargedWindow(e, edit.ClearFrom, edit.ClearTo, nil)
		l.splice(e, w, nil)
		edit.ClearFrom = w.to
	}
	for times := timeindex.Index(edit.Times).Cursor(); len(edit.Moves) > 0 && !l.exhausted(); {
		move := edit.Moves[0]
		if l.move(e, move, times); move.From == move.To {
			edit.Moves = edit.Moves[1:]
		}
	}
	l.repacks.want(e)
	if edit.ClearFrom < edit.ClearTo || len(edit.Moves) > 0 {
		save(l.w, editQueue.key(e.Id), edit)
		return
	}
	if e.EditSourceFile != 0 { // All of that source has moved, so it needs no sweep.
		l.forgetEdit(e)
	}
	l.endEdit(e)
	readyLastPage(e)
}

// move makes as much of a move as the log entry can afford, and leaves the rest in it.
func (l *layoutEditor) move(e *entry.Entry, m *Move, times *timeindex.Cursor) {
	// moveCost stands for the pages that are rewritten on both sides, however few extents move.
	const moveCost = 16
	source := editSource(e)
	var moved []*entry.Extent
	w := l.chargedWindow(source, m.From, m.To, func(x *entry.Extent) { moved = append(moved, x.CloneVT().Clip(m.From, m.To)) })
	l.pages.rewrite(source, w, nil)
	end := m.Offset + w.to - w.from
	for _, x := range moved {
		x.Offset += m.Offset - m.From
	}
	entry.Date(moved, times, 0)
	if source.Id != e.Id {
		l.holds.backRefs.reassign(moved, e.Id)
	}
	l.splice(e, l.chargedWindow(e, m.Offset, end, nil), moved)
	l.charge(moveCost)
	m.From, m.Offset = w.to, end
}

// endEdit finishes or abandons a pending edit, if there is one. What is left in its source is garbage.
func (l *layoutEditor) endEdit(e *entry.Entry) {
	if e.EditPending() {
		l.drop(editSource(e).Id, *e.EditSource)
		l.forgetEdit(e)
	}
}

func (l *layoutEditor) forgetEdit(e *entry.Entry) {
	l.w.Delete(editQueue.key(e.Id))
	e.EditSource, e.EditSourceFile = nil, 0
}

// continueEdit answers EDIT_PENDING as long as there is more to do.
func (s *Shard) continueEdit(file uint64) *Result {
	e := s.entries.get(file)
	if e.EditPending() && !s.exhausted() {
		s.layouts.resumeEdit(e)
		s.entries.putUnseen(e)
	}
	if e.EditPending() {
		return ended(Outcome_OUTCOME_EDIT_PENDING).about(e)
	}
	return &Result{}
}

// about adds to a result that a file's edit is pending, if it is.
func (r *Result) about(e *entry.Entry) *Result {
	if e.EditPending() {
		r.Editing = e.Id
	}
	return r
}
