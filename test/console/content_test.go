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
	cluster, local := shared.Get(t), filepath.Join(t.TempDir(), name)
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

	p.wantDownload(name, content)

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

func (p page) wantDownload(name string, content []byte) {
	p.t.Helper()
	downloads := p.t.TempDir()
	p.do(chromedp.Func(func(ctx context.Context, target *chromedp.Target) error {
		_, err := cdp.Call(ctx, target, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: browser.SetDownloadBehaviorBehaviorAllow, DownloadPath: downloads})
		return err
	}))
	p.click("#download")
	testcluster.Eventually(p.t, testcluster.Timeout, func() error {
		if got, err := os.ReadFile(filepath.Join(downloads, name)); !bytes.Equal(got, content) {
			return fmt.Errorf("%d of %d bytes: %w", len(got), len(content), err)
		}
		return nil
	})
}

func TestPlayingAFileSharesNoOther(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "played")
	v.post("cam1.mp4?append", "video")
	v.post("secret?append", "secret")
	v.post("cam1.mp4.draft?append", "secret")
	v.await("location.hash = 'bucket=played&key=cam1.mp4'", ".")
	v.click("#play")
	v.awaitCount("#player video", 1)
	v.await("Promise.all(['cam1.mp4', 'secret', 'cam1.mp4.draft'].map(async (key) => (await fetch(new URL(key, document.querySelector('#player video').src))).ok))", "^true,false,false$")
}

func TestAPlaylistOpensItsFolderOnlyIfTheUserAgrees(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "listed")
	v.await("(window.trueFetch = fetch, window.shares = 0, fetch = (url, options) => (shares += url.includes('/shares/'), trueFetch(url, options)), 'set')", "set")
	v.await("(confirm = (question) => (window.asked = question, window.agreed), 'set')", "set")
	for _, c := range []struct{ key, opened string }{{"top.m3u8", "the whole bucket listed"}, {"cam/live.m3u8", "every file whose name begins with listed/cam/"}} {
		v.post(c.key+"?append", "#EXTM3U\n")
		v.await("location.hash = 'bucket=listed&key="+c.key+"'", ".")
		v.awaitText("#file-name", c.key+"$")
		v.click("#play")
		v.await("window.asked", "opens "+c.opened+" for 12 hours")
		v.await("[shares, document.querySelectorAll('#player video').length]", "^0,0$")
	}
	v.await("window.agreed = true", "true")
	v.click("#play")
	v.awaitCount("#player video", 1)
	v.await("shares", "^1$")
}

func TestADownloadHasTheStoredBytes(t *testing.T) {
	t.Parallel()
	v, members := newLogPage(t, "encoded"), append(gzipped(t, "first\n"), gzipped(t, "second\n")...)
	for key, saved := range map[string]string{"a.txt.gz": "a.txt.gz", "b.txt": "b.txt.gz"} {
		v.cluster.Gateway(0).Do(t, "PUT", "/v1/files/encoded/"+key, members,
			"Content-Encoding: gzip", "Content-Type: text/plain", `Content-Disposition: inline; filename="plain.txt"`).Want(t, 200)
		v.await("location.hash = 'bucket=encoded&key="+key+"'", ".")
		v.awaitText("#file-name", key+"$")
		v.wantDownload(saved, members)
	}
}

func TestTheLinkOfADownloadOpensNoOtherFile(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "downloaded")
	v.post("report?append", "report")
	v.post("report.draft?append", "secret")
	v.await("(HTMLAnchorElement.prototype.click = function () { window.saved = this.href }, location.hash = 'bucket=downloaded&key=report')", ".")
	v.click("#download")
	v.await("Promise.all(['report', 'report.draft'].map(async (key) => (await fetch(new URL(key, saved))).ok))", "^true,false$")
}

func TestReplacingALinkedFileSaysThatItsOtherNamesChange(t *testing.T) {
	t.Parallel()
	cluster, local := shared.Get(t), filepath.Join(t.TempDir(), "a")
	check(t, os.WriteFile(local, []byte("new"), 0o600))
	v := logPage{visit(t, cluster), cluster, "linked"}
	v.signIn(newKey(t, cluster, "write", v.bucket))
	v.awaitText("#log-name", "^linked/")
	v.post("a?append", "old")
	v.await("(confirm = (question) => Boolean(window.asked = question), 'set')", "set")
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
	v.await("window.asked", `^Replace a\?$`)
	v.awaitText("#uploaded", "was stored")

	v.post("a?link=linked/b", "")
	check(t, os.WriteFile(local, []byte("newer"), 0o600))
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
	v.await("window.asked", "It has 1 other name, whose content changes too")
	v.await("fetch('/v1/files/linked/b', {headers: {Authorization: 'Bearer ' + sessionStorage.token}}).then((r) => r.text())", "^newer$")
}

func TestReplacingALogAsksAboutItsExpiryAndShowsTheNewLines(t *testing.T) {
	t.Parallel()
	cluster, local := shared.Get(t), filepath.Join(t.TempDir(), "a.log")
	check(t, os.WriteFile(local, []byte("new\n"), 0o600))
	v := logPage{visit(t, cluster), cluster, "replaced"}
	v.signIn(newKey(t, cluster, "write", v.bucket))
	v.awaitText("#log-name", "^replaced/")
	cluster.Gateway(0).Do(t, "PUT", "/v1/files/replaced/a.log", []byte("old\n"), "Quarry-TTL: 5000").Want(t, 200)
	v.open("key=a.log")
	v.awaitLines("old")
	v.await("(confirm = (question) => question.includes('It expires at'), 'set')", "set")
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
	v.awaitLines("new")
}
