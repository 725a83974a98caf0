package mount

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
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
