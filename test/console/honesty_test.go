//go:build tools

package console_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"fernhill.example/quarry/test/testcluster"
)

func TestAnOptionThatDoesNotApplyIsRefusedOrNamed(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "inapplicable")
	v.post("a.log?append", `{"level":"info"}`+"\n")
	for _, live := range []string{"", "&live=yes"} {
		v.open("fields=level%3Dinfo&exact=yes&invert=yes" + live)
		v.awaitText("#log-note", "needs a pattern")
		v.awaitCount("#lines p", 0)
		v.open("fields=level%3Dinfo" + live)
		v.awaitText("#log-warning", "Fields always match case")
		v.awaitCount("#lines p", 1)
	}
	v.open("grep=info&order=2&live=yes")
	v.awaitText("#log-warning", "without the lines around")
}

func TestLiveWithdrawsHalfALineAndTellsOfDroppedOnes(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "halves")
	v.post("a.log?append", "kept\nthis is ")
	v.open("grep=noise&invert=yes&live=yes")
	v.awaitLines("kept", "this is ")
	v.post("a.log?append", "noise\nnext\n")
	v.awaitLines("kept", "next")
	v.post("a.log?append", "noise\nlast\n")
	v.awaitLines("kept", "next", "last")
	v.post("a.log?append", strings.Repeat("x\n", 5000))
	v.awaitText("#log-warning", "Only the last 5,000 lines")
}

func TestALinkFromAnotherBucketSaysWhyItDoesNotOpen(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "guests")
	owned := v.cluster.File(t, t.Name())
	owned.Put([]byte("video"))
	owned.Post("?link=guests/clip.mp4")
	v.await("location.hash = 'bucket=guests&key=clip.mp4'", ".")
	v.awaitText("#file-note", "bucket")

	p := signedIn(t, v.cluster)
	p.await("location.hash = 'bucket=guests&key=clip.mp4'", ".")
	p.awaitText("#file-facts", "2 names")
	for _, button := range []string{"#download", "#play"} {
		p.await("(document.getElementById('file-note').textContent = '', 'cleared')", "cleared")
		p.click(button)
		p.awaitText("#file-note", "another bucket's file")
	}
}

func TestAnUploadReplacesOnlyWhatItHasAskedAbout(t *testing.T) {
	t.Parallel()
	cluster, local := shared.Get(t), filepath.Join(t.TempDir(), "a")
	check(t, os.WriteFile(local, []byte("new"), 0o600))
	v := logPage{visit(t, cluster), cluster, "asked"}
	v.signIn(newKey(t, cluster, "write", v.bucket))
	v.awaitText("#log-name", "^asked/")
	v.post("a?append", "old")
	v.await(`(confirm = () => { const link = new XMLHttpRequest(); link.open('POST', '/v1/files/asked/a?link=asked/b', false);
		link.setRequestHeader('Authorization', 'Bearer ' + sessionStorage.token); link.send(); return (window.asked = true) }, 'set')`, "set")
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
	v.awaitText("#uploaded", "another name")
	v.awaitCount("#uploaded.bad", 1)
	cluster.Gateway(0).Do(t, "GET", "/v1/files/asked/b", nil).WantBody(t, []byte("old"))

	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/asked", []byte(`{"rules": [{"prefix": "kept/", "retain_seconds": 86400}]}`)).Want(t, 200)
	v.post("kept/a?append", "old")
	v.await("(window.asked = false, location.hash = 'bucket=asked&prefix=kept/&key=kept/a')", ".")
	v.awaitText("#file-facts", `(?is)Retained until.*\d{4}, [A-Z]{2,}`)
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#chosen"), []string{local}))
	v.awaitText("#uploaded", "it is retained until")
	v.await("window.asked", "false")
}

func TestTheConsoleTellsASilentMetadataFromASilentGateway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 1, Shards: 2})
	v := logPage{visit(t, cluster), cluster, "default"}
	v.signIn(newKey(t, cluster, "read", v.bucket))
	v.awaitText("#health", "Read only")
	for _, node := range cluster.Role("meta")[1:] {
		node.Kill(t)
	}
	v.awaitText("#health", "metadata")
}
