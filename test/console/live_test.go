//go:build tools

package console_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"strings"
	"testing"

	"fernhill.example/quarry/test/testcluster"
)

// hold keeps the page's requests back until release is called, as a paused gateway does.
func (p page) hold(part string) (release func()) {
	p.t.Helper()
	p.await(fmt.Sprintf(`(() => { const real = fetch, held = new Promise((go) => (window.release = () => (window.fetch = real, go(), 'released')));
		window.holds = false;
		window.fetch = async (target, options) => (target.includes(%q) && await (window.holds = true, held), real(target, options)); return 'held' })()`, part), "held")
	return func() { p.await("release()", "released") }
}

func (v logPage) open(place string) {
	v.t.Helper()
	v.await(fmt.Sprintf("location.hash = %q", "bucket="+v.bucket+"&view=logs&"+place), ".")
}

func gzipped(t *testing.T, text string) []byte {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write([]byte(text))
	check(t, packer.Close())
	return packed.Bytes()
}

func TestLiveLosesNoLineToARotation(t *testing.T) {
	t.Parallel()
	for bucket, c := range map[string]struct{ place, held string }{"rotated-file": {"key=a.log&live=yes", "changes"}, "rotated-folder": {"live=yes", "grep"}} {
		v := newLogPage(t, bucket)
		v.post("a.log?append", "one\n")
		v.open(c.place)
		v.awaitLines("one")
		release := v.hold(c.held)
		if c.held == "changes" {
			v.await("holds", "true")
		}
		v.post("a.log?append", "two\n")
		v.await("holds", "true")
		v.post("a.log?rename="+bucket+"/old/a.1", "")
		v.post("a.log?append", "three\n")
		release()
		v.awaitLines("one", "two", "three")
	}
}

func TestLiveShowsALongLogsEndAndNoCompressedCopy(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "compressed")
	v.post("a.log?append", strings.Repeat("x\n", 150_000)+"last\n")
	v.open("live=yes")
	v.awaitText("#lines section:last-child p:last-child", "^last$")

	v.post("a.log.1.gz?append", string(gzipped(t, "last\n")))
	v.post("a.log?append", "next\n")
	v.await("[...document.querySelectorAll('#lines p')].slice(-3).map((p) => p.textContent)", "^x,last,next$")
}

func TestLiveTakesALogsLastLinesFromItsCompressedCopy(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "shrunk")
	v.post("a.log?append", "one\n")
	v.open("live=yes")
	v.awaitLines("one")

	release := v.hold("changes")
	v.awaitText("#log-note", "Waiting for the gateway")
	v.post("a.log?append", "two\n")
	v.post("a.log.2.gz?append", string(gzipped(t, "one\ntwo\n")))
	v.post("a.log?rename=default/shrunk-away", "")
	v.post("a.log.1.gz?append", string(gzipped(t, "three\n")))
	v.post("a.log?append", "four\n")
	release()
	v.awaitLines("one", "two", "three", "four")
}

func TestLiveTellsOfAPauseAndDoesNotProlongIt(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "paused")
	v.open("live=yes")
	v.awaitText("#log-note", "Following")
	release := v.hold("changes")
	v.awaitText("#log-note", "Waiting for the gateway")
	v.await(fmt.Sprintf("((now) => (performance.now = () => now() + %d, 'later'))(performance.now.bind(performance))", 10*testcluster.Timeout.Milliseconds()), "later")
	release()
	v.awaitText("#log-note", "Following")
	v.post("a.log?append", "one\n")
	v.awaitLines("one")

	visitor := visit(t, v.cluster)
	release = visitor.hold("/v1/")
	visitor.signIn(v.cluster.AdminToken)
	visitor.awaitText("#refusal", "does not answer")
	release()
	visitor.awaitText("#totals", "Nodes up")
	visitor.awaitText("#sign-in", "^$")
}

func TestASearchThatCannotFindAnythingSaysWhy(t *testing.T) {
	t.Parallel()
	const joined = "👩\u200d💻 می\u200cشود"
	v := newLogPage(t, "unfound")
	v.post("a.log?append", "error "+joined+" a\u200db\n")
	for _, c := range [][2]string{{`grep=\<error`, `RE2 has no \\<`}, {"grep=er{,2}or", "RE2 has no {"}, {"key=b.log", "no such file"}, {"grep=(&live=yes", "missing closing"}} {
		v.open(c[0])
		v.awaitText("#log-note", "^The search failed: .*"+c[1])
	}
	v.open("key=a.log")
	v.awaitLines("error " + joined + ` a\u{200d}b`)
	v.write("#prefix", "other")
	v.awaitText("#log-name", "^unfound/other…$")
}
