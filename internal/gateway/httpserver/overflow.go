package httpserver

import (
	"errors"
	"hash/crc32"
	"os"

	"fernhill.example/quarry/internal/base/flow"
)

const (
	// allOverflowBytes is the disk space for the held answers of one port, about ten million of them.
	allOverflowBytes = 4 << 30
	// overflowStep is how much of it is claimed at a time, which also bounds the number of files.
	overflowStep = allOverflowBytes / 64
	// overflowBlock is how many bytes have one checksum.
	overflowBlock = 32 << 10
)

// overflow is a queue of bytes in a temporary file, which exists only while the queue is not empty.
type overflow struct {
	dir   string
	space flow.Claim
	file  *os.File
	// sums has a checksum for each block from the start of the file.
	sums           []uint32
	taken, written int64
}

func (o *overflow) length() int64 { return o.written - o.taken }

// add reports whether there was room.
func (o *overflow) add(data []byte) bool {
	if o.write(data) != nil {
		if o.length() == 0 {
			o.clear()
		}
		return false
	}
	for len(data) > 0 {
		used := int(o.written % overflowBlock)
		if used == 0 {
			o.sums = append(o.sums, 0)
		}
		sum, count := &o.sums[len(o.sums)-1], min(len(data), overflowBlock-used)
		*sum = crc32.Update(*sum, crc32.IEEETable, data[:count])
		data, o.written = data[count:], o.written+int64(count)
	}
	return true
}

func (o *overflow) write(data []byte) (err error) {
	if o.written+int64(len(data)) > o.space.Held() && !o.space.TryGrow(overflowStep) {
		return flow.ErrOverloaded
	}
	if o.file == nil {
		if o.file, err = os.CreateTemp(o.dir, "spool-answers-"); err != nil {
			return err
		}
		_ = os.Remove(o.file.Name()) // If it stays, a gateway's next start removes it.
	}
	_, err = o.file.WriteAt(data, o.written)
	return err
}

// take removes the first block.
func (o *overflow) take() ([]byte, error) {
	block := make([]byte, min(o.length(), overflowBlock))
	if _, err := o.file.ReadAt(block, o.taken); err != nil {
		return nil, err
	}
	if crc32.ChecksumIEEE(block) != o.sums[o.taken/overflowBlock] {
		return nil, errors.New("the disk has damaged a temporary file")
	}
	if o.taken += int64(len(block)); o.length() == 0 {
		o.clear()
	}
	return block, nil
}

func (o *overflow) clear() {
	if o.file != nil {
		_ = o.file.Close() // Its bytes are no longer wanted.
	}
	o.space.Release()
	o.file, o.sums, o.taken, o.written = nil, nil, 0, 0
}
