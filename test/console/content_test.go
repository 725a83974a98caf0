//go:build tools

package console_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/chromedp"

	"fernhill.example/quarry/test/testcluster"
)

func TestTheConsoleUploadsPlaysAndDownloads(t *testing.T) {
	t.Parallel()
	const name, playing = "take #1 & 100%.mp4", "((v) => v?.videoWidth === 640 && v.currentTime > 0.5)(document.querySelector('#player video'))"
	cluster, local, downloads := shared.Get(t), filepath.Join(t.TempDir(), name), t.TempDir()
	check(t, ffmpeg(t, "-f lavfi -i testsrc2=size=640x360:rate=25:duration=6"+asH264, "file:"+local).Run())
	content, err := os.ReadFile(local)
	check(t, err)
	stored := cluster.File(t, "clips/"+name)

	p := signedIn(t, cluster)
	p.click("#files-tab")
	p.write("#prefix", "clips/")
	p.await("location.hash", "prefix=clips%2F")
	p.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
	p.awaitText("#uploaded", "was stored")
	if got := stored.WantContent(content).Header.Get("Content-Type"); got != "video/mp4" {
		t.Error("its type is", got)
	}
	p.click("#play")
	p.await(playing, "true")
	p.awaitCount("#keys a", 1)
	p.photograph("play")

	p.do(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: downloads})
		return err
	}))
	p.click("#download")
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if got, err := os.ReadFile(filepath.Join(downloads, name)); !bytes.Equal(got, content) {
			return fmt.Errorf("%d of %d bytes: %w", len(got), len(content), err)
		}
		return nil
	})

	for _, step := range []struct {
		confirmed bool
		outcome   string
		content   []byte
	}{{false, "was left as it is", []byte("other")}, {true, "was stored", content}} {
		stored.Put([]byte("other"))
		p.await(fmt.Sprintf("(confirm = () => %v)()", step.confirmed), ".")
		p.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
		p.awaitText("#uploaded", step.outcome)
		stored.WantContent(step.content)
	}

	check(t, ffmpeg(t, "-i", "file:"+local, "-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_list_size", "0", "-method", "PUT",
		"-headers", "Authorization: Bearer "+cluster.Token+"\r\n", cluster.Gateways[0]+testcluster.FilePath("clips/hls/index.m3u8")).Run())
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if playlist := cluster.File(t, "clips/hls/index.m3u8").Do("GET", "", nil); !bytes.Contains(playlist.Body, []byte("ENDLIST")) {
			return fmt.Errorf("%v", playlist)
		}
		return nil
	})
	p.choose("#keys a", "clips/hls/")
	p.choose("#keys a", "clips/hls/index.m3u8")
	p.awaitText("#file-name", "m3u8")
	p.click("#play")
	p.await(playing, "true")
	p.photograph("play-hls")
}
