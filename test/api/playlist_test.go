package api_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPlaylistNamesItsRefusedSegmentUntilThatIsPutThroughAnyGateway(t *testing.T) {
	const ffmpeg = "User-Agent: Lavf/59"
	file, throughOther := begin(t)
	playlist, segment := file.Beside(".m3u8"), file.Beside("1.ts")
	good := []byte("#EXTM3U\n#EXT-X-PLAYLIST-TYPE:EVENT\n")
	later := fmt.Appendf(nil, "%s#EXTINF:1,\n%s\n#EXTINF:1,\n2.ts\n", good, segment.Path())
	sendPlaylist := func(text []byte, status int) string {
		return string(wantOneAnswer(playlist, wire(playlist, "PUT", "", text, -1, ffmpeg), status).Body)
	}
	sendPlaylist(good, 200)
	segment.Do("PUT", "", tenBytes, ffmpeg, `If-Match: "none"`).Want(t, 412)
	if message := sendPlaylist(later, 503); !strings.Contains(message, segment.Key) {
		t.Errorf("the refusal is %s", message)
	}
	playlist.WantContent(good)
	throughOther.Beside("1.ts").Put(nil)
	sendPlaylist(later, 200)
	playlist.WantContent(later)
}
