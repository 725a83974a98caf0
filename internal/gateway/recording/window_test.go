package recording

import (
	"fmt"
	"testing"
	"time"
)

// The pipeline never counts as silent here, so only its playlists can let a delete go on.
func TestADeleteGoesOnOnceItsPlaylistHasDroppedIt(t *testing.T) {
	busy := patient
	busy.silence = time.Hour
	s := serve(t, busy, nil)
	step := func(i int, listed ...string) string {
		return request("PUT", fmt.Sprint("cam/", i, ".ts?put", i), persistent, "x") + request("PUT", fmt.Sprint("cam/v.m3u8?list", i), persistent, listOf(listed...))
	}
	pipeline := s.open(step(0, "0.ts"))
	s.wantEnded("put0", "list0")
	s.leave(remove("cam/0.ts?delete"))
	pipeline.send(step(1, "0.ts", "1.ts"))
	s.wantEnded("put0", "list0", "put1", "list1")
	pipeline.send(step(2, "1.ts", "2.ts"))
	s.wantEnded("put0", "list0", "put1", "list1", "put2", "list2", "delete")
}
