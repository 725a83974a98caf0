//go:build tools

package console_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

func newKey(t *testing.T, cluster *testcluster.Cluster, right, bucket string) string {
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/"+bucket, nil).Want(t, 200)
	var key struct{ Token string }
	scope := fmt.Appendf(nil, `{"name": "console", "right": %q, "buckets": [%q]}`, right, bucket)
	check(t, json.Unmarshal(cluster.Admin(0).Do(t, "POST", "/v1/keys", scope).Want(t, 200).Body, &key))
	return key.Token
}

// logPage is the console of a key that can only read one bucket.
type logPage struct {
	page
	cluster *testcluster.Cluster
	bucket  string
}

func newLogPage(t *testing.T, bucket string) logPage {
	cluster := shared.Get(t)
	v := logPage{visit(t, cluster), cluster, bucket}
	v.signIn(newKey(t, cluster, "read", bucket))
	v.awaitText("#log-name", "^"+bucket+"/")
	return v
}

func (v logPage) post(target, body string) {
	v.t.Helper()
	v.cluster.Gateway(0).Do(v.t, "POST", "/v1/files/"+v.bucket+"/"+target, []byte(body)).Want(v.t, 200)
}

func (v logPage) awaitLines(lines ...string) {
	v.t.Helper()
	v.await(`[...document.querySelectorAll('#lines p')].map((p) => p.textContent).join('\n')`, "^"+regexp.QuoteMeta(strings.Join(lines, "\n"))+"$")
}

func (v logPage) search(pattern, since, until string) {
	v.t.Helper()
	v.await(fmt.Sprintf("([pattern.value, since.value, until.value] = [%q, %q, %q], 'set')", pattern, since, until), "set")
	v.write("#pattern", "\r")
}

func TestAKeySeesOnlyWhatItMay(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "team")
	v.post("web/a.log?append", "hello\n")
	v.awaitText("#bucket", "^team$")
	v.awaitText("nav", `^Files\s+Logs$`)
	v.choose("#keys a", "web/")
	v.choose("#keys a", "web/a.log")
	v.awaitLines("hello")
	v.click("#files-tab")
	v.awaitText("#layout .heading", `^team/web/a.log\s+Download$`)
	v.awaitText("#upload", "^$")

	writer := visit(t, v.cluster)
	writer.signIn(newKey(t, v.cluster, "write", "team"))
	writer.awaitText("#upload", "Upload")
}

func TestLogsAreSearchedByPatternAndStayText(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "searched")
	v.post("a.log?append", "\ufeffERROR <img src=x onerror=alert(1)>\r\nfine\r\nerror\t\x1b[31m\u202e\xff\r\n")
	v.post("a.log.1?append", "an old error\n")
	v.post("b.gz?append", "\x1f\x8b\x08 damaged, and long enough to have a header")
	v.post("c.log?append", strings.Repeat("many\n", 1500))
	hostile := []string{"ERROR <img src=x onerror=alert(1)>", "error\t\\u{1b}[31m\\u{202e}\ufffd"}
	if whole := v.cluster.Gateway(0).Do(t, "GET", "/v1/files/searched/?grep=error&unbroken", nil); !strings.Contains(string(whole.Body), `"skip"`) {
		t.Errorf("a search that fails half way ends with %v", whole)
	}

	v.search("error", "", "")
	v.awaitLines(append(hostile, "an old error")...)
	v.awaitText("#log-warning", "1 file could not be searched, such as b.gz")
	v.awaitCount("main img", 0)
	v.photograph("search")
	v.choose("#keys a", "a.log")
	v.awaitLines(hostile...)
	v.click("#exact")
	v.search("ERROR", "", "")
	v.awaitLines(hostile[0])
	v.search("(", "", "")
	v.awaitText("#log-note", "The search failed: .*missing closing")

	v.click("#whole-folder")
	v.awaitText("#log-name", "^searched/…$")
	v.search("^many$", "", "")
	v.awaitText("#log-note", "^1,000 lines so far$")
	v.click("#more-lines")
	v.awaitText("#log-note", "^1,500 lines$")
	v.awaitCount("#lines p", 1500)
}

func TestASpanOfTimeIsFoundInARepackedLog(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "timed")
	// An answer may be a second wider than its span.
	betweenWrites := func() string {
		moment := time.Now().UTC().Add(3 * time.Second).Truncate(time.Second)
		<-time.After(time.Until(moment) + 2*time.Second)
		return moment.Format("2006-01-02T15:04:05")
	}
	v.post("a.log?append", "before\n")
	since := betweenWrites()
	v.post("a.log?append", "within\n")
	until := betweenWrites()
	v.post("a.log?append", "after\n")
	v.post("a.log?repack", "")
	v.search("", since, until)
	v.awaitLines("within")
	v.write("#recent", "hour")
	v.awaitLines("before", "within", "after")
}

func TestALiveTailShowsEachLineOnce(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "tailed")
	v.post("web/a.log?append", "line 1\n")
	v.write("#pattern", "line")
	v.click("#live")
	v.awaitLines("line 1")
	v.post("web/a.log?append", "noise\nline 2 begins")
	v.awaitLines("line 1", "line 2 begins")
	v.post("web/a.log?append", " and ends\n")
	v.post("web/a.log?repack", "")
	v.post("db/b.log?append", "line 3\n")
	v.awaitLines("line 1", "line 2 begins and ends", "line 3")
	v.post("web/a.log?rename=tailed/web/a.log.1", "")
	v.post("web/a.log?append", "line 4\n")
	v.awaitText("#log-note", "Following 3 files")
	v.awaitLines("line 1", "line 2 begins and ends", "line 3", "line 4")
	v.photograph("live")

	v.post("db/b.log?append", strings.Repeat("line of a flood\n", 6000)+"the last line\n")
	v.awaitText("#lines section:last-child p:last-child", "the last line")
	v.awaitCount("#lines p", 5000)
	v.await("lines.scrollHeight - lines.scrollTop - lines.clientHeight < 2", "true")
}

func TestAKeyWithAPrefixStaysUnderIt(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	v := logPage{visit(t, cluster), cluster, "parted"}
	cluster.Admin(0).Do(t, "PUT", "/v1/buckets/parted", nil).Want(t, 200)
	v.post("teams/web/a.log?append", "hello\n")
	var key struct{ Token string }
	cluster.Admin(0).Do(t, "POST", "/v1/keys", []byte(`{"name": "web", "right": "read", "buckets": ["parted"], "prefix": "teams/web/"}`)).Want(t, 200).Decode(t, &key)
	v.signIn(key.Token)
	v.awaitText("#health", "^Read only under teams/web/$")
	v.choose("#keys a", "teams/web/a.log")
	v.awaitLines("hello")
}

func TestLogsAreSearchedByFieldsOwnTimesAndContext(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "options")
	record := func(hour int, level string) string {
		return fmt.Sprintf(`{"time":"2020-01-01T%02d:00:00Z","level":%q}`, hour, level)
	}
	v.post("a.log?append", record(1, "error")+"\n"+record(4, "info")+"\n")
	v.post("b.log?append", record(2, "info, really")+"\n"+record(3, "error")+"\n")
	set := func(assignments string) { v.await("("+assignments+", 'set')", "set") }
	set(`fields.value = 'level=error', order.value = 'newest'`)
	v.search("", "", "")
	v.awaitLines(record(3, "error"), record(1, "error"))
	set(`fields.value = 'level=info, really, time=2020-01-01T02:00:00Z', order.value = '2'`)
	v.search("", "", "")
	v.awaitLines(record(2, "info, really"), record(3, "error"))
	v.awaitText("#lines p.quiet", "error")
	set(`fields.value = order.value = '', invert.checked = document.getElementById('by-event').checked = true`)
	v.search("error", "2020-01-01T03:00:00", "2020-01-01T05:00:00")
	v.awaitLines(record(4, "info"))
}
