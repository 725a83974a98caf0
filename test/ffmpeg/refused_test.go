//go:build tools

package ffmpeg

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// The recorder's key may write only the names that begin with 1. So of its segments 10 to 31, it loses those from 20 on.
func TestAPlaylistListsNoRefusedSegment(t *testing.T) {
	cluster, source := shared.Get(t), filepath.Join(t.TempDir(), "v.mp4")
	run(t, "", "-f lavfi -i testsrc2=size=320x240:rate=25:duration=22 -c:v libx264 -preset ultrafast -g 25", source)
	for name, options := range map[string]string{"refused": "", "refused-persistent": " -http_persistent 1"} {
		t.Run(name, func(t *testing.T) {
			var key struct{ Token string }
			limits := fmt.Appendf(nil, `{"name": %q, "right": "write", "buckets": ["default"], "prefix": "%s/1"}`, name, name)
			cluster.Admin(0).Do(t, "POST", "/v1/keys", limits).Want(t, http.StatusOK).Decode(t, &key)
			want := strings.Fields("10.ts 11.ts 12.ts 13.ts 14.ts 15.ts 16.ts 17.ts 18.ts 19.ts")
			playlist := cluster.File(t, name+"/1.m3u8")
			address := cluster.Gateways[0] + playlist.Path()
			segments := " -start_number 10 -hls_segment_filename " + strings.TrimSuffix(address, "1.m3u8") + "%d.ts"
			send(t, "-i "+source+" -c copy "+all+" -hls_time 1 -hls_playlist_type event"+segments+options, key.Token, address)
			testcluster.Eventually(t, testcluster.Timeout, func() error {
				text := string(playlist.Do("GET", "", nil).Body)
				if fmt.Sprint(segmentName.FindAllString(text, -1)) != fmt.Sprint(want) || strings.Contains(text, "#EXT-X-ENDLIST") || strings.Contains(text, "#EXT-X-DISCONTINUITY") {
					return fmt.Errorf("the playlist is %q", text)
				}
				return nil
			})
			for _, segment := range want {
				cluster.File(t, name+"/"+segment).Do("HEAD", "", nil).Want(t, http.StatusOK)
			}
			run(t, "", "-live_start_index 0", "-headers", "Authorization: Bearer "+cluster.Token+"\r\n", "-i", address, "-frames:v", "100", "-f", "null", "-")
		})
	}
}
