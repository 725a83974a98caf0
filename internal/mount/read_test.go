package mount

import (
	"bytes"
	"errors"
	"fmt"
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

func TestAHiddenPieceThatMayContinueAnotherVersionFails(t *testing.T) {
	for _, shared := range []bool{false, true} {
		s, came := cursors{shared: shared}, time.Now()
		s.mayMix(0, pieceBytes, came)
		s.current.version.RewriteVersion++
		if s.mayMix(0, pieceBytes, came) || s.mayMix(pieceBytes, 1, came) != shared || s.mayMix(pieceBytes, 1, came.Add(time.Hour)) {
			t.Error("wrong for a handle that is shared:", shared)
		}
	}
}

func TestAHiddenCallIsNotContinuedWithAnotherThreadsVersion(t *testing.T) {
	var version atomic.Int64
	m := mountOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		describeSeven(w)
		w.Header().Set("Quarry-Size", fmt.Sprint(2*pieceBytes))
		w.Header().Set("Quarry-Rewrite-Version", fmt.Sprint(version.Load()))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(make([]byte, 2*pieceBytes)))
	})))
	s := cursors{shared: true, current: cursor{file: m.open.acquire(m, location{"default", "log"}, "7", 7)}}
	defer s.close()
	for range 2 {
		if _, err := s.read(reading{into: make([]byte, pieceBytes)}, call{}); err != nil {
			t.Fatal(err)
		}
		for i := range s.hidden { // So a slow machine lets none lapse.
			s.hidden[i].at = time.Now().Add(time.Hour)
		}
		version.Add(1)
	}
	if _, err := s.read(reading{into: make([]byte, 1), offset: pieceBytes}, call{}); !errors.Is(err, client.ErrChanged) {
		t.Error("the first call's second piece gives", err)
	}
}
