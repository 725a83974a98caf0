package promise

import "fernhill.example/quarry/test/faults/history"

// manyPieces is the most that the documents have one commit walk.
const manyPieces = 4096

// longFiles: a truncation, an overwrite and a change of expiry are atomic, however many pieces
// the file has: every answer shows the bytes, size and expiry of one version, and no chunk
// that dies before it. It counts the changes whose file was last seen in that many pieces.
func longFiles(r *record, v *Verdict) {
	for f := range r.knownFiles() {
		if len(f.writes) == 0 || !f.writes[0].Assembled {
			continue
		}
		contents := f.replay()
		var pieces int64
		for _, op := range f.ops {
			writes := f.writesUpTo(op)
			if writes == 0 {
				v.require(false, "an answer shows a file that is half made", f.writes[0], op)
				continue
			}
			write, seen := f.writes[writes-1], op.Answer.Version
			v.require(seen.Size == contents[writes].Size() && seen.Expires == write.Answer.Version.Expires, "an answer mixes two versions", write, op)
			switch op.Kind {
			case history.Head:
				pieces = op.Answer.Extents
			case history.Get:
				v.require(op.ReadExactly(contents[writes]), "the bytes are not those of the version", write, op)
			case history.Layout:
				chunks := op.Answer.ChunksExpire
				v.require(chunks == 0 || seen.Expires != 0 && seen.Expires <= chunks, "only some chunks got the longer life", write, op)
			case history.SetExpiry, history.Truncate, history.Overwrite:
				v.count(pieces > manyPieces)
			default:
			}
		}
	}
}
