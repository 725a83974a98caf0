package backup_test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/tags"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/test/testcluster"
)

// wantExit runs the program, and returns all that it printed.
func wantExit(t testing.TB, cluster *testcluster.Cluster, want int, arguments ...string) string {
	t.Helper()
	stdout, stderr, code := cluster.Run(t, arguments...)
	if code != want {
		t.Fatalf("quarry %s: exit code %d, not %d\n%s%s", strings.Join(arguments, " "), code, want, stdout, stderr)
	}
	return string(stdout) + string(stderr)
}

func backUp(t testing.TB, cluster *testcluster.Cluster, arguments ...string) (summary backup.Summary) {
	t.Helper()
	must(t, json.Unmarshal([]byte(wantExit(t, cluster, 0, append([]string{"backup", "--json"}, arguments...)...)), &summary))
	return summary
}

func newKeyFile(t testing.TB) string {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	path := filepath.Join(t.TempDir(), "key.txt")
	must(t, os.WriteFile(path, []byte("\ufeff# as an editor on Windows saves it\r\n"+identity.String()+"\r\n"), 0o600))
	return path
}

// wrote ends the test if a write has failed: wrote(t)(file.Put(…)).
func wrote(t testing.TB) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		must(t, err)
	}
}

type snapshot struct {
	Buckets map[string]string
	Files   map[string]snapshotFile
}

type snapshotFile struct {
	client.Description
	Content string
	Expires time.Time
	Times   []byte
}

// snapshotOf returns all that a restore is to bring back.
func snapshotOf(t testing.TB, c *client.Client) snapshot {
	s := snapshot{map[string]string{}, map[string]snapshotFile{}}
	buckets, err := c.Buckets(t.Context())
	must(t, err)
	for _, bucket := range buckets {
		document, err := c.BucketDocument(t.Context(), bucket)
		must(t, err)
		s.Buckets[bucket] = string(document)
		for listed, err := range c.List(t.Context(), bucket, "") {
			must(t, err)
			reader, err := c.File(bucket, listed.Key).Open(t.Context())
			must(t, err)
			content, err := io.ReadAll(reader)
			must(t, errors.Join(err, reader.Close()))
			file, _ := export(t, c, bucket+"/"+listed.Key)
			s.Files[bucket+"/"+listed.Key] = snapshotFile{file.Description, string(content), reader.Info().Expires, file.Times}
		}
	}
	return s
}

func (s snapshot) wantSame(t testing.TB, want snapshot) {
	t.Helper()
	if !reflect.DeepEqual(s.Buckets, want.Buckets) || len(s.Files) != len(want.Files) {
		t.Errorf("%d files in %v, not %d in %v", len(s.Files), s.Buckets, len(want.Files), want.Buckets)
	}
	for name, file := range want.Files {
		if found := s.Files[name]; !reflect.DeepEqual(found, file) {
			t.Errorf("%s has %d bytes, expires at %v and is\n%+v, not %d, %v and\n%+v", name, len(found.Content), found.Expires, found.Description, len(file.Content), file.Expires, file.Description)
		}
	}
}

// readFolder returns the content of each file by its path.
func readFolder(t testing.TB, folder string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var content []byte
			content, err = os.ReadFile(filepath.Join(folder, path))
			files[path] = string(content)
		}
		if errors.Is(err, fs.ErrNotExist) { // A node deletes files as it runs.
			return nil
		}
		return err
	}))
	return files
}

// fillWithEveryKind stores one of each kind of file.
func fillWithEveryKind(t *testing.T, cluster *testcluster.Cluster) {
	c, ctx, done := connect(t, cluster), t.Context(), wrote(t)
	must(t, c.CreateBucket(ctx, "empty"))
	must(t, c.PutBucketDocument(ctx, "logs", []byte(`{"ingest_key": "{service}.log", "cors_origins": ["https://a.example"], "trash_seconds": 3600, "quota_bytes": 1000000000,
		"rules": [{"prefix": "", "ttl_seconds": 7200, "ttl_anchor": "created"}, {"prefix": "kept/", "never_expires": true, "cold_after_seconds": 86400}]}`)))
	must(t, c.SetBucketRules(ctx, "default", []client.Rule{{Prefix: "tmp/", TTLSeconds: 3600, TTLAnchor: "modified"}}))
	for name, content := range map[string][]byte{
		"ruled": []byte("a line\n"), "kept/empty": nil, "kept/ünï cödé?#%+\n": []byte("odd"), "kept/../../../escape": []byte("out"), "kept/folder/": nil,
		"kept/noise": testcluster.Content("noise", 9*mib+1), "kept/text": testcluster.Text("text", 2*mib), "linked": []byte("linked"), "moved": []byte("moved"),
	} {
		done(c.File("logs", name).Put(ctx, bytes.NewReader(content)))
	}
	dated := client.Import{Name: "default/dated", Size: 3, Times: timeindex.Of(timeindex.Between(1, 1e18, 1e18), timeindex.Between(2, 1.1e18, 1.1e18))}
	dated.Created, dated.Modified = time.Unix(0, 1e18), time.Unix(0, 1.2e18)
	done(c.Import(ctx, dated, func() io.Reader { return strings.NewReader("old") }))
	cluster.File(t, "dated").Append([]byte("new"))
	cluster.File(t, "dated").Post("?repack")
	done(c.File("logs", "linked").Link(ctx, c.File("logs", "linked-too")))
	cluster.Admin(0).Do(t, "POST", "/v1/files/logs/linked?link=default/guest", nil).Want(t, 200)
	cluster.Admin(0).Do(t, "POST", "/v1/files/logs/moved?rename=default/moved", nil).Want(t, 200)
	done(c.File("logs", "kept/text").SetTier(ctx, client.Cold))
	done(c.File("default", "sparse").Put(ctx, strings.NewReader("start")))
	done(c.File("default", "sparse").Overwrite(ctx, 20*mib, []byte("end")))
	cluster.File(t, "tmp/sliding").Append([]byte("one\n"))
	cluster.File(t, "own").Put([]byte("zip"), "Quarry-TTL: 5000", "Content-Type: text/plain", "Content-Encoding: gzip")
	cluster.File(t, "tmp/dated").Put([]byte("dated"), "Quarry-Expires-At: 2150-01-01T00:00:00.5Z")
	cluster.Gateway(0).Do(t, "POST", "/v1/ingest/logs", []byte(`{"service": "web"}`)).Want(t, 200)

	tag(t, cluster, "sparse", "first")
	tag(t, cluster, "own", "first")
	s3 := connectToS3(t, cluster)
	options := minio.PutObjectOptions{UserMetadata: map[string]string{"owner": "me"}, PartSize: 5 * mib}
	done(s3.Client.PutObject(ctx, "default", "in-parts", io.NewSectionReader(bytes.NewReader(make([]byte, 6*mib)), 0, 6*mib), 6*mib, options))
	done(s3.NewMultipartUpload(ctx, "default", "unfinished", options))
}

func connectToS3(t *testing.T, cluster *testcluster.Cluster) *minio.Core {
	endpoint, err := url.Parse(cluster.S3.Endpoint)
	must(t, err)
	s3, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(cluster.S3.AccessKey, cluster.S3.SecretKey, ""), Region: "us-east-1"})
	must(t, err)
	return s3
}

func tag(t *testing.T, cluster *testcluster.Cluster, key, value string) {
	set, err := tags.MapToObjectTags(map[string]string{"state": value})
	must(t, err)
	must(t, connectToS3(t, cluster).PutObjectTagging(t.Context(), "default", key, set, minio.PutObjectTaggingOptions{}))
}

func TestABackupInAnotherClusterBringsEverythingBack(t *testing.T) {
	other := shared.Get(t)
	must(t, connect(t, other).CreateBucket(t.Context(), "backups"))
	t.Setenv("AWS_ACCESS_KEY_ID", other.S3.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", other.S3.SecretKey)
	place := []string{"s3://backups/" + rand.Text(), "--s3-endpoint", other.S3.Endpoint, "--key-file", newKeyFile(t)}
	run := func(t *testing.T, cluster *testcluster.Cluster, code int, command string, more ...string) string {
		t.Helper()
		return wantExit(t, cluster, code, append(append(strings.Fields(command), place...), more...)...)
	}
	var first, last snapshot
	var firstPoint string
	if !t.Run("backing up", func(t *testing.T) {
		cluster := testcluster.Start(t, small)
		c, ctx, done := connect(t, cluster), t.Context(), wrote(t)
		fillWithEveryKind(t, cluster)
		firstPoint, first = backUp(t, cluster, place...).Point.Format(time.RFC3339Nano), snapshotOf(t, c)

		cluster.File(t, "sparse").Post("?repack")
		done(c.File("logs", "kept/noise").Rename(ctx, c.File("logs", "kept/renamed")))
		if summary := backUp(t, cluster, place...); summary.ReadBytes != 0 || summary.ChangedFiles != 1 {
			t.Errorf("after a repack and a rename: %+v", summary)
		}
		done(c.File("logs", "kept/renamed").Append(ctx, testcluster.Content("more", 100_000)))
		if summary := backUp(t, cluster, place...); summary.ReadBytes != 100_000 || summary.SentBytes > 120_000 {
			t.Errorf("after an append: %+v", summary)
		}
		cluster.File(t, "dated").Append([]byte("newer"))
		tag(t, cluster, "own", "second")
		done(c.File("logs", "ruled").Overwrite(ctx, 0, []byte("A")))
		done(c.File("default", "tmp/sliding").Append(ctx, nil))
		must(t, c.File("logs", "linked-too").Delete(ctx))
		must(t, c.File("default", "tmp/dated").Delete(ctx))
		must(t, c.SetBucketRules(ctx, "logs", []client.Rule{{Prefix: "", TTLSeconds: 9000}}))
		backUp(t, cluster, append(place, "--overdue-after", "1ms")...)
		last = snapshotOf(t, c)

		status, err := c.Status(ctx)
		if must(t, err); len(status.Backups) != 1 || !status.Backups[0].Overdue || !strings.Contains(wantExit(t, cluster, 0, "status"), "OVERDUE") {
			t.Fatalf("the status has %+v", status.Backups)
		}
		wantExit(t, cluster, 0, "backup", "forget", status.Backups[0].ID)
		wantExit(t, cluster, 3, "backup", "forget", status.Backups[0].ID)
	}) {
		return
	}

	cluster := testcluster.Start(t, testcluster.Options{Shards: 3, Stores: 3})
	if said := run(t, cluster, 1, "backup") + run(t, other, 1, "backup"); !strings.Contains(said, "another cluster") || !strings.Contains(said, "very cluster") {
		t.Errorf("backups of the wrong clusters: %s", said)
	}
	wantExit(t, cluster, 1, "restore", place[0], place[1], place[2])
	wantExit(t, cluster, 1, "restore", place[0], place[1], place[2], "--key-file", newKeyFile(t))
	run(t, cluster, 3, "restore", "--at", "1d")
	run(t, cluster, 3, "restore", "--prefix", "logs/none")

	folder := filepath.Join(t.TempDir(), "a", "b")
	if said := run(t, cluster, 1, "restore", "--at", firstPoint, "--prefix", "logs", "--to", folder); !strings.Contains(said, `failed "logs/kept/../../../escape"`) {
		t.Errorf("a key that is no path: %s", said)
	}
	want := map[string]string{}
	for name, file := range first.Files {
		if strings.HasPrefix(name, "logs/") && fs.ValidPath(name) {
			want["a/b/"+name] = file.Content
		}
	}
	linked, _ := os.Stat(folder + "/logs/linked")
	linkedToo, _ := os.Stat(folder + "/logs/linked-too")
	if found := readFolder(t, filepath.Join(folder, "..", "..")); !reflect.DeepEqual(found, want) || !os.SameFile(linked, linkedToo) || !linked.ModTime().Equal(first.Files["logs/linked"].Modified) {
		t.Errorf("the folder has %d files, not %d, or lacks a link or its time", len(found), len(want))
	}

	run(t, cluster, 0, "backup prune", "--keep-last", "1")
	run(t, cluster, 3, "restore", "--at", firstPoint)
	run(t, cluster, 0, "backup verify")
	run(t, cluster, 0, "restore")
	c := connect(t, cluster)
	snapshotOf(t, c).wantSame(t, last)

	cluster.File(t, "own").Put([]byte("newer"))
	cluster.File(t, "sparse").Post("?expiry", "Quarry-TTL: 1000")
	if said := run(t, cluster, 4, "restore"); !strings.Contains(said, `taken "default/own"`) || !strings.Contains(said, fmt.Sprintf("0 restored, %d present, 1 taken", len(last.Files)-1)) {
		t.Errorf("a second restore: %s", said)
	}
	cluster.File(t, "own").WantContent([]byte("newer"))
	run(t, cluster, 0, "restore", "--overwrite")
	snapshotOf(t, c).wantSame(t, last)
}
