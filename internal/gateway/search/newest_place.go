package search

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// newestPlace is what a cursor says in a search for the newest lines.
type newestPlace struct {
	before rank
	// skipped has the hashes of the keys whose files cannot be read.
	skipped []uint64
	// The files that cannot be decoded are named in a walk of their own, which has come as far as namedUpTo.
	naming    naming
	namedUpTo string
	first     census
}

type naming byte

const (
	namingNotBegun naming = iota
	namingBegun
	namingDone
)

// census sums up the files that a round has met. A later round learns from it which are new, and whether any have gone or been rewritten.
type census struct {
	sum uint64
	// losses changes when a file goes or is emptied, but not by a put. rewrites changes with any file that has been rewritten.
	losses, rewrites uint32
	// newest has the last serial number of a file, for each shard. A later file has a greater one.
	newest []uint64
}

func mix(a, b uint64) uint64 {
	return xxhash.Sum64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), a), b))
}

func (c *census) add(info *catalog.Info) {
	file, rewriteVersion, emptiedAt := info.File, info.RewriteVersion, uint64(0)
	if seemsEmptied(info) {
		emptiedAt = rewriteVersion
	}
	if c.losses += uint32(mix(file, emptiedAt)); isRewrite(rewriteVersion) {
		c.rewrites += uint32(mix(file, rewriteVersion))
	}
	shard := entry.ShardOf(file)
	c.newest = append(c.newest, make([]uint64, max(int(shard)+1-len(c.newest), 0))...)
	c.sum, c.newest[shard] = c.sum+mix(file, rewriteVersion), max(c.newest[shard], file/entry.NewID(0, 1))
}

func (c census) isTaken() bool { return len(c.newest) > 0 }

func (c census) precedes(file uint64) bool {
	shard := entry.ShardOf(file)
	return c.isTaken() && (int(shard) >= len(c.newest) || file > entry.NewID(shard, c.newest[shard]))
}

// newestMark begins such a cursor. It is no digit of base 64.
const newestMark = "~"

// cursor has the rank and one list of numbers: the hashes, and all else byte by byte. A gateway that knows only of hashes passes those on.
func (p newestPlace) cursor() Cursor {
	data, _ := binary.Append(nil, binary.BigEndian, p.before) // Its size is fixed.
	var numbers []uint64
	sums := binary.BigEndian.AppendUint64([]byte{byte(p.naming)}, p.first.sum)
	sums = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(sums, p.first.losses), p.first.rewrites)
	for _, b := range append(files.AppendNumbers(sums, p.first.newest), p.namedUpTo...) {
		numbers = append(numbers, uint64(b))
	}
	return Cursor{newest: newestMark + sealed(files.AppendNumbers(data, append(numbers, p.skipped...)))}
}

func parseNewestPlace(c Cursor) (p newestPlace, _ error) {
	if c == (Cursor{}) {
		return newestPlace{before: rank{At: math.MaxInt64}}, nil
	}
	data, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(c.newest, newestMark)) // The comparison below finds any fault.
	length, _ := binary.Decode(data, binary.BigEndian, &p.before)
	numbers, _ := files.CutNumbers(data[length:])
	if length == 0 || newestMark+sealed(files.AppendNumbers(data[:length:length], numbers)) != c.newest {
		return p, errCursor
	}
	var rest []byte
	for _, number := range numbers {
		if number > math.MaxUint8 {
			p.skipped = append(p.skipped, number)
		} else {
			rest = append(rest, byte(number))
		}
	}
	if len(rest) > 16 {
		p.naming, p.first.sum = naming(rest[0]), binary.BigEndian.Uint64(rest[1:])
		p.first.losses, p.first.rewrites = binary.BigEndian.Uint32(rest[9:]), binary.BigEndian.Uint32(rest[13:])
		p.first.newest, rest = files.CutNumbers(rest[17:])
		p.namedUpTo = string(rest)
	}
	return p, nil
}

func (p newestPlace) skips(key string) bool {
	return len(p.skipped) > 0 && slices.Contains(p.skipped, xxhash.Sum64String(key))
}

// skipping returns a failure with the cursor that leaves its file out, as long as a cursor has room for it.
func (p newestPlace) skipping(failure *FileError) error {
	if len(p.skipped) >= mostInCursor {
		return fmt.Errorf("%q is one of over %d files that cannot be read: %w", failure.Key, mostInCursor, failure.Cause)
	}
	p.skipped = append(slices.Clone(p.skipped), xxhash.Sum64String(failure.Key))
	return &FileError{failure.Key, failure.Cause, p.cursor()}
}
