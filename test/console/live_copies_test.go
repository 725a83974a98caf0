//go:build tools

package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pierrec/lz4/v4"
)

// compress does what gzip does to a log that has this text.
func (v logPage) compress(key, text string) {
	v.t.Helper()
	v.post(key+".gz?append", string(gzipped(v.t, text)))
	v.remove(key)
}

func (v logPage) rename(from, to string) {
	v.t.Helper()
	v.post(from+"?rename="+v.bucket+"/"+to, "")
}

// This is logrotate with compress and delaycompress, which has run before the page was opened.
func TestLiveGoesThroughRotationsThatCompressTheLogBefore(t *testing.T) {
	t.Parallel()
	for view, place := range map[string]string{"file": theFile, "folder": theFolder, "listed-file": theFile, "listed-folder": theFolder} {
		t.Run(view, func(t *testing.T) {
			t.Parallel()
			v := newLogPage(t, "delayed-"+view)
			rounds := []int{1, 1, 3}
			if strings.HasPrefix(view, "listed") {
				v.answerChanges("{files: [], next: '', list: true}")
				rounds = []int{1, 1, 1}
			}
			before, text, want := "the log before\n", "one\n", []string{"one"}
			v.post("web/a.log.1?append", before)
			if place == theFolder {
				want = []string{"the log before", "one"}
			}
			v.post("web/a.log?append", text)
			v.open(place + "&live=yes")
			v.awaitLines(want...)
			done := 0
			for _, rotations := range rounds {
				v.away(func() {
					for range rotations {
						done++
						end, start := fmt.Sprint("end ", done), fmt.Sprint("start ", done)
						v.post("web/a.log?append", end+"\n")
						v.compress("web/a.log.1", before)
						for n := done; n > 0; n-- {
							v.rename(fmt.Sprintf("web/a.log.%d.gz", n), fmt.Sprintf("web/a.log.%d.gz", n+1))
						}
						v.rename("web/a.log", "web/a.log.1")
						before, text, want = text+end+"\n", start+"\n", append(want, end, start)
						v.post("web/a.log?append", text)
					}
				})
				v.awaitLines(want...)
			}
		})
	}
}

func TestLiveDoesNotMixUpTheCopiesOfLogsWithSimilarNames(t *testing.T) {
	t.Parallel()
	for bucket, names := range map[string][2]string{"longer-name": {"app", "app.err"}, "numbered-name": {"host-1", "host-2"}} {
		t.Run(bucket, func(t *testing.T) {
			t.Parallel()
			v := newLogPage(t, bucket)
			v.post(names[0]+"?append", "one\n")
			v.open("live=yes")
			v.awaitLines("one")
			v.post(names[1]+"?append", "a long first error\n")
			v.awaitLines("one", "a long first error")
			v.away(func() {
				v.post(names[1]+"?append", "bad\n")
				v.post(names[0]+"?append", "two\n")
				v.compress(names[0], "one\ntwo\n")
				v.compress(names[1], "a long first error\nbad\n")
			})
			v.awaitLines("one", "a long first error", "two", "bad")
		})
	}
}

func TestLiveTakesNoLinesFromACopyThatIsOlderThanThey(t *testing.T) {
	inBothViews(t, "early-copy", func(v logPage) {
		v.post("web/a.log.9.gz?append", string(gzipped(t, "one\n")))
		v.away(func() { v.post("web/a.log?append", "two\n") })
		v.awaitLines("one", "two")
		v.away(func() {
			v.post("web/a.log?append", "three\n")
			v.rename("web/a.log.9.gz", "web/a.log.10.gz")
			v.remove("web/a.log")
		})
		v.awaitText("#log-warning", `^web/a\.log was deleted or is out of reach, so its last lines may be missing\.$`)
		v.awaitLines("one", "two")
	})
}

func TestLiveShowsNoLineAgainFromACopyInAnotherCompression(t *testing.T) {
	inBothViews(t, "lz4", func(v logPage) {
		var packed strings.Builder
		packer := lz4.NewWriter(&packed)
		if _, err := packer.Write([]byte("one\ntwo\n")); err != nil || packer.Close() != nil {
			t.Fatal(err)
		}
		v.away(func() {
			v.post("web/a.log?append", "two\n")
			v.post("web/a.log.1.lz4?append", packed.String())
			v.remove("web/a.log")
			v.post("web/a.log?append", "three\n")
		})
		v.awaitLines("one", "two", "three")
		v.awaitText("#log-warning", `taken from web/a\.log\.1\.lz4`)
	})
}
