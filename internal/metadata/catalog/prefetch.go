package catalog

import "math/bits"

// prefetch has the hot table fetch the files of a log entry's rows, which otherwise would each keep the CPU waiting for memory three times.
func (h *hotFiles) prefetch(batch *Batch) {
	for _, command := range batch.Commands {
		if a := command.GetAppends(); a.GetShort() && a.First.fitsRow() {
			h.names.buffer = a.skimNames(h.names.buffer, h.Expect)
		}
	}
	h.touched = h.Prefetch()
}

// skimNames visits the names of short rows, in a buffer which it returns. It decodes as little else as it can.
func (a *Appends) skimNames(name []byte, visit func([]byte)) []byte {
	rows := rowReader{rest: a.Rows, form: rowForm{formMacBytes: int64(len(a.First.Chunks[0].Chunk.Macs)), formOtherFingerprints: int64(len(a.First.OtherFingerprints))}}
	name = append(name[:0], a.First.Target.Name...)
	for visit(name); len(rows.rest) > 0; visit(name) {
		for differing := rows.uvarint() & (newWishes - 1); differing != 0; differing &= differing - 1 {
			rows.form[bits.TrailingZeros64(differing)] += rows.varint()
		}
		stay, ending := rows.uvarint(), rows.bytes(rows.uvarint())
		if rows.bytes(uint64(fixedRowBytes + 8*rows.form[formOtherFingerprints] + rows.form[formMacBytes])); rows.malformed || stay > uint64(min(len(name), mostStayingBytes)) {
			break
		}
		name = append(name[:stay], ending...)
	}
	return name
}
