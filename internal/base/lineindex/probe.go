package lineindex

import (
	"slices"

	"fernhill.example/quarry/internal/base/entry"
)

// Piece is a part of an index that a probe needs.
type Piece struct {
	Offset int64
	Into   []byte
}

// Probe asks one index for a Need. Its caller fills the pieces, from a source that need not be trusted.
type Probe struct {
	// Pieces are the table, and then pages in rising order.
	Pieces []Piece

	need Need
	// misdated is what a band has whose times may be wrong. It is zero if none are.
	misdated Need
	key      []byte
	shape    shape
	pages    []int
}

// Exists reports whether a chunk has an index.
func Exists(lines *entry.ChunkLines) bool {
	bands := int(lines.GetBands())
	return 0 < bands && bands <= mostBands && int64(lines.Length)-int64(lines.TableLength) >= int64(shapeFor(bands).pageBytes())
}

// NewProbe takes an index that exists.
func NewProbe(lines *entry.ChunkLines, need Need) *Probe {
	p := &Probe{need: need, key: lines.Key, shape: shapeFor(int(lines.Bands))}
	if lines.Edition < Edition {
		if p.need = need.ofFirstEdition(); need.Times {
			p.misdated = mayBeMisdated
		}
	}
	pageBytes, tableBytes := p.shape.pageBytes(), int(lines.TableLength)
	p.shape.pages = (int(lines.Length) - tableBytes) / pageBytes
	for _, n := range []Need{p.need, p.misdated} {
		n.eachKey(func(k key) { p.pages = append(p.pages, k.cell(p.shape.rows())/p.shape.rowsPerPage) })
	}
	slices.Sort(p.pages)
	p.pages = slices.Compact(p.pages)
	buffer := make([]byte, tableBytes+len(p.pages)*pageBytes)
	p.Pieces = append(make([]Piece, 0, 1+len(p.pages)), Piece{0, buffer[:tableBytes]})
	for i, page := range p.pages {
		p.Pieces = append(p.Pieces, Piece{int64(tableBytes + page*pageBytes), buffer[tableBytes+i*pageBytes:][:pageBytes]})
	}
	return p
}

// Answer uses the pieces up. After ErrDamaged they may be filled again.
func (p *Probe) Answer() (*Table, error) {
	seal, err := newSeal(p.key)
	if err != nil {
		return nil, err
	}
	for _, piece := range p.Pieces {
		if _, err := seal.Open(piece.Into[:0], nonceAt(piece.Offset), piece.Into, nil); err != nil {
			return nil, ErrDamaged
		}
	}
	table := decodeTable(p.Pieces[0].Into[:len(p.Pieces[0].Into)-sealBytes], p.shape.bands)
	withKey := func(k key) (bands uint64) {
		row := k.cell(p.shape.rows())
		i, _ := slices.BinarySearch(p.pages, row/p.shape.rowsPerPage)
		for band := range p.shape.bands {
			bands |= uint64(oneIf(k.isIn(p.shape.cell(p.Pieces[1+i].Into, row, band)))) << band
		}
		return bands
	}
	possible, misdated := p.need.bands(withKey), p.misdated.bands(withKey)
	for i := range table.Bands {
		z := &table.Bands[i]
		if z.RuledOut = possible>>i&1 == 0 && !z.opaque; !p.misdated.IsZero() && (z.Untimed || z.opaque || misdated>>i&1 != 0) {
			z.Times = AnyTimes
		}
	}
	return table, nil
}

// Bytes is the length of all pieces.
func (p *Probe) Bytes() int { return len(p.Pieces[0].Into) + len(p.pages)*p.shape.pageBytes() }

// MostProbeBytes bounds the Bytes of a probe, before it is made.
func MostProbeBytes(lines *entry.ChunkLines, need Need) int64 {
	keys := 0
	count := func(key) { keys++ }
	if need.eachKey(count); lines.Edition < Edition {
		hasMessage.eachKey(count)
		mayBeMisdated.eachKey(count)
	}
	return min(int64(lines.Length), int64(lines.TableLength)+int64(keys*shapeFor(int(lines.Bands)).pageBytes()))
}
