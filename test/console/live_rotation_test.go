//go:build tools

package console_test

import (
	"fmt"
	"strings"
	"testing"
)

// away keeps the page from looking while something happens, as if it were offline or hidden.
func (v logPage) away(meanwhile func()) {
	v.t.Helper()
	release := v.hold("changes")
	v.await("holds", "true")
	meanwhile()
	release()
}

func (v logPage) remove(key string) {
	v.t.Helper()
	v.cluster.Gateway(0).Do(v.t, "DELETE", "/v1/files/"+v.bucket+"/"+key, nil).Want(v.t, 204)
}

// liveOn opens a live view of web/a.log or its folder, and waits for that log's first line.
func liveOn(t *testing.T, bucket, place string) logPage {
	t.Parallel()
	v := newLogPage(t, bucket)
	v.post("web/a.log?append", "one\n")
	v.open(place + "&live=yes")
	v.awaitLines("one")
	return v
}

const theFile, theFolder = "prefix=web/&key=web/a.log", "prefix=web/"

func inBothViews(t *testing.T, name string, test func(logPage)) {
	t.Parallel()
	for view, place := range map[string]string{"file": theFile, "folder": theFolder} {
		t.Run(view, func(t *testing.T) { test(liveOn(t, name+"-"+view, place)) })
	}
}

func TestLiveShowsALogThatCameAndWentBetweenTwoLooks(t *testing.T) {
	v := liveOn(t, "twice", theFile)
	v.away(func() {
		v.post("web/a.log?append", "two\n")
		v.post("web/a.log?rename=twice/web/a.log.1", "")
		v.post("web/a.log?append", "three\n")
		v.post("web/a.log.1?rename=twice/web/a.log.2", "")
		v.post("web/a.log?rename=twice/web/a.log.1", "")
		v.post("web/a.log?append", "four\n")
		v.post("web/a.log.other?append", "of another log\n")
	})
	v.awaitLines("one", "two", "three", "four")
	v.awaitText("#log-warning", "^$")
}

func TestLiveShowsTheEndOfLogsThatAreRotatedIntoAnotherFolder(t *testing.T) {
	inBothViews(t, "olddir", func(v logPage) {
		v.away(func() {
			for i, line := range []string{"two\n", "three\n"} {
				v.post("web/a.log?append", line)
				v.post(fmt.Sprintf("web/a.log?rename=%s/old/a.%d", v.bucket, i), "")
			}
		})
		v.awaitLines("one", "two", "three")
		v.post("old/a.1?append", "late\n")
		v.awaitLines("one", "two", "three", "late")
		v.awaitText("#log-warning", "^$")
	})
}

func TestLiveShowsTheEndOfALogThatIsRotatedCompressedAndDeleted(t *testing.T) {
	inBothViews(t, "gzipped", func(v logPage) {
		v.away(func() {
			v.post("web/a.log?append", "two\n")
			v.post("web/a.log?rename="+v.bucket+"/web/a.log.1", "")
			v.post("web/a.log.1.gz?append", string(gzipped(t, "one\ntwo\n")))
			v.remove("web/a.log.1")
			v.post("web/a.log?append", "three\n")
		})
		v.awaitLines("one", "two", "three")
		v.awaitText("#log-warning", `taken from web/a\.log\.1\.gz`)
	})
}

func TestLiveSaysThatItCannotHaveALogsLastLines(t *testing.T) {
	inBothViews(t, "lost", func(v logPage) {
		v.away(func() {
			v.remove("web/a.log")
			v.post("web/a.log?append", "two\n")
			v.post("web/a.log?rename=default/secret-"+v.bucket, "")
			v.post("web/a.log?append", "three\n")
		})
		v.awaitLines("one", "three")
		v.awaitText("#log-warning", `^web/a\.log was deleted or is out of reach, so its last lines may be missing\.$`)
	})
}

func TestLiveDropsTheLinesThatATruncationHasCutOff(t *testing.T) {
	inBothViews(t, "cut", func(v logPage) {
		v.post("web/a.log?append", "two\nthree\n")
		v.awaitLines("one", "two", "three")
		v.post(fmt.Sprint("web/a.log?truncate=", len("one\ntwo\n")), "")
		v.awaitLines("one", "two")
		v.post("web/a.log?append", "four\n")
		v.awaitLines("one", "two", "four")
		v.post("web/a.log?truncate=0", "") // As after a copy, which leaves the old lines in sight.
		v.post("web/a.log?append", "five\n")
		v.awaitLines("one", "two", "four", "five")
	})
}

func TestMoreLinesComeFromLogsThatWereRenamedMeanwhile(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "paged")
	v.post("m.log?append", strings.Repeat("many\n", 1200))
	v.post("z.log?append", "many, and the last\n")
	v.search("many", "", "")
	v.awaitText("#log-note", "^1,000 lines so far$")
	v.post("m.log?rename=paged/m.log.1", "")
	v.post("z.log?rename=paged/a.log", "")
	v.click("#more-lines")
	v.awaitText("#log-note", "^1,201 lines$")
}

func TestASearchSaysThatItMayBeIncomplete(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "unsure")
	v.post("m.log?append", strings.Repeat("many\n", 1001))
	v.search("many", "", "")
	v.awaitText("#log-note", "^1,000 lines so far$")
	// A cursor of a release without feeds cannot tell what has been renamed.
	v.await(`(() => { const real = fetch;
		window.fetch = (target, options) => real(target.replace(/after=(.*)/, (_, cursor) => 'after=' + window.withoutTrail(cursor)), options);
		window.withoutTrail = (cursor) => cursor.slice(cursor.lastIndexOf('.') + 1); return 'set' })()`, "set")
	v.click("#more-lines")
	v.awaitText("#log-note", "^1,001 lines, which may not be all$")
	v.awaitText("#log-warning", "Search again")
}

// answerChanges has the page get this for each question to the feed.
func (v logPage) answerChanges(answer string) {
	v.t.Helper()
	v.await(fmt.Sprintf(`((real) => (window.fetch = async (target, options) => (target.includes('?changes') ? Response.json(%s) : real(target, options)), 'set'))(fetch)`, answer), "set")
}

func TestLiveGoesByListingsUntilTheClusterHasFeeds(t *testing.T) {
	t.Parallel()
	for bucket, place := range map[string]string{"listed-file": theFile, "listed-folder": theFolder} {
		v := newLogPage(t, bucket)
		v.answerChanges("{files: [], next: '', list: true}")
		v.post("web/a.log?append", "one\n")
		v.open(place + "&live=yes")
		v.awaitLines("one")
		v.away(func() {
			v.post("web/a.log?append", "two\n")
			v.post("web/a.log?rename="+bucket+"/old/a.1", "")
			v.post("web/a.log?append", "three\n")
		})
		v.awaitLines("one", "two", "three")
		v.away(func() {
			v.post("web/a.log?append", "four\n")
			v.post("web/a.log.1.gz?append", string(gzipped(t, "three\nfour\n")))
			v.remove("web/a.log")
		})
		v.awaitLines("one", "two", "three", "four")
	}
}

func TestLiveTellsOfAGapInTheFeed(t *testing.T) {
	v := liveOn(t, "gap", theFolder)
	v.answerChanges("{files: [], next: 'x', list: true, gap: true}")
	v.awaitText("#log-warning", "may be missing")
	v.post("web/a.log?append", "two\n")
	v.awaitLines("one", "two")
}
