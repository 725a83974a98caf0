package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"filippo.io/age"
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/klauspost/compress/zstd"

	"fernhill.example/quarry/internal/backup/scratch"
)

// An index may have a line for every file, so it is parsed only so many batches, of so much text, ahead of its reader.
const batchesAhead, batchBytes = 16, 256 << 10

// index is one that has been read whole, and has the right checksum.
type index struct {
	header
	name    indexName
	archive *Archive
	sealed  *scratch.Spool

	batches chan []*line
	// failure is set before batches is closed.
	failure error
}

// readIndexes yields each index with its parsing under way.
func (a *Archive) readIndexes(ctx context.Context, names []indexName) iter.Seq2[*index, error] {
	return func(yield func(*index, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		next := readAhead(len(names), func(i int) (*index, error) { return a.readIndex(ctx, names[i]) })
		for range names {
			if !yield(next()) {
				return
			}
		}
	}
}

// readIndex begins to parse the first copy that is sound.
func (a *Archive) readIndex(ctx context.Context, name indexName) (_ *index, failure error) {
	for number := 1; number <= name.copies(); number++ {
		if x, err := a.readCopy(ctx, name, number); err == nil {
			x.beginParsing(ctx)
			return x, nil
		} else if failure == nil || errors.Is(failure, ErrDamaged) { // The index is lost only if each copy is.
			failure = err
		}
	}
	return nil, failure
}

// spoolBytes is how much of a sealed index is in memory.
func (a *Archive) spoolBytes() int { return a.tableBytes / 3 }

// download begins again if another prune has replaced a base between two ranges. Each sealing begins with a key of its own.
func (a *Archive) download(ctx context.Context, object string, to *scratch.Spool) error {
	length := int64(a.spoolBytes())
	first, err := a.store.Get(ctx, object, 0, length)
	for err == nil {
		if _, err = to.Write(first); int64(len(first)) < length {
			break
		}
		for part := first; err == nil && int64(len(part)) == length; {
			if part, err = a.store.Get(ctx, object, to.Reader().Size(), length); err == nil {
				_, err = to.Write(part)
			}
		}
		before := first
		if err == nil {
			first, err = a.store.Get(ctx, object, 0, length)
		}
		if bytes.Equal(first, before) {
			break
		}
		to.Reset()
	}
	return err
}

func (a *Archive) readCopy(ctx context.Context, name indexName, number int) (_ *index, err error) {
	x := &index{name: name, archive: a, sealed: scratch.NewSpool(a.spoolBytes())}
	defer func() {
		if err != nil {
			x.sealed.Close()
		}
	}()
	if err = a.download(ctx, name.object(number), x.sealed); err != nil && !isDamage(err) {
		return nil, err
	}
	var first jsontext.Value
	if err == nil {
		err = x.unseal(func(text io.Reader) (err error) {
			if first, err = jsontext.NewDecoder(text).ReadValue(); err == nil {
				_, err = io.Copy(io.Discard, text)
			}
			return err
		})
	}
	if errors.Is(err, scratch.ErrFailed) {
		return nil, err
	} else if err != nil {
		return nil, damaged(name.object(number), err)
	}
	if err := json.Unmarshal(first, &x.header, indexJSON); err != nil || x.Format > Format {
		return nil, fmt.Errorf("%s: %w", name.object(number), errLaterRelease)
	} else if x.ID != name.id {
		return nil, damaged(name.object(number), "it is another index")
	}
	return x, nil
}

func (x *index) unseal(use func(io.Reader) error) (err error) {
	var compressed io.Reader = x.sealed.Reader()
	if key := x.archive.key; key != nil {
		if compressed, err = age.Decrypt(compressed, key.identity); err != nil {
			return err
		}
	}
	text, err := zstd.NewReader(compressed, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer text.Close()
	return use(text)
}

// beginParsing frees the sealed bytes once all lines are read, or the context has ended.
func (x *index) beginParsing(ctx context.Context) {
	x.batches = make(chan []*line, batchesAhead)
	go func() {
		defer close(x.batches)
		defer x.sealed.Close()
		x.failure = x.unseal(func(text io.Reader) error { return x.parse(ctx, jsontext.NewDecoder(text)) })
	}()
}

func (x *index) parse(ctx context.Context, text *jsontext.Decoder) error {
	err := text.SkipValue()
	for err == nil {
		var batch []*line
		for end := text.InputOffset() + batchBytes; err == nil && text.InputOffset() < end; {
			l := new(line)
			if err = json.UnmarshalDecode(text, l, indexJSON); err == nil {
				batch = append(batch, l)
			}
		}
		select {
		case x.batches <- batch:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	switch {
	case errors.Is(err, scratch.ErrFailed):
		return err
	case errors.Is(err, io.EOF):
		return nil
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf("%s: %w", x.name.object(1), errLaterRelease)
	}
	return fmt.Errorf("%s has a malformed line before byte %d", x.name.object(1), text.InputOffset())
}

// eachBatch visits the lines behind the header. It adds the blocks to a table, and looks up those of the pieces.
func (x *index) eachBatch(blocks *blockTable, visit func([]*line) error) error {
	before := blocks.count
	for batch := range x.batches {
		fits := !slices.ContainsFunc(batch, func(l *line) bool { return !blocks.admit(l, before) })
		if err := blocks.space.Err(); err != nil {
			return err
		} else if !fits {
			return fmt.Errorf("%s has a malformed line", x.name.object(1))
		} else if err := visit(batch); err != nil {
			return err
		}
	}
	return x.failure
}

// blockTable numbers the blocks of some indexes from 1.
type blockTable struct {
	*scratch.Table[*block]
	space *scratch.Space
	count int64
	// recent lets the extents of many files share one block in memory.
	recent *lru.Cache[int64, *block]
}

func (a *Archive) newBlockTable(space *scratch.Space) *blockTable {
	recent, _ := lru.New[int64, *block](a.tableBytes/blockWeight/2 + 1) // It fails only for no size.
	return &blockTable{Table: scratch.NewTable(space, a.tableBytes, blockCodec), space: space, recent: recent}
}

// get returns nil for 0.
func (t *blockTable) get(number int64) *block {
	b, found := t.recent.Get(number)
	if !found && number != 0 {
		b, _ = t.Get(numberKey(uint64(number)))
		t.recent.Add(number, b)
	}
	return b
}

// admit takes a line of the index that began after so many blocks. It keeps a backup that someone has made up from naming other objects, or exhausting the memory.
func (t *blockTable) admit(l *line, before int64) bool {
	const longestBlock = 64 << 20
	if b := l.Block; b != nil {
		t.count++
		b.number = t.count
		t.Put(numberKey(uint64(b.number)), b)
		return b.Pack.valid() && b.Offset >= 0 && min(b.Length, b.Size) > 0 && max(b.Length, b.Size) <= longestBlock
	}
	for i := range l.Pieces {
		p := &l.Pieces[i]
		if min(p.Offset, p.Skip, p.Length-1) < 0 || p.Block < 0 || int64(p.Block) > t.count-before {
			return false
		} else if p.Block == 0 {
			continue
		}
		if p.found = t.get(before + int64(p.Block)); p.found == nil || p.Length > p.found.Size-p.Skip {
			return false
		}
	}
	if slices.ContainsFunc(l.Times, func(t times) bool { return t.Offset < 0 }) {
		return false
	}
	return l.Version == nil || l.Version.Size >= 0
}
