package backup

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/go-json-experiment/json"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
	"fernhill.example/quarry/internal/base/entry"
)

// All that grows with the files is in tables, which spill to the temporary folder. This file has
// their keys and values. Those end with the program, so they are no part of the format.

const (
	// tableBytes is the memory of each table, of which a round fills about five. That of the files gets filesShare times as much.
	tableBytes, filesShare = 24 << 20, 4
	// inlinePieces is how many extents and times are spilled with their file. More go to a segment, which later lines leave alone.
	inlinePieces = 4
	// blockWeight is the memory of a block.
	blockWeight = 200
)

func numberKey(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

// numberIn returns the number at the end of a key.
func numberIn(key string) uint64 { return binary.BigEndian.Uint64([]byte(key[len(key)-8:])) }

var shardBits = bits.Len(entry.MaxShards)

// fileKey sorts by shard first, as a census does. That is the order in which files are packed.
func fileKey(id uint64) string { return numberKey(bits.RotateLeft64(id, -shardBits)) }

// fileIn returns the id at the end of a key.
func fileIn(key string) uint64 { return bits.RotateLeft64(numberIn(key), shardBits) }

// nameKey is a prefix of no other name's.
func nameKey(name string) string { return string(appendText(nil, name)) }

func nameIn(key string) string {
	_, skip := binary.Uvarint([]byte(key[:min(len(key), binary.MaxVarintLen64)]))
	return key[skip:]
}

func appendNumbers(to []byte, numbers ...int64) []byte {
	for _, n := range numbers {
		to = binary.AppendUvarint(to, uint64(n))
	}
	return to
}

func appendText[Text ~string | ~[]byte](to []byte, text Text) []byte {
	return append(appendNumbers(to, int64(len(text))), text...)
}

func appendFlag(to []byte, flag bool) []byte {
	if flag {
		return append(to, 1)
	}
	return append(to, 0)
}

func appendNames(to []byte, names []string) []byte {
	to = appendNumbers(to, int64(len(names)))
	for _, name := range names {
		to = appendText(to, name)
	}
	return to
}

// fields reads what was appended. It trusts the bytes, as Pebble has checked their sum.
type fields []byte

func (f *fields) number() int64 {
	n, length := binary.Uvarint(*f)
	*f = (*f)[length:]
	return int64(n)
}

func (f *fields) flag() bool { return f.number() != 0 }

func (f *fields) text() []byte {
	length := f.number()
	text := (*f)[:length]
	*f = (*f)[length:]
	return text
}

func (f *fields) names() (names []string) {
	for range f.number() {
		names = append(names, string(f.text()))
	}
	return names
}

// codecOf is for values whose encoding cannot fail.
func codecOf[V any](weigh func(V) int, encode func([]byte, V) []byte, decode func(*fields) V) scratch.Codec[V] {
	return scratch.Codec[V]{
		Weigh:  weigh,
		Append: func(to []byte, value V) ([]byte, error) { return encode(to, value), nil },
		Decode: func(encoded []byte) (V, error) { return decode((*fields)(&encoded)), nil },
	}
}

func weighNames(names []string) (bytes int) {
	for _, name := range names {
		bytes += 24 + len(name)
	}
	return bytes
}

var (
	numberCodec = codecOf(nil, binary.AppendUvarint, func(f *fields) uint64 { return uint64(f.number()) })
	namesCodec  = codecOf(weighNames, appendNames, (*fields).names)

	blockCodec = codecOf(func(*block) int { return blockWeight }, func(to []byte, b *block) []byte {
		return appendText(appendText(appendNumbers(to, b.number, b.Offset, b.Length, b.Size), b.Pack), b.SHA256)
	}, func(f *fields) *block {
		return &block{number: f.number(), Offset: f.number(), Length: f.number(), Size: f.number(), Pack: id(f.text()), SHA256: string(f.text())}
	})

	wantCodec = codecOf(func(w want) int { return 128 + len(w.Name) }, func(to []byte, w want) []byte {
		to = appendFlag(appendNumbers(appendText(to, w.Name), int64(w.FileID), int64(w.RewriteVersion), w.Size, w.lacking), w.Earlier != nil)
		if w.Earlier != nil {
			to = appendNumbers(to, int64(w.Earlier.RewriteVersion), w.Earlier.AsOf)
		}
		return to
	}, func(f *fields) (w want) {
		w.Name, w.FileID, w.RewriteVersion, w.Size, w.lacking = string(f.text()), uint64(f.number()), uint64(f.number()), f.number(), f.number()
		if f.flag() {
			w.Earlier = &client.Earlier{RewriteVersion: uint64(f.number()), AsOf: f.number()}
		}
		return w
	})
)

func (f *file) weigh() int {
	bytes := 192 + f.weight
	if f.draft != nil {
		bytes += 96 + f.draft.weight
	}
	if d := f.Description; d != nil {
		bytes += 480 + weighNames(d.Names) + weighNames(d.GuestNames) + weighNames(d.RulingNames) + 16*len(d.Parts) +
			len(d.TrashAs) + len(d.Lifetime.RuledAs) + len(d.Lifetime.SlidesAs) + len(d.ETag) + len(d.MD5)
		for _, pairs := range []map[string]string{d.Headers, d.Tags, d.Checksums} {
			bytes += 300 * min(len(pairs), 1)
			for key, value := range pairs {
				bytes += 48 + len(key) + len(value)
			}
		}
	}
	return bytes
}

func (s *state) appendFile(to []byte, f *file) ([]byte, error) {
	modified, err := f.Modified.MarshalBinary()
	to = s.appendContent(appendText(appendNumbers(to, f.Size, f.AsOf, int64(f.Stamp), f.seen), modified), &f.content)
	if to = appendFlag(to, f.draft != nil); f.draft != nil {
		to = s.appendContent(to, f.draft)
	}
	if to = appendFlag(to, f.Description != nil); f.Description == nil || err != nil {
		return to, err
	} else if s.brief {
		return appendNames(to, f.Description.Names), nil
	}
	description, err := json.Marshal(f.Description, indexJSON)
	return append(to, description...), err
}

func (s *state) decodeFile(encoded []byte) (*file, error) {
	from, f := (*fields)(&encoded), new(file)
	f.Size, f.AsOf, f.Stamp, f.seen = from.number(), from.number(), uint64(from.number()), from.number()
	err := f.Modified.UnmarshalBinary(from.text())
	if f.content = s.decodeContent(from); from.flag() {
		f.draft = new(s.decodeContent(from))
	}
	if !from.flag() {
		return f, err
	} else if f.Description = new(client.Description); s.brief {
		f.Description.Names = from.names()
		return f, err
	}
	return f, errors.Join(err, json.Unmarshal(*from, f.Description, indexJSON))
}

// appendContent keeps a file's record short, or a log would be written again whole for each round in which it has grown.
func (s *state) appendContent(to []byte, c *content) []byte {
	if len(c.extents)+len(c.times) > inlinePieces {
		s.lastSegment++
		s.segments.Put(numberKey(s.lastSegment), string(appendPieces(nil, c)))
		c = &content{rewrite: c.rewrite, size: c.size, segment: s.lastSegment}
	}
	return appendPieces(to, c)
}

var segmentCodec = codecOf(func(segment string) int { return len(segment) }, appendText[string], func(f *fields) string { return string(f.text()) })

func appendPieces(to []byte, c *content) []byte {
	to = appendNumbers(to, int64(c.rewrite), c.size, int64(c.segment), int64(len(c.extents)))
	for _, x := range c.extents {
		var number int64
		if x.block != nil {
			number = x.block.number
		}
		to = appendNumbers(to, x.offset, x.length, x.skip, number)
	}
	to = appendNumbers(to, int64(len(c.times)))
	for _, t := range c.times {
		to = appendText(appendNumbers(to, t.Offset), t.Runs)
	}
	return to
}

func (s *state) decodeContent(from *fields) content {
	c := content{rewrite: uint64(from.number()), size: from.number(), segment: uint64(from.number())}
	for range from.number() {
		c.addExtents(extent{from.number(), from.number(), from.number(), s.blocks.get(from.number())})
	}
	for range from.number() {
		c.addTimes(times{from.number(), slices.Clone(from.text())})
	}
	return c
}

// joined returns some content with the extents and times of its segments.
func (s *state) joined(c content) content {
	if c.segment == 0 {
		return c
	}
	parts := []content{c}
	for segment := c.segment; segment != 0; segment = parts[len(parts)-1].segment {
		encoded, found := s.segments.Get(numberKey(segment))
		if !found { // The space has failed, and says so.
			break
		}
		parts = append(parts, s.decodeContent(new(fields(encoded))))
	}
	all := content{rewrite: c.rewrite, size: c.size}
	for _, part := range slices.Backward(parts) {
		all.addExtents(part.extents...)
		all.addTimes(part.times...)
	}
	return all
}

// whole returns a copy of a file with all extents and times of its version.
func (s *state) whole(f *file) *file {
	whole := *f
	whole.content = s.joined(f.content)
	return &whole
}
