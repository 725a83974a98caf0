package httpserver

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func fromFFmpeg(method, target string) string {
	return strings.Replace(chunkedPut(target, oneOff+"User-Agent: Lavf/59\r\n"), "PUT", method, 1)
}

func TestTheWritesOfARecordingKeepTheOrderThatAPlayerNeeds(t *testing.T) {
	for story, requests := range map[string][2]string{
		"a manifest of DASH":          {fromFFmpeg("PUT", "cam/1.m4s?first"), fromFFmpeg("PUT", "cam/v.mpd")},
		"segments in another folder":  {fromFFmpeg("PUT", "data/1.ts?first"), fromFFmpeg("PUT", "lists/v.M3U8")},
		"a master playlist":           {fromFFmpeg("PUT", "cam/hd/v.m3u8?first"), fromFFmpeg("PUT", "cam/all.m3u8")},
		"a segment that is forgotten": {fromFFmpeg("PUT", "cam/v.m3u8?first"), fromFFmpeg("DELETE", "cam/old/1.ts")},
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			var hasFirst atomic.Bool
			s := serveShard(t, turnWait, func(query string) int {
				if query == "first" {
					time.Sleep(shortWait / 2)
					hasFirst.Store(true)
				} else if !hasFirst.Load() {
					return http.StatusConflict
				}
				return http.StatusOK
			})
			s.send(requests[0])
			s.send(requests[1]).wantAnswer(t, http.StatusOK)
		})
	}
}

func TestAPlaylistWaitsForASegmentThatTheGatewayIsSlowToRead(t *testing.T) {
	t.Parallel()
	committed := make(chan string, 2)
	s := serveShard(t, turnWait, func(query string) int {
		committed <- query
		return http.StatusOK
	})
	_ = s.send(strings.Replace(fromFFmpeg("PUT", "1.ts?segment"), "\r\n", "\r\nSlow-Body: 3s\r\n", 1)).Close()
	_ = s.send(fromFFmpeg("PUT", "v.m3u8?playlist")).Close()
	if first := <-committed; first != "segment" {
		t.Errorf("the %s came first", first)
	}
}

func TestAPlaylistPassesAnUploadThatDoesNotEnd(t *testing.T) {
	for story, more := range map[string]string{"silent": "", "steady": "1\r\nx\r\n"} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			s := serveShard(t, turnWait, nil)
			endless := s.send(strings.TrimSuffix(fromFFmpeg("PUT", "archive.ts"), lastChunk))
			defer endless.Close()
			go func() {
				for err := error(nil); err == nil; time.Sleep(silentUpload / 20) {
					_, err = io.WriteString(endless, more)
				}
			}()
			_ = s.send(fromFFmpeg("PUT", "v.m3u8?playlist")).Close()
			s.wantWritten("/v.m3u8", "playlist")
		})
	}
}
