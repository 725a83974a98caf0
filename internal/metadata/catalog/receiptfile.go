package catalog

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/base/sidefile"
)

// The receipts of one layer of the index lie in a side file of their own, a page in each block. Once a layer is finished,
// it is saved as a second file: a block with the end of each page, and then its slots. So a start reads only the receipts of the last layer.
const (
	// A page is closed once it has filePageBytes, and at each save.
	filePageBytes = 4 << 10
	slotsInABlock = 64 << 10
)

// receiptFile is the pages of one layer. They are numbered from zero.
type receiptFile struct {
	// Only the shard uses these. open is the page after the closed ones, and is only ever appended to.
	open     []byte
	closed   int
	finished bool

	// mu is never held while the disk works.
	mu sync.Mutex
	// ends has the end of each page in the file, and unsaved the closed pages after those.
	ends    []int64
	unsaved [][]byte
	pages   *sidefile.File

	// Only saves use this.
	savedLayer *sidefile.File
}

// receiptsNote is stored with the name of a file of pages.
type receiptsNote struct {
	Period, Receipts uint32
	Began            int64
}

// room returns the place for a receipt's record in the open page.
func (f *receiptFile) room(key []byte, recordBytes int) (record []byte) {
	if f.open == nil {
		const usualReceiptBytes = 128
		f.open = make([]byte, 0, filePageBytes+usualReceiptBytes)
	}
	f.open, record = appendSized(append(f.open, key...), recordBytes)
	return record
}

func (f *receiptFile) closePage() {
	if len(f.open) > 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.unsaved, f.open, f.closed = append(f.unsaved, f.open), nil, f.closed+1
	}
}

// closedPage may be called from any goroutine.
func (f *receiptFile) closedPage(number int) ([]byte, error) {
	f.mu.Lock()
	ends, pages := f.ends, f.pages
	if number >= len(ends) {
		defer f.mu.Unlock()
		return f.unsaved[number-len(ends)], nil
	}
	if f.mu.Unlock(); number == 0 {
		return pages.Read(0, ends[0])
	}
	return pages.Read(ends[number-1], ends[number])
}

// page panics as the key-value store does. To go on without a page could carry a request out twice.
func (f *receiptFile) page(number int) []byte {
	if number == f.closed {
		return f.open
	}
	page, err := f.closedPage(number)
	if err != nil {
		panic(err)
	}
	return page
}

// savePages writes those before a number.
func (f *receiptFile) savePages(folder *sidefile.Folder, kind string, before int, note receiptsNote) (err error) {
	f.mu.Lock()
	ends, pages, unsaved := f.ends, f.pages, f.unsaved[:before-len(f.ends)]
	if f.mu.Unlock(); pages == nil {
		if pages, err = folder.Create(kind); err != nil {
			return err
		}
	}
	for _, page := range unsaved {
		if err := pages.Append(page); err != nil {
			return err
		}
		ends = append(ends, pages.Bytes())
	}
	if err := pages.Flush(); err != nil {
		return err
	}
	pages.Note, err = binary.Append(nil, binary.LittleEndian, note)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.ends, f.pages, f.unsaved = ends, pages, slices.Clone(f.unsaved[len(unsaved):])
	return err
}

// save writes a finished layer whose pages have been saved.
func (l *indexLayer) save(folder *sidefile.Folder, kind string) error {
	defer runtime.KeepAlive(l.memory)
	file, err := folder.Create(kind)
	if err != nil {
		return err
	}
	l.file.savedLayer, file.Note = file, binary.LittleEndian.AppendUint32(nil, uint32(len(l.slots)))
	defer file.Finish()
	var block []byte
	write := func(numbers any) (err error) {
		if block, err = binary.Append(block[:0], binary.LittleEndian, numbers); err != nil {
			return err
		}
		return file.Append(block)
	}
	err = write(l.file.ends)
	for from := 0; from < len(l.slots) && err == nil; from += slotsInABlock {
		err = write(l.slots[from:min(from+slotsInABlock, len(l.slots))])
	}
	return err
}

// openLayer returns the layer for a file of pages. It is made anew if saved is nil. It is finished, as a file takes nothing after a restart.
func (x *receiptIndex) openLayer(pages, saved *sidefile.File) (l *indexLayer, err error) {
	var note receiptsNote
	if _, err := binary.Decode(pages.Note, binary.LittleEndian, &note); err != nil {
		return nil, pages.Damaged("has no note")
	}
	first, f := receiptPage{period: note.Period}, &receiptFile{finished: true, pages: pages, savedLayer: saved}
	if saved == nil {
		l = x.newLayer(first, slotsFor(int(note.Receipts)), note.Began, f)
		err = pages.Blocks(0, pages.Bytes(), func(page []byte, end int64) error {
			for key := range receiptsIn(page) {
				l.add(xxhash.Sum64(key), uint64(len(f.ends)))
			}
			f.ends = append(f.ends, end)
			return nil
		})
	} else {
		l = x.newLayer(first, int(binary.LittleEndian.Uint32(saved.Note)), note.Began, f)
		l.receipts, err = int(note.Receipts), l.load(saved)
	}
	if f.closed = len(f.ends); err != nil {
		return nil, err
	}
	_, err = f.closedPage(f.closed - 1) // Another file under this name is noticed now, and not at some repeat.
	return l, err
}

func (l *indexLayer) load(saved *sidefile.File) error {
	defer runtime.KeepAlive(l.memory)
	defer saved.Finish()
	rest := l.slots
	return saved.Blocks(0, saved.Bytes(), func(block []byte, _ int64) (err error) {
		if l.file.ends == nil {
			l.file.ends = make([]int64, len(block)/8)
			_, err = binary.Decode(block, binary.LittleEndian, l.file.ends)
		} else {
			_, err = binary.Decode(block, binary.LittleEndian, rest[:len(block)/4])
			rest = rest[len(block)/4:]
		}
		return err
	})
}
