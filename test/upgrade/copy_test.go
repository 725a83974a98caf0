package upgrade

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// movedByCopying are the releases whose folders do not open. They have formats 4 and 5.
var movedByCopying = []string{"eca90d53a9bdf095b5e70047707c6b67cf342682", "0742b951bba1051af8b599f339abf16d9419c300"}

const (
	copiedRules = `{"rules": [{"prefix": "fixed/", "ttl_seconds": 86400}, {"name": "logs", "prefix": "sliding/", "ttl_seconds": 7200, "ttl_anchor": "modified"},
		{"prefix": "cooling/", "cold_after_seconds": 604800}]}`
	oddKey = "odd/a//b/./../c d+e%2F?é#\n"
)

// A move is a copy from one cluster into another.
type move struct {
	t        *testing.T
	from, to *testcluster.Cluster
	// names are those that the source has.
	names map[string]bool
}

func TestAClusterOfAnyReleaseIsCopied(t *testing.T) {
	t.Parallel()
	for _, commit := range slices.Concat(movedByCopying, releases, []string{"present"}) {
		t.Run(commit[:7], func(t *testing.T) {
			t.Parallel()
			program := testcluster.Binary(t)
			if commit != "present" {
				program = testcluster.Release(t, commit)
			}
			m := &move{t: t, from: testcluster.Start(t, testcluster.Options{Shards: 2, Program: program}), names: map[string]bool{}}
			m.to = m.from.Beside(t, testcluster.Options{Shards: 3})
			m.fill()
			m.copyAndResume(commit != "present")
			m.bringChanges()
			m.spareNewerWrites()
			if slices.Contains(movedByCopying, commit) {
				m.from.KillAll(t)
				m.wantTheStepsFromANode()
			}
		})
	}
}

func pathOf(name string) string {
	bucket, key, _ := strings.Cut(name, "/")
	return "/v1/files/" + bucket + "/" + testcluster.Escape(key)
}

func (m *move) do(cluster *testcluster.Cluster, method, target string, body []byte, headers ...string) testcluster.Answer {
	m.t.Helper()
	answer, err := cluster.Admin(0).Persist(m.t.Context(), method, target, body, headers...)
	if err != nil || answer.Status >= http.StatusMultipleChoices {
		m.t.Fatalf("%s %s: %v, %v", method, target, answer, err)
	}
	return answer
}

func (m *move) write(method, name, query string, body []byte, headers ...string) {
	m.t.Helper()
	m.do(m.from, method, pathOf(name)+query, body, append(headers, newIdempotencyKey())...)
	m.names[name] = true
}

func (m *move) link(name, newName string) {
	m.write("POST", name, "?link="+testcluster.Escape(newName), nil)
	m.names[newName] = true
}

func (m *move) fill() {
	m.do(m.from, "PUT", "/v1/buckets/"+bucket, []byte(copiedRules))
	m.do(m.from, "PUT", "/v1/buckets/vacant", nil)
	m.do(m.from, "POST", "/v1/keys", []byte(`{"name": "a shipper", "right": "append", "buckets": ["default"]}`))
	for name, size := range map[string]int{"default/empty": 0, "default/large": 5<<20 + 1, "default/" + oddKey: 9, bucket + "/fixed/a": 100, bucket + "/cooling/a": 1 << 20} {
		m.write("PUT", name, "", testcluster.Content(name, size))
	}
	for i := range 40 {
		m.write("POST", bucket+"/sliding/log", "?append", fmt.Appendln(nil, "line", i))
		m.write("PUT", fmt.Sprint("default/small/", i), "", testcluster.Content(fmt.Sprint(i), 1+i*i))
	}
	m.write("PATCH", "default/small/1", "?offset=70000", []byte("behind a hole"))
	m.write("PUT", bucket+"/fixed/spared", "", []byte("for ever"), "Quarry-TTL: none")
	m.write("PUT", "default/mortal", "", []byte("for a while"), "Quarry-TTL: 5000")
	m.write("POST", "default/large", "?tier=cold", nil)
	m.link("default/large", "default/zz large")
	m.link("default/small/2", "default/a link")
	m.link("default/small/2", bucket+"/a guest")

	a := &archive{Cluster: m.from, t: m.t, files: map[string]*version{}}
	_, err := a.s3().PutObject(m.t.Context(), &s3.PutObjectInput{
		Bucket: new(bucket), Key: new("s3/whole"), Body: strings.NewReader("not really gzip"), Metadata: userMetadata,
		ContentType: new("video/mp2t"), ContentEncoding: new("gzip"), ContentLanguage: new("de"), CacheControl: new("no-cache"),
	})
	a.must(err)
	m.names[bucket+"/s3/whole"] = true
}

func (m *move) sync(wantCode int, says string, flags ...string) {
	m.t.Helper()
	wantOutput(m.t, m.to, wantCode, says, append([]string{"sync", "--writers-stopped", "--from", filepath.Join(m.from.Dir, "cluster.json")}, flags...)...)
}

func (m *move) copyAndResume(isEarlier bool) {
	killed := testcluster.Invoke(m.t, "--cluster", m.to.Dir, "sync", "--from", m.from.Dir)
	for !killed.EndsWithin(5*time.Millisecond) && m.to.Admin(0).Do(m.t, "HEAD", pathOf("default/small/0"), nil).Status != http.StatusOK {
		continue
	}
	killed.Kill(m.t)
	m.sync(0, "a shipper")
	m.compare()
	m.sync(0, fmt.Sprintf("Copied and verified 0 names (0 B). %d were here already", len(m.names)))
	if isEarlier {
		m.sync(0, "    default/mortal\n", "--quick")
	} else {
		m.compareTimes()
	}

	// The sliding expiry still slides, and the other still follows its rule.
	log, fixed := pathOf(bucket+"/sliding/log"), pathOf(bucket+"/fixed/a")
	if before := m.do(m.to, "HEAD", log, nil).Expiry(m.t); !m.do(m.to, "POST", log+"?append", []byte("more"), newIdempotencyKey()).Expiry(m.t).After(before) {
		m.t.Error("an append has not put off the log's expiry")
	}
	m.do(m.to, "DELETE", log, nil)
	before := m.do(m.to, "HEAD", fixed, nil).Expiry(m.t)
	m.do(m.to, "PUT", "/v1/buckets/"+bucket, []byte(strings.Replace(copiedRules, "86400", "90000", 1)))
	if longer := m.do(m.to, "HEAD", fixed, nil).Expiry(m.t).Sub(before); longer != time.Hour {
		m.t.Errorf("a rule that is an hour longer has added %v", longer)
	}
	m.do(m.to, "DELETE", fixed, nil)
}

func (m *move) compareTimes() {
	for name := range m.names {
		wanted, _ := json.Marshal(map[string][]client.Wanted{"files": {{Name: name, SkipBytes: true, AllTimes: true}}}) // It cannot fail.
		var original, copied client.Exported
		m.do(m.from, "POST", "/v1/exports", wanted).Decode(m.t, &original)
		m.do(m.to, "POST", "/v1/exports", wanted).Decode(m.t, &copied)
		if !slices.Equal(original.Times, copied.Times) || len(copied.Times) == 0 && copied.Size > 0 {
			m.t.Errorf("%q had the times %v, and has %v", name, original.Times, copied.Times)
		}
	}
}

// bringChanges is the last run, after the writers have stopped.
func (m *move) bringChanges() {
	m.write("PATCH", "default/small/3", "?offset=0", []byte("X"))
	m.write("POST", "default/small/2", "?append", []byte("under three names"))
	m.write("POST", "default/mortal", "?expiry", nil, "Quarry-TTL: none")
	m.write("POST", "default/small/4", "?rename=default%2Frotated", nil)
	delete(m.names, "default/small/4")
	m.names["default/rotated"] = true
	for _, complaint := range []string{"default/small/3: differs here", "default/mortal: differs here", bucket + ": differs here", "default/small/4: is only here"} {
		m.sync(1, complaint, "--quick")
	}
	m.do(m.to, "GET", pathOf("default/small/3"), nil).WantBody(m.t, testcluster.Content("3", 10))
	m.do(m.to, "DELETE", pathOf(bucket+"/fixed/a"), nil) // It was copied under the longer rule.
	m.sync(0, "and 1 were deleted", "--overwrite", "--delete", "--quick")
	m.compare()
}

func (m *move) spareNewerWrites() {
	path := pathOf("default/small/5")
	// The earlier releases tell the time in seconds.
	time.Sleep(time.Until(lastModified(m.t, m.do(m.from, "HEAD", path, nil)).Add(2 * time.Second)))
	m.do(m.to, "PUT", path, []byte("newer"))
	m.sync(1, "default/small/5: was written later here", "--overwrite")
	m.do(m.to, "GET", path, nil).WantBody(m.t, []byte("newer"))
	wantOutput(m.t, m.to, 1, "this very cluster", "sync", "--from", m.to.Dir, "--delete")
}

func lastModified(t *testing.T, answer testcluster.Answer) time.Time {
	modified, err := http.ParseTime(answer.Header.Get("Last-Modified"))
	if err != nil {
		t.Fatal(err)
	}
	return modified
}

// compare asks both clusters what a user would.
func (m *move) compare() {
	m.t.Helper()
	if files := m.to.Status(m.t); !slices.Equal(files.Buckets, m.from.Status(m.t).Buckets) {
		m.t.Errorf("the copy has the buckets %v", files.Buckets)
	}
	rules := strings.ReplaceAll(string(m.do(m.from, "GET", "/v1/buckets/"+bucket, nil).WithoutUsage().Body), `"created"`, `"modified"`) // As after an upgrade.
	m.do(m.to, "GET", "/v1/buckets/"+bucket, nil).WithoutUsage().WantBody(m.t, []byte(rules))
	idsOfCopies, listed := map[string]string{}, 0
	for name := range m.names {
		const asStored = "Accept-Encoding: identity"
		original, copied := m.do(m.from, "GET", pathOf(name), nil, asStored), m.do(m.to, "GET", pathOf(name), nil, asStored)
		copied.WantBody(m.t, original.Body).WantSame(m.t, original, "Quarry-Size", "Last-Modified")
		if name != bucket+"/fixed/a" {
			copied.WantSame(m.t, original, "Quarry-Expires-At")
		} else if later := copied.Expiry(m.t).Sub(original.Expiry(m.t)); later < 0 || later >= time.Millisecond {
			m.t.Errorf("%q expires %v later", name, later) // It now counts from its last write, whose microseconds a copy makes up.
		}
		id, idOfCopy := original.Header.Get("Quarry-File-Id"), copied.Header.Get("Quarry-File-Id")
		was, is := m.from.Admin(0).Layout(m.t, pathOf(name)), m.to.Admin(0).Layout(m.t, pathOf(name))
		if was.Tier != is.Tier || was.Links != is.Links || cmp.Or(idsOfCopies[id], idOfCopy) != idOfCopy {
			m.t.Errorf("%q was %s with %d names, and is %s with %d", name, was.Tier, was.Links, is.Tier, is.Links)
		}
		idsOfCopies[id] = idOfCopy
	}
	for _, name := range []string{"default", bucket} {
		var page struct{ Files []struct{} }
		m.do(m.to, "GET", "/v1/files/"+name+"/?list", nil).Decode(m.t, &page)
		listed += len(page.Files)
	}
	if listed != len(m.names) {
		m.t.Errorf("the copy has %d names of %d", listed, len(m.names))
	}
	if was, is := m.object(m.from), m.object(m.to); was != is || !strings.Contains(is, "north gate") {
		m.t.Errorf("S3 showed %s, and shows %s", was, is)
	}
}

func (m *move) object(cluster *testcluster.Cluster) string {
	a := &archive{Cluster: cluster, t: m.t}
	head, err := a.s3().HeadObject(m.t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("s3/whole")})
	a.must(err)
	return fmt.Sprint(head.Metadata, aws.ToStringSlice([]*string{head.ETag, head.ContentType, head.ContentEncoding, head.ContentLanguage, head.CacheControl}))
}

func (m *move) wantTheStepsFromANode() {
	for _, name := range []string{"meta-1", "store-1", "gateway-1"} {
		m.from.Node(name).WantRefusedBy(m.t, testcluster.Binary(m.t), "sync --from")
	}
	if up := testcluster.Invoke(m.t, "up", "--dir", m.from.Dir); up.Succeeds() || !strings.Contains(up.Output(), "sync --from") {
		m.t.Errorf("quarry up said: %s", up.Output())
	}
}
