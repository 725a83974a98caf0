package httpserver

import (
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
)

func TestABatchWhoseBodyIsSlowHoldsUpNoPipeline(t *testing.T) {
	s := serveShard(t, turnWait, nil)
	slow := s.send("POST /batch HTTP/1.1\r\nHost: h\r\nContent-Length: 100\r\n\r\nbeginning")
	defer slow.Close()
	_ = s.send(writeWithLength("PUT", "name?first", 10) + writeWithLength("PUT", "name?second", 10)).Close()
	s.wantWritten("/name", "first", "second")
}

func TestAPlaylistIsStoredAfterTheSegmentThatWasSentBeforeIt(t *testing.T) {
	var hasSegment atomic.Bool
	s := serveShard(t, turnWait, func(query string) int {
		if query == "segment" {
			time.Sleep(time.Second)
			hasSegment.Store(true)
		} else if !hasSegment.Load() {
			t.Error("the playlist came first")
		}
		return http.StatusOK
	})
	for _, target := range []string{"0.ts?segment", "index.m3u8?playlist"} {
		_ = s.send(chunkedPut(target, oneOff+"User-Agent: Lavf/59\r\n")).Close()
	}
	s.wantWritten("/index.m3u8", "playlist")
	s.wantWritten("/0.ts", "segment")
}

func TestAppendsWhoseClientHangsUpDoNotWaitForEachOthersCommits(t *testing.T) {
	const appends, commit = 100, 50 * time.Millisecond
	s := serveShard(t, turnWait, func(string) int {
		time.Sleep(commit)
		return http.StatusOK
	})
	began, sent := time.Now(), make([]string, appends)
	for i := range sent {
		sent[i] = strconv.Itoa(i)
		_ = s.send(writeWithLength("POST", "log?"+sent[i], 10)).Close()
	}
	if s.wantWritten("/log", sent...); time.Since(began) >= appends*commit {
		t.Errorf("%d appends took %v", appends, time.Since(began))
	}
}
