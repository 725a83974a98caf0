package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"

	"github.com/cespare/xxhash/v2"

	"fernhill.example/quarry/internal/bench/ledger"
	"fernhill.example/quarry/internal/bench/wire"
)

// blob is a file of random bytes, remembered by its hash.
type blob struct {
	path string
	hash *xxhash.Digest
}

func (s *session) putNoise(path string, bytes int64) (blob, error) {
	b := blob{path: path, hash: xxhash.New()}
	content := &io.LimitedReader{R: io.TeeReader(newNoise(), b.hash), N: bytes}
	_, err := s.do(&wire.Request{Method: http.MethodPut, Path: path, Stream: content}, nil)
	return b, err
}

// verify reads all of the file.
func (b blob) verify(ctx context.Context, s *session) error {
	_, err := s.retry(ctx, &wire.Request{Method: http.MethodGet, Path: b.path}, b.check)
	return err
}

func (b blob) check(body io.Reader) error {
	hash := xxhash.New()
	if _, err := io.CopyBuffer(hash, body, make([]byte, 256<<10)); err != nil {
		return err
	}
	if hash.Sum64() != b.hash.Sum64() {
		return fmt.Errorf("%w: other bytes than were written", ledger.ErrWrong)
	}
	return nil
}

// noise is an endless stream of incompressible bytes, made faster than a disk takes them.
type noise struct{ source rand.PCG }

func newNoise() *noise { return &noise{*rand.NewPCG(rand.Uint64(), rand.Uint64())} }

func (n *noise) Read(buffer []byte) (int, error) {
	n.fill(buffer)
	return len(buffer), nil
}

func (n *noise) fill(buffer []byte) {
	for ; len(buffer) >= 8; buffer = buffer[8:] {
		binary.LittleEndian.PutUint64(buffer, n.source.Uint64())
	}
	for i := range buffer {
		buffer[i] = byte(n.source.Uint64())
	}
}
