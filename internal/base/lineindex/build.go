package lineindex

import (
	"bytes"
	"sync"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/base/logline"
)

// A Bloom filter errs least when half of its bits are set, which takes 1.44 bits for each that a key sets.
const filterBitsPer100 = 144

// builder has the buffers for one chunk at a time.
type builder struct {
	keyFinder
	decoder logline.Decoder
	edition uint32
	// records has a reader for each edition.
	records [Edition + 1]*logline.RecordReader
	// keys has those of one band after another, each mostly once. seen has the latest of the present band.
	keys   []key
	seen   [1 << 15]key
	filter []byte
}

var builders = sync.Pool{New: func() any {
	return &builder{records: [...]*logline.RecordReader{logline.NewFirstEditionReader(), logline.NewRecordReader()}}
}}

// Build returns the index of a chunk, in at most so many bytes, and what the metadata keeps of it. Its bands end where the blocks do,
// or with the lines that cross those ends. Both results are empty if the chunk is no text, or if the room is too small.
func Build(plain []byte, blockEnds []uint32, mostBytes int, sealKey [KeyBytes]byte) ([]byte, *entry.ChunkLines) {
	return build(Edition, plain, blockEnds, mostBytes, sealKey)
}

func build(edition uint32, plain []byte, blockEnds []uint32, mostBytes int, sealKey [KeyBytes]byte) ([]byte, *entry.ChunkLines) {
	whole := bytes.LastIndexByte(plain, '\n') + 1
	if whole == 0 || input.IsUTF16(plain) || input.Compression(plain) != "" { // A search must meet the start of such a file.
		return nil, &entry.ChunkLines{}
	}
	b := builders.Get().(*builder)
	defer builders.Put(b)
	head := bytes.IndexByte(plain, '\n') + 1
	table := &Table{Bands: cutBands(plain[:whole], blockEnds), HeadLength: int64(head), Head: edge(plain[:head]), Tail: edge(plain[whole:])}
	keyEnds, mostBits, all := make([]int, len(table.Bands)), 0, noTimes
	b.keys, b.edition = b.keys[:0], min(edition, Edition)
	for i := range table.Bands {
		z := &table.Bands[i]
		mostBits = max(mostBits, b.read(z, plain[z.From:z.To]))
		all.add(z.Times)
		keyEnds[i] = len(b.keys)
	}
	seal, _ := newSeal(sealKey[:]) // Its length is right.
	s := shapeFor(len(table.Bands))
	if edition > 0 && len(table.encode())+sealBytes+s.pageBytes() > mostBytes { // The times and words save more than these do.
		table.Head, table.Tail = nil, nil
	}
	index := seal.Seal(nil, nonceAt(0), table.encode(), nil)
	lines := &entry.ChunkLines{TableLength: uint32(len(index)), Bands: uint32(s.bands), Key: sealKey[:], Untimed: all.Untimed, Closed: whole == len(plain), Edition: edition}
	if all.First <= all.Last {
		lines.FirstSecond = all.First / int64(time.Second)
		lines.Seconds = all.Last/int64(time.Second) - lines.FirstSecond + 1
	}
	if s.pages = min(mostBits*filterBitsPer100/100/(s.rowsPerPage*placesPerCell)+1, (mostBytes-len(index))/s.pageBytes()); s.pages < 1 {
		return nil, &entry.ChunkLines{}
	}
	index = append(index, make([]byte, s.pages*s.pageBytes())...)
	b.fill(index[lines.TableLength:], s, keyEnds)
	for at := int(lines.TableLength); at < len(index); at += s.pageBytes() {
		seal.Seal(index[at:at], nonceAt(int64(at)), index[at:at+s.pageBytes()-sealBytes], nil)
	}
	lines.Length = uint32(len(index))
	return index, lines
}

func edge(text []byte) []byte {
	if len(text) > longestEdge {
		return nil
	}
	return text
}

// cutBands takes whole lines.
func cutBands(text []byte, blockEnds []uint32) (bands []Band) {
	from := 0
	for _, end := range blockEnds {
		if int(end) >= len(text) || int(end)-from <= len(text)/mostBands {
			continue
		}
		to := int(end) + bytes.IndexByte(text[end-1:], '\n')
		bands, from = append(bands, Band{From: int64(from), To: int64(to)}), to
	}
	if from < len(text) {
		bands = append(bands, Band{From: int64(from), To: int64(len(text))})
	}
	return bands
}

// read describes a band and appends its keys. It returns how many bits those set.
func (b *builder) read(z *Band, text []byte) (bits int) {
	first := len(b.keys)
	addText := func(text []byte) bool {
		b.keys, z.opaque = b.appendKeys(b.keys, text), z.opaque || foldsToASCII(text)
		return true
	}
	addText(text)
	z.Times = noTimes
	for line := range bytes.Lines(text) {
		line = bytes.TrimSuffix(line[:len(line)-1], []byte("\r"))
		at, _ := b.records[b.edition].Read(line)
		if z.add(TimesAt(at)); escapesAWordByte(line) {
			if b.decoder.AllTexts(line, addText); b.edition > 0 {
				logline.InnerStrings(line, addText)
			}
		}
	}
	if bytes.HasPrefix(text, []byte("\ufeff")) { // It is part of its line only if no file begins with it.
		z.Times, z.opaque = AnyTimes, true
	}
	clear(b.seen[:])
	keys, count, words := b.keys, first, 0
	for _, k := range keys[first:] {
		slot := &b.seen[k>>2%key(len(b.seen))]
		isNew := oneIf(*slot != k)
		*slot, keys[count] = k, k
		count, words = count+isNew, words+isNew&int(k)
	}
	b.keys = keys[:count]
	return words*bitsOfWord + (count-first-words)*bitsOfGram
}

// foldsToASCII looks for the Kelvin sign and the long s, which match k and s where case is ignored.
func foldsToASCII(text []byte) bool {
	return bytes.Contains(text, []byte("\u212a")) || bytes.Contains(text, []byte("\u017f"))
}

// escapesAWordByte is true of \n and \u0041, but not of \". Without such an escape, a line's texts have only words of the line itself.
func escapesAWordByte(line []byte) bool {
	for at := bytes.IndexByte(line, '\\'); 0 <= at && at+1 < len(line); at++ {
		if line[at] == '\\' && isWordByte(line[at+1]) {
			return true
		}
	}
	return false
}

// fill makes one band's filter after another, where the cache holds it, and deals its cells to the pages.
func (b *builder) fill(pages []byte, s shape, keyEnds []int) {
	from, rows := 0, s.rows()
	for band, to := range keyEnds {
		b.filter = append(b.filter[:0], make([]byte, rows*cellBytes)...)
		for _, k := range b.keys[from:to] {
			k.setIn((*[cellBytes]byte)(b.filter[k.cell(rows)*cellBytes:]))
		}
		for row := range rows {
			*s.cell(pages[row/s.rowsPerPage*s.pageBytes():], row, band) = [cellBytes]byte(b.filter[row*cellBytes:])
		}
		from = to
	}
}
