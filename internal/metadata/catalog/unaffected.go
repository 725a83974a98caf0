package catalog

import (
	"slices"
	"sync"
)

var decoders = sync.Pool{New: func() any { return &Decoder{} }}

// Unaffected reports whether some queries have the same answers with and without some log entries, which the view may or may
// not hold. It knows only the usual case: each query finds a file that has one name, and the entries append to others or touch no file.
func (v *View) Unaffected(queries []*Query, entries [][]byte) bool {
	var names []string
	var files []uint64
	for _, query := range queries {
		q := query.GetFileQuery()
		if q == nil || q.Detail || q.GetTarget().GetName() == "" {
			return false
		}
		e, _, redirect := v.locate(q.Target)
		if e == nil || redirect != nil || otherNames(e) > 0 || q.Target.Pointer != nil {
			return false
		}
		names, files = append(names, q.Target.Name), append(files, e.Id)
	}
	isElsewhere := func(c *Change) bool {
		return c != nil && c.Verb == Verb_VERB_APPEND && !slices.Contains(names, c.GetTarget().GetName()) && !slices.Contains(files, c.GetTarget().GetPointer().GetFile())
	}
	decoder := decoders.Get().(*Decoder)
	defer decoders.Put(decoder)
	for _, encoded := range entries {
		batch, err := decoder.Decode(encoded)
		if err != nil || slices.ContainsFunc(batch.Commands, func(c *Command) bool { return !c.onlyAppends(isElsewhere) }) {
			return false
		}
	}
	return true
}

func (c *Command) onlyAppends(allowed func(*Change) bool) bool {
	switch kind := c.GetKind().(type) {
	case *Command_Change:
		return allowed(kind.Change)
	case *Command_Appends:
		for change := range kind.Appends.changes() {
			if !allowed(change) {
				return false
			}
		}
		return true
	case *Command_Renew, *Command_ForgetTransaction, *Command_CreateSlab, *Command_LeaveSlab, *Command_CloseSlab, *Command_MarkSealed:
		return true
	default:
		return false
	}
}
