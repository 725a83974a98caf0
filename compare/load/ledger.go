package load

import (
	"bytes"
	"fmt"
	"sync"
)

// A write is the data of one append: one record or several, with serial numbers from first on.
type write struct {
	first int
	data  []byte
}

func (w write) records() int { return len(w.data) / recordBytes }

// ledger knows, of every record that was made, its file and whether it was acknowledged.
type ledger struct {
	mu sync.Mutex
	// entries are indexed by the records' serial numbers.
	entries []entry
}

type entry struct {
	file         int32
	acknowledged bool
}

// write makes new records for a file.
func (l *ledger) write(file, records int) write {
	l.mu.Lock()
	w := write{first: len(l.entries)}
	for range records {
		l.entries = append(l.entries, entry{file: int32(file)})
	}
	l.mu.Unlock()
	for i := range records {
		w.data = appendRecord(w.data, w.first+i)
	}
	return w
}

func (l *ledger) acknowledge(w write) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range w.records() {
		l.entries[w.first+i].acknowledged = true
	}
}

// acknowledged counts the acknowledged records of each file that has any.
// Like check, it is for when all appends have been answered.
func (l *ledger) acknowledged() map[int]int {
	counts := map[int]int{}
	for _, e := range l.entries {
		if e.acknowledged {
			counts[int(e.file)]++
		}
	}
	return counts
}

// check returns the serial numbers in a file's content. The content must hold all the file's
// acknowledged records, may hold its others, and holds each at most once and byte for byte.
func (l *ledger) check(file int, content []byte, acknowledged int) (serials []int, err error) {
	if len(content)%recordBytes != 0 {
		return nil, fmt.Errorf("its %d bytes are not whole records", len(content))
	}
	seen := map[int]bool{}
	var want []byte
	for offset := 0; offset < len(content); offset += recordBytes {
		record := content[offset : offset+recordBytes]
		serial, ok := serialOf(record)
		if !ok || serial >= len(l.entries) || int(l.entries[serial].file) != file {
			return nil, fmt.Errorf("the record at %d was not written to it", offset)
		}
		if want = appendRecord(want[:0], serial); !bytes.Equal(record, want) {
			return nil, fmt.Errorf("the record at %d is damaged", offset)
		}
		if seen[serial] {
			return nil, fmt.Errorf("the record at %d is there twice", offset)
		}
		seen[serial], serials = true, append(serials, serial)
		if l.entries[serial].acknowledged {
			acknowledged--
		}
	}
	if acknowledged > 0 {
		return nil, fmt.Errorf("%d acknowledged records are missing", acknowledged)
	}
	return serials, nil
}
