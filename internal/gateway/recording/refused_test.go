package recording

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func refuseFull(step, query string) int {
	if step == "commit" && strings.HasPrefix(query, "full") {
		return http.StatusInsufficientStorage
	}
	return 0
}

// await sends a request, and waits for its answer.
func (s *site) await(request string, status int) {
	s.t.Helper()
	s.open(request).want(status)
}

func list(name, text string) string { return request("PUT", name, oneOff, text) }

func TestAPlaylistThatEndsWithARefusedSegmentLeavesTheLastGoodOne(t *testing.T) {
	for story, text := range map[string]string{
		"a segment":          listOf("0.ts", "1.ts"),
		"the end":            listOf("0.ts", "1.ts") + "#EXT-X-ENDLIST\n",
		"Windows' line ends": strings.ReplaceAll(listOf("1.ts"), "\n", "\r\n"),
		"a base URL":         listOf("https://cdn.example/live/1.ts?token=1"),
		"a gateway's URL":    listOf("http://gateway/v1/files/cam/1.ts"),
		"a header":           "#EXT-X-MAP:URI=\"1.ts\"\n" + listOf("0.ts"),
	} {
		t.Run(story, func(t *testing.T) {
			s := serve(t, patient, refuseFull)
			s.await(list("cam/v.m3u8?good", listOf("0.ts")), http.StatusOK)
			s.leave(put("cam/1.ts?full"), list("cam/v.m3u8?bad", text))
			if s.wantEnded("good", "full:507", "bad:503"); s.file("cam/v.m3u8") != listOf("0.ts") {
				t.Errorf("the playlist is %q", s.file("cam/v.m3u8"))
			}
			s.await(list("other/v.m3u8", listOf("1.ts")), http.StatusOK)
			s.await(list("cam/other.m3u8", listOf("other1.ts")), http.StatusOK)
			s.await(put("cam/1.ts"), http.StatusOK)
			if s.await(list("cam/v.m3u8", text), http.StatusOK); s.file("cam/v.m3u8") != text {
				t.Errorf("once its segment is stored, the playlist is %q", s.file("cam/v.m3u8"))
			}
		})
	}
}

func TestAPlaylistIsRefusedUntilEachOfItsRefusedSegmentsHasBeenPut(t *testing.T) {
	long := strings.Repeat("#EXTINF:1,\n3.ts\n", 2000)
	for story, more := range map[string]string{"a window": "", "an event": "#EXT-X-PLAYLIST-TYPE:EVENT\n", "its end": "#EXT-X-ENDLIST\n", "a long window": long} {
		t.Run(story, func(t *testing.T) {
			s := serve(t, patient, refuseFull)
			s.putElsewhere("cam/at-12:00.ts") // It is of an earlier recording.
			time.Sleep(time.Second)
			s.leave(put("cam/0.ts"), put("cam/1.ts?full"), put("cam/at-12:00.ts?full"), put("cam/3.ts"))
			s.awaitEnded(4)
			slid, text := listOf("3.ts")+more, listOf("0.ts", "1.ts", "at-12:00.ts", "3.ts")+more
			s.await(list("cam/v.m3u8", slid), http.StatusOK)
			for _, name := range []string{"cam/1.ts", "cam/at-12:00.ts"} {
				if s.await(list("cam/v.m3u8", text), http.StatusServiceUnavailable); s.file("cam/v.m3u8") != slid {
					t.Fatalf("without %s, the playlist is %q", name, s.file("cam/v.m3u8"))
				}
				s.putElsewhere(name)
			}
			if s.await(list("cam/v.m3u8", text), http.StatusOK); s.file("cam/v.m3u8") != text {
				t.Errorf("the playlist is %q", s.file("cam/v.m3u8"))
			}
		})
	}
}

func TestAPlaylistTellsNothingAboutANameBeyondItsKey(t *testing.T) {
	s := serve(t, patient, refuseFull)
	s.await(put("private/1.ts?full"), http.StatusInsufficientStorage)
	s.putElsewhere("private/1.ts")
	s.await(list("cam/v.m3u8", listOf("../private/1.ts")), http.StatusServiceUnavailable)
}

func TestARefusedPlaylistHoldsBackNoDeleteOfARecordingInAFolderBelow(t *testing.T) {
	s := serve(t, patient, refuseFull)
	s.await(put("cams/v.m3u8?full"), http.StatusInsufficientStorage)
	s.await(put("cams/door/v.m3u8"), http.StatusOK)
	s.await(remove("cams/door/0.ts"), http.StatusOK)
}

func TestAManifestIsRefusedUntilASegmentIsStoredAgain(t *testing.T) {
	for _, folder := range []string{"cam/", "cam/video/"} {
		t.Run(folder, func(t *testing.T) {
			s := serve(t, patient, refuseFull)
			s.leave(put(folder + "1.m4s?full"))
			s.await(put("cam/v.mpd"), http.StatusServiceUnavailable)
			s.await(put("cam/v.mpd"), http.StatusServiceUnavailable)
			s.await(put("other/v.mpd"), http.StatusOK)
			s.putElsewhere(folder + "1.m4s")
			s.await(put("cam/v.mpd"), http.StatusOK)
			s.leave(put(folder + "2.m4s?full"))
			s.await(put("cam/v.mpd"), http.StatusServiceUnavailable)
			s.leave(put(folder + "3.m4s"))
			s.await(put("cam/v.mpd"), http.StatusOK)
		})
	}
}

func TestADeleteAndAMasterPlaylistWaitForAPlaylistThatCanBeStored(t *testing.T) {
	for story, held := range map[string]string{"delete": remove("cam/0.ts?held"), "master": list("all.m3u8?held", "#EXT-X-STREAM-INF:\ncam/v.m3u8\n")} {
		t.Run(story, func(t *testing.T) {
			s := serve(t, patient, refuseFull)
			s.leave(put("cam/v.m3u8?full"), held)
			s.wantEnded("full:507")
			time.Sleep(3 * patient.silence)
			s.leave(put("cam/v.m3u8?good"))
			s.wantEnded("full:507", "good", "held")
		})
		t.Run(story+" in vain", func(t *testing.T) {
			p := patient
			p.playlist = 100 * time.Millisecond
			s := serve(t, p, refuseFull)
			s.leave(put("cam/v.m3u8?full"), held)
			s.wantEnded("full:507", map[string]string{"delete": "held", "master": "held:503"}[story])
		})
	}
}

// The bucket has room for three segments, and the last good playlist's two must go before two new ones can be listed.
func TestAWindowGoesOnThoughItsLastGoodSegmentsFillTheQuota(t *testing.T) {
	p := patient
	p.playlist = 300 * time.Millisecond
	var s *site
	s = serve(t, p, func(step, query string) int {
		// That step has the site's lock.
		if step == "answer" && (query == "fault" || query == "segment" && len(s.files) > 3) {
			return http.StatusInsufficientStorage
		}
		return 0
	})
	name, sent := func(i int) string { return fmt.Sprint(i, ".ts") }, 0
	send := func(request string) {
		s.leave(request)
		sent++
		s.awaitEnded(sent)
	}
	const last = 8
	for i := 1; i <= last; i++ {
		send(put(name(i) + map[bool]string{true: "?fault", false: "?segment"}[i == 3]))
		send(list("v.m3u8", listOf(name(i-1), name(i))))
		send(remove(name(i - 2)))
	}
	if got := s.file("v.m3u8"); got != listOf(name(last-1), name(last)) {
		t.Errorf("the playlist is %q", got)
	}
}

// The recorder was started again, and numbers its segments anew.
func TestADeleteThatIsHeldBackUndoesNoLaterPut(t *testing.T) {
	s := serve(t, patient, refuseFull)
	s.leave(put("cam/v.m3u8?full"), remove("cam/0.ts?held"))
	s.wantEnded("full:507")
	time.Sleep(500 * time.Millisecond)
	s.leave(put("cam/0.ts?again"), put("cam/v.m3u8?good"))
	if ended := s.awaitEnded(4); !slices.Contains(ended, "held:503") || s.file("cam/0.ts") != "x" {
		t.Errorf("the writes have ended as %v", ended)
	}
}
