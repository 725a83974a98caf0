package backup

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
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
	// Since is a cursor of the history that all content so far belongs to (restarts.go). It needs protocol.BackupHistories.
	Since string `json:"since,omitempty"`
	// The rest is only in a point. All that was committed before Began is in it.
	Began   time.Time                 `json:"began,omitzero"`
	Buckets map[string]jsontext.Value `json:"buckets,omitempty"`
	// Unread names the files whose bytes the cluster had lost. The point has their last good versions, if any.
	Unread []string `json:"unread,omitempty"`
	// UnreadFiles has their ids, for which the next round asks again. It needs protocol.UnreadFiles.
	UnreadFiles []uint64 `json:"unread_files,omitempty"`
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

	// number is its place in a [blockTable]. Only a window has parts: see gather.go.
	number int64
	parts  []extent
}

// piece says that a range of a file is the bytes of a block from Skip on. Without a block it is zeros, unless Earlier is set.
type piece struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
	Block  int   `json:"block,omitzero"`
	Skip   int64 `json:"skip,omitzero"`
	// Earlier is the rewrite version of the file's previous version, which has the same bytes in that range.
	Earlier *uint64 `json:"earlier,omitzero"`

	// found is the block, if the piece has been read from an index.
	found *block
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
		if err := writeLine(text, &l); err != nil {
			return err
		}
	}
	b.text = text.Bytes()
	return nil
}

func (b *indexBody) writeTo(text io.Writer) error {
	_, err := text.Write(b.text)
	return err
}

func writeLine(text io.Writer, value any) error {
	err := json.MarshalWrite(text, value, indexJSON)
	if err == nil {
		_, err = io.WriteString(text, "\n")
	}
	return err
}

func (a *Archive) writeIndex(ctx context.Context, name indexName, h header, body func(text io.Writer) error) (sent int64, _ error) {
	h.Format, h.ID = Format, name.id
	sealed := scratch.NewSpool(a.spoolBytes())
	defer sealed.Close()
	err := a.sealStream(sealed, func(text io.Writer) error {
		if err := writeLine(text, &h); err != nil {
			return err
		}
		return body(text)
	})
	if err != nil {
		return 0, err
	}
	for number := 1; number <= name.copies() && err == nil; number++ {
		err = a.upload(ctx, name.object(number), sealed)
	}
	return int64(name.copies()) * sealed.Reader().Size(), err
}

func (a *Archive) upload(ctx context.Context, object string, sealed *scratch.Spool) error {
	if all, inMemory := sealed.Bytes(); inMemory {
		return a.store.Put(ctx, object, all)
	}
	return a.store.PutFrom(ctx, object, sealed.Reader())
}

// completeIndex writes the second copy of an index whose writer was killed before that.
func (a *Archive) completeIndex(ctx context.Context, name indexName) error {
	if _, err := a.store.Get(ctx, name.object(2), 0, 1); !isDamage(err) {
		return err
	}
	sealed := scratch.NewSpool(a.spoolBytes())
	defer sealed.Close()
	if err := a.download(ctx, name.object(1), sealed); isDamage(err) {
		return nil // Whoever needs it finds that out.
	} else if err != nil {
		return err
	}
	return a.upload(ctx, name.object(2), sealed)
}

func (a *Archive) deleteIndex(ctx context.Context, name indexName) (err error) {
	for number := indexCopies; number >= 1 && err == nil; number-- {
		err = a.store.Delete(ctx, name.object(number))
	}
	return err
}
