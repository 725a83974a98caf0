//go:build tools

package ffmpeg

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

var segmentName = regexp.MustCompile(`[\w-]+\.(ts|m4s)`)

func TestEachListedSegmentCanBeRead(t *testing.T) {
	const segments = 12
	cluster, source := shared.Get(t), filepath.Join(t.TempDir(), "v.mp4")
	run(t, "", fmt.Sprint("-f lavfi -i testsrc2=size=640x360:rate=25:duration=", segments, " -c:v libx264 -preset ultrafast -g 25 -b:v 8M"), source)
	const asHLS, asDASH = all + " -hls_time 1", "-f dash -seg_duration 1 -use_template 0"
	for name, options := range map[string]string{
		"hls/v.m3u8": asHLS, "persistent-hls/v.m3u8": asHLS + " -http_persistent 1",
		"dash/v.mpd": asDASH, "persistent-dash/v.mpd": asDASH + " -http_persistent 1",
	} {
		t.Run(name, func(t *testing.T) {
			playlist := cluster.File(t, "listed/"+name)
			var recorder sync.WaitGroup
			defer recorder.Wait()
			recorder.Go(func() {
				send(t, "-readrate 4 -i "+source+" -c copy "+options, cluster.Token, cluster.Gateways[0]+playlist.Path())
			})
			seen := map[string]bool{}
			for deadline := time.Now().Add(testcluster.Timeout); len(seen) < segments && !t.Failed(); {
				if time.Now().After(deadline) {
					t.Fatalf("only %d segments are listed", len(seen))
				}
				for _, segment := range segmentName.FindAllString(string(playlist.Do("GET", "", nil).Body), -1) {
					if !seen[segment] {
						cluster.File(t, filepath.Dir(playlist.Key)+"/"+segment).Do("HEAD", "", nil).Want(t, http.StatusOK)
						seen[segment] = true
					}
				}
			}
		})
	}
}
