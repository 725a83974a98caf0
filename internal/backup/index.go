package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/store"
)

// indexCopies is two, since an index is small, and its loss would cost every later point.
const indexCopies = 2

// indexJSON refuses an unknown field, so that no release drops what a later one has backed up.
var indexJSON = json.JoinOptions(json.RejectUnknownMembers(true), jsonv1.FormatDurationAsNano(true))

// header is the first line of an index.
type header struct {
	Format int `json:"format"`
	ID     id  `json:"id"`
	// Protocol is the newest version that both the writer and the cluster had, from 10 on. See versions.go.
	Protocol uint32 `json:"protocol,omitzero"`
	// Cluster is the one whose files the ids name.
	Cluster string `json:"cluster"`
	// The rest is only in a point. All that was committed before Began is in it.
	Began   time.Time                 `json:"began,omitzero"`
	Buckets map[string]jsontext.Value `json:"buckets,omitempty"`
	// Unread names the files whose bytes the cluster had lost. The point has their last good versions, if any.
	Unread []string `json:"unread,omitempty"`
	// Cursor is where the next round goes on in the cluster's feed of changes. Without one, it looks at all files.
	Cursor string `json:"cursor,omitempty"`
}

// line is any other: a block, or news of a file.
type line struct {
	// Block is numbered by its place among the index's blocks, from 1.
	Block *block `json:"block,omitzero"`

	File uint64 `json:"file,string,omitzero"`
	Gone bool   `json:"gone,omitzero"`
	// Rewrite says which content the pieces and the version belong to.
	Rewrite uint64  `json:"rewrite,omitzero"`
	Pieces  []piece `json:"pieces,omitempty"`
	Times   []times `json:"times,omitempty"`
	// Version is absent while the file's bytes are still coming.
	Version *version `json:"version,omitzero"`
}

// block is a range of a pack that can be decrypted and decompressed by itself.
type block struct {
	Pack   id     `json:"pack"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	SHA256 string `json:"sha256"`
	// Size is its length once it is decompressed.
	Size int64 `json:"size"`
}

// piece says that a range of a file is the bytes of a block from Skip on. Without a block it is zeros, unless Earlier is set.
type piece struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
	Block  int   `json:"block,omitzero"`
	Skip   int64 `json:"skip,omitzero"`
	// Earlier is the rewrite version of the file's previous version, which has the same bytes in that range.
	Earlier *uint64 `json:"earlier,omitzero"`
}

func (p piece) isZeros() bool { return p.Block == 0 && p.Earlier == nil }

type version struct {
	Size     int64     `json:"size"`
	Modified time.Time `json:"modified"`
	// AsOf is the export's, if the file is long enough for an overwrite to leave much of it unchanged.
	AsOf int64 `json:"as_of,string,omitzero"`
	// These are absent if they are as in the file's previous version.
	Stamp       uint64              `json:"stamp,string,omitzero"`
	Description *client.Description `json:"description,omitzero"`
}

// indexBody collects the lines of an index.
type indexBody struct {
	text   []byte
	blocks int
}

// add takes lines whose blocks are numbered among themselves.
func (b *indexBody) add(lines ...line) error {
	before := b.blocks
	text := bytes.NewBuffer(b.text)
	for _, l := range lines {
		if l.Block != nil {
			b.blocks++
		}
		for i := range l.Pieces {
			if l.Pieces[i].Block != 0 {
				l.Pieces[i].Block += before
			}
		}
		if err := json.MarshalWrite(text, &l, indexJSON); err != nil {
			return err
		}
		text.WriteByte('\n')
	}
	b.text = text.Bytes()
	return nil
}

func (a *Archive) writeIndex(ctx context.Context, name indexName, h header, body *indexBody) (sent int64, _ error) {
	h.Format, h.ID = Format, name.id
	text, err := json.Marshal(h, indexJSON)
	if err != nil {
		return 0, err
	}
	sealed, err := a.seal(nil, append(append(text, '\n'), body.text...))
	for number := 1; number <= name.copies() && err == nil; number++ {
		err = a.store.Put(ctx, name.object(number), sealed)
	}
	return int64(name.copies() * len(sealed)), err
}

// completeIndex writes the second copy of an index whose writer was killed before that.
func (a *Archive) completeIndex(ctx context.Context, name indexName) error {
	if _, err := a.store.Get(ctx, name.object(2), 0, 1); !isDamage(err) {
		return err
	}
	sealed, err := a.store.Get(ctx, name.object(1), 0, store.Whole)
	if isDamage(err) {
		return nil // Whoever needs it finds that out.
	} else if err != nil {
		return err
	}
	return a.store.Put(ctx, name.object(2), sealed)
}

func (a *Archive) deleteIndex(ctx context.Context, name indexName) (err error) {
	for number := indexCopies; number >= 1 && err == nil; number-- {
		err = a.store.Delete(ctx, name.object(number))
	}
	return err
}

// index is one that has been read whole, and has the right checksum.
type index struct {
	header
	name       indexName
	compressed []byte
	// These are its lines, once it has been parsed.
	blocks []*block
	files  []*line
}

// readIndex parses the first copy that is sound.
func (a *Archive) readIndex(ctx context.Context, name indexName) (_ *index, failure error) {
	for number := 1; number <= name.copies(); number++ {
		if x, err := a.readCopy(ctx, name, number); err == nil {
			return x, x.parse()
		} else if failure == nil || errors.Is(failure, ErrDamaged) { // The index is lost only if each copy is.
			failure = err
		}
	}
	return nil, failure
}

func (a *Archive) readCopy(ctx context.Context, name indexName, number int) (*index, error) {
	sealed, err := a.store.Get(ctx, name.object(number), 0, store.Whole)
	if err != nil && !isDamage(err) {
		return nil, err
	}
	x := &index{name: name}
	if err == nil {
		x.compressed, err = a.decrypt(sealed)
	}
	var first jsontext.Value
	if err == nil {
		err = x.decompress(func(text io.Reader) (err error) {
			if first, err = jsontext.NewDecoder(text).ReadValue(); err == nil {
				_, err = io.Copy(io.Discard, text)
			}
			return err
		})
	}
	if err != nil {
		return nil, damaged(name.object(number), err)
	}
	if err := json.Unmarshal(first, &x.header, indexJSON); err != nil || x.Format > Format {
		return nil, fmt.Errorf("%s: %w", name.object(number), errLaterRelease)
	} else if x.ID != name.id {
		return nil, damaged(name.object(number), "it is another index")
	}
	return x, nil
}

func (x *index) decompress(use func(io.Reader) error) error {
	text, err := zstd.NewReader(bytes.NewReader(x.compressed), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	return use(text)
}

// parse reads the lines behind the header. Their pieces lie within its blocks.
func (x *index) parse() error {
	return x.decompress(func(text io.Reader) error {
		lines := jsontext.NewDecoder(text)
		for err := lines.SkipValue(); ; {
			l := new(line)
			if err == nil {
				err = json.UnmarshalDecode(lines, l, indexJSON)
			}
			switch {
			case errors.Is(err, io.EOF):
				return nil
			case errors.Is(err, json.ErrUnknownName):
				return fmt.Errorf("%s: %w", x.name.object(1), errLaterRelease)
			case err != nil || !l.fits(x.blocks):
				return fmt.Errorf("%s has a malformed line before byte %d", x.name.object(1), lines.InputOffset())
			case l.Block != nil:
				x.blocks = append(x.blocks, l.Block)
			default:
				x.files = append(x.files, l)
			}
		}
	})
}

// fits keeps a backup that someone has made up from naming other objects, or exhausting the memory.
func (l *line) fits(blocks []*block) bool {
	const longestBlock = 64 << 20
	if b := l.Block; b != nil {
		return b.Pack.valid() && b.Offset >= 0 && min(b.Length, b.Size) > 0 && max(b.Length, b.Size) <= longestBlock
	}
	for _, p := range l.Pieces {
		if min(p.Offset, p.Skip, p.Length-1) < 0 || p.Block < 0 || p.Block > len(blocks) || p.Block > 0 && p.Length > blocks[p.Block-1].Size-p.Skip {
			return false
		}
	}
	if slices.ContainsFunc(l.Times, func(t times) bool { return t.Offset < 0 }) {
		return false
	}
	return l.Version == nil || l.Version.Size >= 0
}
