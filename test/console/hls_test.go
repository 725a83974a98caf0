//go:build tools

package console_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"fernhill.example/quarry/test/testcluster"
)

// hlsScript is where "make test-tools" puts it.
const hlsScript = "../../bin/hls/hls.min.js"

// The picture is black, and white from its tenth second on.
const (
	lightsOn   = "-f lavfi -i color=black:size=320x180:rate=25:duration=20,negate=enable='gte(t,10)',noise=alls=20:allf=t -f lavfi -i sine=duration=20"
	asH264     = " -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 25 -b:v 1M -c:a aac"
	playerPage = `<!doctype html><video muted autoplay controls></video><script src="hls.js"></script><script>
		const video = document.querySelector('video'), hls = new Hls(), failures = [];
		// A seek makes the player cancel the segment that it is loading, and it reports that as a network error.
		const cancelled = (e) => e.details === Hls.ErrorDetails.INTERNAL_ABORTED;
		hls.on(Hls.Events.ERROR, (_, e) => (e.fatal || (e.type === 'networkError' && !cancelled(e))) &&
			failures.push([e.details, e.response?.code, e.frag?.relurl].join(' ')));
		hls.loadSource(location.hash.slice(1));
		hls.attachMedia(video);
		function brightness() {
			const canvas = new OffscreenCanvas(1, 1).getContext('2d');
			canvas.drawImage(video, 0, 0, 1, 1);
			return canvas.getImageData(0, 0, 1, 1).data[0] > 128 ? 'white' : 'black';
		}</script>`
)

// otherSite serves a player from an origin of its own.
func otherSite(t *testing.T) string {
	script, err := os.ReadFile(hlsScript)
	if err != nil {
		t.Fatal(err, `: run "make bin/hls/hls.min.js"`)
	}
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hls.js" {
			_, _ = w.Write(script)
		} else {
			_, _ = io.WriteString(w, playerPage)
		}
	}))
	t.Cleanup(site.Close)
	return site.URL
}

func ffmpeg(t *testing.T, arguments string, more ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "ffmpeg", append(strings.Fields("-loglevel error "+arguments), more...)...)
	command.Stderr = t.Output()
	return command
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The test feeds ffmpeg through a pipe, so the recording is live for as long as the test needs, however slow the machine.
func TestALiveRecordingPlaysAndSeeksFromAnotherOriginWhileItIsRepacked(t *testing.T) {
	t.Parallel()
	cluster, site := shared.Get(t), otherSite(t)
	quarry := func(arguments ...string) string {
		output, complaints, code := cluster.Run(t, arguments...)
		if code != 0 {
			t.Fatalf("quarry %v: %s", arguments, complaints)
		}
		return strings.TrimSpace(string(output))
	}
	quarry("bucket", "create", "live")
	source, err := ffmpeg(t, lightsOn+asH264+" -f mpegts -").Output()
	check(t, err)

	gateway, folder, key := cluster.Gateway(0), "/v1/files/live/cam/", "Authorization: Bearer "+cluster.Token+"\r\n"
	recorder := ffmpeg(t, "-probesize 200000 -f mpegts -i -",
		"-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_playlist_type", "event", "-method", "PUT", "-headers", key, gateway.URL+folder+"index.m3u8",
		"-c", "copy", "-f", "mpegts", "-method", "POST", "-headers", key, gateway.URL+folder+"all.ts?append&stream")
	feed, err := recorder.StdinPipe()
	check(t, err)
	check(t, recorder.Start())
	repacked := func(name string) {
		t.Helper()
		testcluster.Eventually(t, testcluster.Timeout, func() error {
			if answer := gateway.Do(t, "POST", folder+name+"?repack", nil); answer.Status != http.StatusOK {
				return fmt.Errorf("%v", answer)
			}
			return nil
		})
	}
	for part := range 4 { // That is 16 of the 20 seconds.
		_, err := feed.Write(source[part*len(source)/5 : (part+1)*len(source)/5])
		check(t, err)
		repacked(fmt.Sprintf("index%d.ts", 3*part))
		repacked("index.m3u8")
		repacked("all.ts")
	}

	playlist := quarry("share", "live/cam/", "--for", "1h") + "index.m3u8"
	p := newTab(t)
	p.do(chromedp.Navigate(site + "/#" + playlist))
	p.await("failures", "^manifestLoadError") // The origin is not allowed yet.
	quarry("bucket", "settings", "live", "--cors-origin", site)
	p.do(chromedp.Reload())
	p.await("hls.latestLevelDetails?.live && video.getVideoPlaybackQuality().totalVideoFrames > 10", "true")
	seek := func(second int, picture string) {
		t.Helper()
		p.await(fmt.Sprintf("video.seekable.end(0) > %d && (video.pause(), video.currentTime = %[1]d)", second), fmt.Sprint("^", second))
		p.await("!video.seeking && video.readyState > 1 && brightness()", picture)
	}
	repacked("index2.ts")
	seek(2, "black")
	seek(11, "white")

	_, err = feed.Write(source[4*len(source)/5:])
	check(t, err)
	check(t, feed.Close())
	check(t, recorder.Wait())
	p.await("hls.latestLevelDetails.live", "false")
	seek(19, "white")
	p.await("(video.ended || video.play(), video.ended)", "true")
	p.await("failures", "^$")
	p.photograph("hls")
	for segment := range 20 {
		repacked(fmt.Sprintf("index%d.ts", segment))
	}

	copier := ffmpeg(t, "-probesize 200000 -f mpegts -i - -c copy -f mpegts -")
	copier.Stdin = bytes.NewReader(source)
	want, err := copier.Output()
	check(t, err)
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if got := gateway.Do(t, "GET", folder+"all.ts", nil); !bytes.Equal(got.Body, want) {
			return fmt.Errorf("the streamed recording has %d bytes, want %d", len(got.Body), len(want))
		}
		return nil
	})
}
