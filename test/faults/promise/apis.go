package promise

import (
	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// bothAPIs: the doors lead to the same files, so an ETag means the same bytes at
// both. It counts the reads at one door of what was written at the other; that
// they were the latest is left to linearizable.
func bothAPIs(r *record, v *Verdict) {
	r.eachReadOfAWrite(func(write, read *history.Op) {
		if write.API != read.API {
			v.count(true)
			v.require(shows(read, write), "the doors disagree about an ETag's bytes", write, read)
		}
	})
}

// uploads: a completed upload is its parts, in order and nothing else. It counts the reads of one.
func uploads(r *record, v *Verdict) {
	r.eachReadOfAWrite(func(write, read *history.Op) {
		if write.Upload != "" {
			v.count(true)
			v.require(shows(read, write), "an upload is not its parts", write, read)
		}
	})
}

// eachReadOfAWrite pairs the gets with the puts and appends that answered the same ETag.
func (r *record) eachReadOfAWrite(visit func(write, read *history.Op)) {
	for _, ops := range r.families {
		writes := map[string]*history.Op{}
		for _, op := range ops {
			if op.Acknowledged() && (op.Kind == history.Put || op.Kind == history.Append) {
				writes[op.Answer.Version.ETag] = op
			}
		}
		for _, op := range ops {
			if write := writes[op.Answer.Version.ETag]; write != nil && op.Kind == history.Get && op.Succeeded() {
				visit(write, op)
			}
		}
	}
}

// shows reports whether a read has the size that the write left and, if that was all of the file, its bytes.
func shows(read, write *history.Op) bool {
	size := write.Answer.Version.Size
	return read.Answer.Version.Size == size && (size != write.Length || read.ReadExactly(write.Applied(content.Content{})))
}
