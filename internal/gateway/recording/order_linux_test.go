package recording

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheWritesOfARecordingKeepTheOrderThatAPlayerNeeds(t *testing.T) {
	for story, requests := range map[string][2]string{
		"two versions":                {put("cam/v.list?first"), put("cam/v.list?second")},
		"a delete after its put":      {put("cam/1.ts?first"), remove("cam/1.ts?second")},
		"a put after a delete":        {remove("cam/1.ts?first"), put("cam/1.ts?second")},
		"a manifest of DASH":          {put("cam/1.m4s?first"), put("cam/v.mpd?second")},
		"segments in another folder":  {put("data/1.ts?first"), put("lists/v.M3U8?second")},
		"a master playlist":           {put("cam/hd/v.m3u8?first"), request("PUT", "cam/all.m3u8?second", oneOff, "#EXT-X-STREAM-INF:\nhd/v.m3u8\n")},
		"a segment that is forgotten": {put("cam/v.m3u8?first"), remove("cam/old/1.ts?second")},
		"through a proxy":             {request("PUT", "1.ts?first", "", "x"), request("DELETE", "1.ts?second", "", "")},
	} {
		for _, step := range []string{"key", "body", "commit"} {
			t.Run(story+"/"+step, func(t *testing.T) {
				s := serve(t, patient, slowAt(step))
				s.leave(requests[:]...)
				s.wantEnded("first", "second")
			})
		}
	}
}

// Each first write stays at its commit until the second has been answered.
func TestNoOtherWriteWaitsForAnotherConnection(t *testing.T) {
	plain := func(text string) string { return strings.Replace(text, "Lavf/59", "curl", 1) }
	for story, requests := range map[string][2]string{
		"puts of another program":  {plain(put("name?first")), plain(put("name"))},
		"a put behind a recorder":  {put("name?first"), plain(put("name"))},
		"a recorder behind a put":  {plain(put("name?first")), put("name")},
		"appends of a recorder":    {request("POST", "name?first", oneOff, "x"), request("POST", "name", oneOff, "x")},
		"segments":                 {put("1.ts?first"), put("2.ts")},
		"playlists of two cameras": {put("1.m3u8?first"), put("2.m3u8")},
		"another key":              {put("name?first"), request("PUT", "name", oneOff+"Key: other\r\n", "x")},
	} {
		t.Run(story, func(t *testing.T) {
			answered := make(chan struct{})
			s := serve(t, patient, func(step, query string) int {
				if step == "commit" && query == "first" {
					<-answered
				}
				return 0
			})
			defer close(answered)
			s.leave(requests[0])
			s.open(requests[1]).want(http.StatusOK)
		})
	}
}

// A proxy connects twice, and then sends the two heads in any order.
func TestAWriteIsNotRefusedForAnEarlierOneWhoseHeadCameLater(t *testing.T) {
	for status, ended := range map[int]string{0: "first", uncertain: "first:500"} {
		t.Run(ended, func(t *testing.T) {
			s := serve(t, patient, func(step, query string) int { return map[string]int{"answerfirst": status}[step+query] })
			first := s.open("")
			s.leave(put("list?second"))
			time.Sleep(300 * time.Millisecond)
			first.send(put("list?first"))
			s.wantEnded(ended, "second")
		})
	}
}

// The first one's date reaches beyond the second's beginning.
func TestWritesThatLayUnreadKeepTheirOrder(t *testing.T) {
	s, start := listen(t, patient, nil)
	first := s.open(strings.TrimSuffix(put("1.ts?first"), lastChunk))
	s.leave(remove("1.ts?second"))
	time.Sleep(300 * time.Millisecond)
	_ = first.send(lastChunk).Close()
	start()
	s.wantEnded("first", "second")
}

// The older connection holds back its head, or the end of its body, until the newer one has stopped waiting for it.
func TestAnUploadThatWasPassedIsRefusedUnlessTheLaterOneFails(t *testing.T) {
	upload := put("list?older")
	for _, early := range []int{0, len(upload) - len(lastChunk)} {
		for newerStatus, olderStatus := range map[int]int{200: 503, 400: 200} {
			t.Run(fmt.Sprint(early, newerStatus), func(t *testing.T) {
				s := serve(t, patience{write: time.Second, own: 100 * time.Millisecond}, func(_, query string) int {
					return map[string]int{"newer400": http.StatusBadRequest}[query]
				})
				older := s.open(upload[:early])
				s.open(put(fmt.Sprint("list?newer", newerStatus))).want(newerStatus)
				older.send(upload[early:]).want(olderStatus)
			})
		}
	}
}

// The newer upload has stopped waiting, and its client has left. The older then gets to its commit first.
func TestAnUploadThatWasPassedDropsNoLaterOne(t *testing.T) {
	committing, commit := make(chan struct{}), make(chan struct{})
	s := serve(t, patience{write: time.Minute, own: 100 * time.Millisecond}, func(step, query string) int {
		if step == "commit" && query == "newer" {
			close(committing)
			<-commit
		}
		return 0
	})
	older := s.open("")
	s.leave(put("list?newer"))
	<-committing
	older.send(put("list?older")).want(http.StatusOK)
	close(commit)
	s.wantEnded("older", "newer")
}

// Were each to count its own wait, all would give up on the stalled upload at the same moment, and race.
func TestWritesThatOutwaitAStalledUploadKeepTheirOrder(t *testing.T) {
	s := serve(t, patience{write: 2 * time.Second, own: time.Minute}, slowAt("commit"))
	s.open(strings.TrimSuffix(put("name?stalled"), lastChunk))
	s.leave(remove("name?first"), remove("name?second"), remove("name?third"))
	s.wantEnded("first", "second", "third")
}

func TestAPlaylistPassesAnUploadThatDoesNotEnd(t *testing.T) {
	for story, more := range map[string]string{"silent": "", "steady": "1\r\nx\r\n"} {
		t.Run(story, func(t *testing.T) {
			s := serve(t, defaultPatience, nil)
			endless := s.open(strings.TrimSuffix(put("archive.ts"), lastChunk))
			defer endless.Close()
			go func() {
				for err := error(nil); err == nil; time.Sleep(25 * time.Millisecond) {
					_, err = io.WriteString(endless, more)
				}
			}()
			s.leave(put("v.m3u8?playlist"))
			s.wantEnded("playlist")
		})
	}
}

// Its patience with the client has long run out, but the delay is the gateway's own.
func TestAPlaylistWaitsForASegmentThatTheGatewayIsSlowToRead(t *testing.T) {
	for _, step := range []string{"key", "body", "commit"} {
		t.Run(step, func(t *testing.T) {
			s, start := listen(t, patience{write: time.Minute, own: 50 * time.Millisecond, silence: 50 * time.Millisecond}, slowAt(step))
			s.leave(put("1.m4s?first"), put("v.mpd?second"))
			start()
			s.wantEnded("first", "second")
		})
	}
}

func TestAPlaylistWaitsForASegmentThatItListsThoughThatIsSilent(t *testing.T) {
	s := serve(t, patient, nil)
	slow := s.open(strings.TrimSuffix(put("cam/1.ts?segment"), lastChunk))
	s.leave(request("PUT", "cam/v.m3u8?playlist", oneOff, listOf("1.ts")))
	time.Sleep(5 * patient.silence)
	slow.send(lastChunk)
	s.wantEnded("segment", "playlist")
}

// Each story is one of ffmpeg's ways, sent as fast as the sockets take it, to a site whose steps take random times.
// So with -http_persistent, most of the puts are still in their client's kernel when their deletes arrive.
func TestRecordingsEndAsIfEachWriteHadBeenAwaited(t *testing.T) {
	for seed, story := range []string{"one-off", "persistent HLS", "persistent HLS and deletes", "persistent DASH"} {
		t.Run(story, func(t *testing.T) {
			const cameras, segments, window = 3, 40, 3
			random, delays := rand.New(rand.NewPCG(uint64(seed), 0)), map[string]time.Duration{}
			p := patient
			p.silence = defaultPatience.silence
			s := serve(t, p, func(step, query string) int {
				time.Sleep(delays[step+query])
				return 0
			})
			var sends []func()
			before := map[string][]string{} // For each write, those that must end before it.
			for camera := range cameras {
				pipelines := map[string]connection{}
				add := func(method, name, kind string, number int, body string, earlier ...string) {
					query := fmt.Sprint(camera, kind, number)
					for _, step := range []string{"key", "body", "commit"} {
						delays[step+query] = time.Duration(random.IntN(3)) * time.Millisecond
					}
					before[query] = earlier
					pipeline := map[string]string{
						"persistent HLS/put": "all", "persistent HLS/list": "all", "persistent DASH/put": "segments", "persistent DASH/list": "lists",
						"persistent HLS and deletes/put": "all", "persistent HLS and deletes/list": "all", "persistent HLS and deletes/delete": "deletes",
					}[story+"/"+kind]
					target := fmt.Sprint(camera, "/", name, "?", query)
					sends = append(sends, func() {
						if conn, isOpen := pipelines[pipeline]; pipeline == "" {
							s.leave(request(method, target, oneOff, body))
						} else if isOpen {
							conn.send(request(method, target, persistent, body))
						} else {
							pipelines[pipeline] = s.open(request(method, target, persistent, body))
						}
					})
				}
				for i := range segments {
					add("PUT", fmt.Sprint(i, ".ts"), "put", i, strings.Repeat("x", 1+random.IntN(100_000)))
					if i >= window {
						add("DELETE", fmt.Sprint(i-window, ".ts"), "delete", i-window, "", fmt.Sprint(camera, "put", i-window), fmt.Sprint(camera, "list", i-1))
					}
					add("PUT", "v.mpd", "list", i, "x", fmt.Sprint(camera, "put", i), fmt.Sprint(camera, "list", max(i-1, 0)))
				}
			}
			for each := range len(sends) / cameras {
				for camera := range cameras {
					sends[camera*len(sends)/cameras+each]()
				}
			}
			ended := s.awaitEnded(len(sends))
			for query, earlier := range before {
				at := slices.Index(ended, query)
				if at < 0 || slices.ContainsFunc(earlier, func(other string) bool { return slices.Index(ended, other) > at }) {
					t.Fatalf("%s does not follow %v in %v", query, earlier, ended)
				}
			}
		})
	}
}

func TestNothingIsKeptOfConnectionsThatHaveEnded(t *testing.T) {
	s := serve(t, patient, nil)
	s.leave(put("1.ts?a"), request("PUT", "2.ts?b", persistent, "x"), request("PUT", "3.ts?c", "", "x"), strings.TrimSuffix(put("4.ts?d"), lastChunk))
	s.awaitEnded(4)
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Millisecond) {
		s.recorders.mu.Lock()
		kept := len(s.recorders.uploads)
		s.recorders.mu.Unlock()
		if kept == 0 {
			return
		} else if time.Now().After(deadline) {
			t.Fatal("the recorder is still known")
		}
	}
}
