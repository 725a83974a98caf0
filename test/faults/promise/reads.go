package promise

import (
	"slices"

	"fernhill.example/quarry/test/faults/history"
)

// oneVersion: a read returns the bytes of the version in its headers, and
// never ends short with success. It counts the reads that ran beside a write
// or a repack of their file.
func oneVersion(r *record, v *Verdict) {
	checkReads(r, v, func(read *history.Op) bool { return read.Linger == 0 }, func(f *file, read *history.Op) bool {
		return slices.ContainsFunc(f.ops, func(op *history.Op) bool {
			return (op.Kind.WritesContent() || op.Kind == history.Repack) && op.Call < read.End && read.Call < op.Return
		})
	})
}

// slowReader: the same holds however slowly the client reads. It counts the
// slow reads that came to their end after their file had been deleted.
func slowReader(r *record, v *Verdict) {
	checkReads(r, v, func(read *history.Op) bool { return read.Linger > 0 }, func(_ *file, read *history.Op) bool {
		return readWhole(read) && slices.ContainsFunc(r.families[read.Family], func(op *history.Op) bool {
			return op.Kind == history.Delete && op.Acknowledged() && read.Return < op.Call && op.Return < read.End
		})
	})
	for _, op := range r.Ops {
		if op.Kind == history.Get && op.Answer.Body.Broken {
			struck := slices.ContainsFunc(r.Faults, func(f history.Fault) bool { return f.Start < op.End && op.Call < f.End+recovery })
			v.require(struck, "a read broke although nothing was wrong with the cluster", op)
		}
	}
}

func checkReads(r *record, v *Verdict, chosen func(*history.Op) bool, telling func(*file, *history.Op) bool) {
	for f := range r.knownFiles() {
		contents := f.replay()
		for _, op := range f.ops {
			if op.Kind == history.Get && chosen(op) {
				v.count(telling(f, op))
				v.require(op.ReadExactly(contents[f.writesUpTo(op)]), "the bytes are not those of the version", op)
			}
		}
	}
}
