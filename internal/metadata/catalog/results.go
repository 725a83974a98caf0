package catalog

import (
	"encoding/binary"
	"iter"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// Appends that came as rows (rows.go) are answered in rows. Neighbouring successes share one Result, whose
// rows each have eleven numbers of an Info, little-endian, then its tier, and whether its ETag is a sized one.
// A row stands by itself, so a gateway hands each to its request undecoded. Any other result is sent whole.
const (
	resultNumbers  = 11
	resultRowBytes = 8*resultNumbers + 2
)

// success is the memory for the result of a change.
type success struct {
	result Result
	info   Info
}

func appendResultRow(rows []byte, i *Info) []byte {
	for _, number := range [resultNumbers]uint64{
		i.File, i.Version, i.ContentVersion, i.RewriteVersion, uint64(i.Size),
		uint64(i.Offset), uint64(i.ModifiedAt), uint64(i.ExpiresAt), uint64(i.Extents), uint64(i.LastNamedAt), uint64(i.RetainedUntil),
	} {
		rows = binary.LittleEndian.AppendUint64(rows, number)
	}
	if i.SizedEtag {
		return append(rows, byte(i.Tier), 1)
	}
	return append(rows, byte(i.Tier), 0)
}

func readResultRow(row []byte, info *Info) {
	number := func(i int) uint64 { return binary.LittleEndian.Uint64(row[8*i:]) }
	*info = Info{
		File: number(0), Version: number(1), ContentVersion: number(2), RewriteVersion: number(3), Size: int64(number(4)),
		Offset: int64(number(5)), ModifiedAt: int64(number(6)), ExpiresAt: int64(number(7)), Extents: int64(number(8)), LastNamedAt: int64(number(9)),
		RetainedUntil: int64(number(10)), Tier: entry.Tier(row[resultRowBytes-2]), SizedEtag: row[resultRowBytes-1] != 0,
	}
}

func (s *success) read(row []byte) *Result {
	readResultRow(row, &s.info)
	s.result.Info = &s.info
	return &s.result
}

// resultWriter gathers the results of one log entry.
type resultWriter struct {
	// unheard is set if nobody will read them.
	unheard bool
	results Results
	// success serves each change in turn, and readBack each row.
	success, readBack success
	// rows are those of the present command. open is the result that has the last of them, unless another has followed.
	rows []byte
	open *Result
}

func (w *resultWriter) newSuccess() *Result {
	w.success.result = Result{Info: &w.success.info}
	return &w.success.result
}

func (w *resultWriter) add(result *Result) {
	if w.unheard {
		return
	}
	if result == &w.success.result {
		result = result.CloneVT()
	}
	w.results, w.open = append(w.results, result), nil
}

// beginRows precedes the results of a command that has so many.
func (w *resultWriter) beginRows(count int) {
	if !w.unheard {
		w.rows, w.open = make([]byte, 0, count*resultRowBytes), nil
	}
}

// addAsRow sends a result whole if its row would lose something, so no list of fields can be out of date.
func (w *resultWriter) addAsRow(result *Result) {
	if w.unheard || result.Info == nil {
		w.add(result)
		return
	}
	rows := appendResultRow(w.rows, result.Info)
	if !w.readBack.read(rows[len(w.rows):]).EqualVT(result) {
		w.add(result)
		return
	}
	if w.open == nil {
		w.open, rows = &Result{}, rows[len(w.rows):]
		w.results = append(w.results, w.open)
	}
	w.rows, w.open.Rows = rows, rows
}

func (w *resultWriter) take() (results Results) {
	results, w.results, w.rows, w.open = w.results, nil, nil, nil
	return results
}

// Results are those of some commands as a shard sends them: one with rows stands for several.
type Results []*Result

func (r *Result) count() int { return max(len(r.GetRows())/resultRowBytes, 1) }

// Count returns how many commands they answer.
func (r Results) Count() (count int) {
	for _, result := range r {
		count += result.count()
	}
	return count
}

// Cut parts the results of the first commands from the rest. No rows reach beyond the Batch that they answer.
func (r Results) Cut(commands int) (first, rest Results) {
	at := 0
	for ; commands > 0 && at < len(r); at++ {
		commands -= r[at].count()
	}
	return r[:at:at], r[at:]
}

// PackedResult is the result of one command, which may still be a row.
type PackedResult struct {
	whole *Result
	row   []byte
}

// All yields one result for each command.
func (r Results) All() iter.Seq2[int, PackedResult] {
	return func(yield func(int, PackedResult) bool) {
		command := 0
		for _, result := range r {
			for i := range result.count() {
				packed := PackedResult{whole: result}
				if len(result.GetRows()) >= resultRowBytes {
					packed = PackedResult{row: result.Rows[i*resultRowBytes:][:resultRowBytes]}
				}
				if !yield(command, packed) {
					return
				}
				command++
			}
		}
	}
}

// Unpack returns one whole result for each command.
func (r Results) Unpack() []*Result {
	if !slices.ContainsFunc(r, func(result *Result) bool { return len(result.GetRows()) > 0 }) {
		return r
	}
	whole := make([]*Result, r.Count())
	for i, packed := range r.All() {
		whole[i] = packed.Unpack()
	}
	return whole
}

// Pack wraps a whole result.
func (r *Result) Pack() PackedResult { return PackedResult{whole: r} }

// Unpack returns the whole result.
func (p PackedResult) Unpack() *Result {
	if p.row == nil {
		return p.whole
	}
	return new(success).read(p.row)
}

// ReadRow reports whether the result is a row, and so a success that says no more than it then puts into the Info.
func (p PackedResult) ReadRow(info *Info) bool {
	if p.row != nil {
		readResultRow(p.row, info)
	}
	return p.row != nil
}
