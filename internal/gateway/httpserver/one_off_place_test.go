package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/sender"
)

func TestAOneOffUploadIsPlacedByItsHeadAndDropsNoneThatWaitedForIt(t *testing.T) {
	t.Run("200", func(t *testing.T) {
		checkOneOffPlaces(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusOK) })
	})
	t.Run("no status", func(t *testing.T) { checkOneOffPlaces(t, func(http.ResponseWriter, *http.Request) {}) })
}

// An upload that gets 503 may have taken effect.
func TestAOneOffUploadOfUnknownOutcomeDropsNoneThatWaitedForIt(t *testing.T) {
	checkOneOffPlaces(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
}

func checkOneOffPlaces(t *testing.T, answer http.HandlerFunc) {
	untilInTime(t, "the second upload stopped waiting", func() bool { return tryOneOffPlaces(t, answer) })
}

// tryOneOffPlaces has the first connection's head come after the second's, which has to wait for it.
func tryOneOffPlaces(t *testing.T, answer http.HandlerFunc) (inTime bool) {
	const upload = " HTTP/1.1\r\nHost: h\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"
	const delay = headWait / 4
	// Each is as late as it can be, but placedFrom.
	type dates struct{ placedFrom, placed, head, ended time.Time }
	l, first := listen(t)
	second, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer second.Close()
	served := map[string]chan *dates{"first": make(chan *dates, 1), "second": make(chan *dates, 1)}
	serve(t, l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if AwaitTurn(r, Write{Names: []string{"list"}}); sessionOf(r).conn.age.givenUp() {
			served[r.URL.RawQuery] <- nil
			return
		}
		before := time.Now()
		ages := sender.From(r.Context()).Ages()
		after := time.Now()
		served[r.URL.RawQuery] <- &dates{before.Add(-ages.Least), after.Add(-ages.Least), after.Add(-ages.InTurn), after.Add(-ages.Last)}
		answer(w, r)
	}))
	_, _ = io.WriteString(second, "PUT /list?second"+upload)
	time.Sleep(delay)
	sent := time.Now()
	_, _ = io.WriteString(first, "PUT /list?first"+upload)
	one, two := <-served["first"], <-served["second"]
	if one == nil {
		return false
	}
	if early := sent.Sub(one.placed); early > delay/2 {
		t.Errorf("the first is placed %v before it was sent", early)
	}
	if two.head.Before(one.placedFrom) || two.ended.Before(one.placedFrom) {
		t.Errorf("the first supersedes the second by %v", one.placedFrom.Sub(two.head))
	}
	return true
}
