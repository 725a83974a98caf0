package mount

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
)

func TestAReaderBeyondTheMountsLimitHoldsNoStream(t *testing.T) {
	m := mountOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		describeSeven(w)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("1234567"))
	})))
	m.streams.Store(mostStreams - 1)
	file := m.open.acquire(m, location{"default", "log"}, "7", 7)
	readers := []*cursor{{file: file}, {file: file}}
	for i, reader := range readers {
		for offset, want := range []byte("123") {
			got := []byte{0}
			if _, err := reader.read(reading{into: got, offset: int64(offset)}); got[0] != want || (reader.stream != nil) != (i == 0) {
				t.Errorf("reader %d gets %q, and holds a stream: %t: %v", i, got, reader.stream != nil, err)
			}
		}
	}
	for _, reader := range readers {
		reader.closeStream()
	}
	if left := m.streams.Load(); left != mostStreams-1 {
		t.Errorf("it still counts %d streams", left)
	}
}

// The model remembers the version of each call's first piece. Each byte of the file is its version's number.
func TestRandomPiecesOfThreadsGetTheirCallsVersionOrFail(t *testing.T) {
	const pieces, threads = 4, 3
	var version atomic.Int64
	m := mountOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		describeSeven(w)
		present := version.Load()
		w.Header().Set("Quarry-Size", fmt.Sprint(pieces*piecePages))
		w.Header().Set("Quarry-Rewrite-Version", fmt.Sprint(present))
		w.Header().Set("Etag", fmt.Sprintf(`"%d"`, present))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(bytes.Repeat([]byte{byte(present)}, pieces*piecePages)))
	})))
	for seed := range uint64(40) {
		random, hidden, opened := rand.New(rand.NewPCG(seed, 0)), seed%2 == 0, version.Load()
		s := cursors{current: cursor{file: m.open.acquire(m, location{"default", "log"}, "7", 7)}}
		var next [threads]int64
		var first [threads]byte
		for step := range 40 {
			if random.IntN(10) == 0 {
				version.Add(1)
			}
			i := random.IntN(threads)
			r := reading{into: make([]byte, piecePages), offset: next[i] * piecePages, thread: uint32(i + 1)}
			if hidden {
				r.thread = 0
			}
			_, err := s.read(new(pages), r)
			if next[i] == 0 {
				first[i] = r.into[0]
			}
			if err == nil && r.into[0] != first[i] || err != nil && (next[i] == 0 || version.Load() == opened || !errors.Is(err, client.ErrChanged)) {
				t.Fatalf("seed %d, step %d: piece %d is of version %d, and its call of %d: %v", seed, step, next[i], r.into[0], first[i], err)
			}
			if next[i] = (next[i] + 1) % pieces; err != nil {
				next[i] = 0
			}
		}
		s.close()
	}
}
