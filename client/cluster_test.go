package client_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"testing/iotest"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{Options: testcluster.Options{Gateways: 2}}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

func sharedCluster(t *testing.T) client.Cluster {
	t.Helper()
	t.Parallel()
	return must(client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json")))
}

// freshBucket gives a test names of its own, however often it is run.
func freshBucket(t *testing.T, c *client.Client) string {
	t.Helper()
	bucket := "test-" + strings.ToLower(rand.Text())
	if err := c.CreateBucket(t.Context(), bucket); err != nil {
		t.Fatal(err)
	}
	return bucket
}

func wantContent(t *testing.T, file client.File, want string) {
	t.Helper()
	reader := must(file.Open(t.Context()))
	defer reader.Close()
	if got := must(io.ReadAll(reader)); string(got) != want {
		t.Errorf("%s holds %.80q, want %.80q", file, got, want)
	}
}

func TestEachChangeReachesTheFile(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	file, link, moved := c.File(bucket, "a b/%2F?#+&é"), c.File(bucket, "link &+%"), c.File(bucket, "up/../down//")

	first := must(file.Put(ctx, strings.NewReader("hello"), client.IfAbsent(), client.WithExpiry(client.AfterCreation(time.Hour))))
	if first.Size != 5 || first.Expires.IsZero() {
		t.Errorf("put made %+v", first)
	}
	if appended := must(file.Append(ctx, []byte(" world"), client.IfSize(5), client.IfFileID(first.FileID))); appended.Offset != 5 {
		t.Errorf("appended at %d", appended.Offset)
	}
	must(file.Overwrite(ctx, 0, []byte("J"), client.IfExists()))
	must(file.Truncate(ctx, 9))
	must(file.Link(ctx, link))
	must(file.Rename(ctx, moved))
	must(link.SetTier(ctx, client.Cold))
	deadline := time.Now().Add(24 * time.Hour).Truncate(time.Second)
	if info := must(link.SetExpiry(ctx, client.At(deadline))); !info.Expires.Equal(deadline) {
		t.Errorf("expires %s, want %s", info.Expires, deadline)
	}
	must(link.SetExpiry(ctx, client.Never()))
	must(link.Repack(ctx))

	wantContent(t, moved, "Jello wor")
	if info := must(moved.Stat(ctx)); info.FileID != first.FileID || info.Extents != 1 || !info.Expires.IsZero() {
		t.Errorf("ended as %+v", info)
	}
	if layout := must(moved.Layout(ctx)); layout.Links != 2 || layout.Tier != client.Cold || len(layout.Extents[0].Stores) != 3 {
		t.Errorf("layout %+v", layout)
	}
	failure := func(_ client.Info, err error) error { return err }
	for want, err := range map[client.Code]error{
		client.ErrNotFound:           failure(file.Stat(ctx)),
		client.ErrExists:             failure(moved.Link(ctx, link)),
		client.ErrPreconditionFailed: link.Delete(ctx, client.IfMatch(first.ETag)),
		client.ErrExpiryInPast:       failure(link.SetExpiry(ctx, client.At(time.Unix(1, 0)))),
		client.ErrNoSuchBucket:       failure(c.File("nowhere", "a").Truncate(ctx, 0)),
	} {
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := c.File("nowhere", "a").Stat(ctx); !errors.Is(err, client.ErrNoSuchBucket) {
		t.Errorf("stat in a missing bucket: %v", err)
	}
}

func TestAKeyLetsAnotherClientRepeatAWrite(t *testing.T) {
	ctx, cluster := t.Context(), sharedCluster(t)
	first, second := connect(t, cluster, client.Options{}), connect(t, cluster, client.Options{})
	bucket, key := freshBucket(t, first), client.WithIdempotencyKey("line 1")
	file := second.File(bucket, "a")
	made := must(first.File(bucket, "a").Append(ctx, []byte("one"), key))
	must(file.Append(ctx, []byte("two")))
	if again := must(file.Append(ctx, []byte("one"), key)); again != made {
		t.Errorf("the repeat got %+v, and the first %+v", again, made)
	}
	if again := must(second.Batcher().Append(ctx, file, []byte("one"), key)); again.Version != made.Version {
		t.Errorf("in a batch, the repeat got %+v", again)
	}
	if _, err := file.Append(ctx, []byte("other"), key); !errors.Is(err, client.ErrIdempotencyConflict) {
		t.Errorf("with another body: %v", err)
	}
	wantContent(t, file, "onetwo")
}

func TestReaderKeepsToOneVersion(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	file, content := c.File(freshBucket(t, c), "a"), testcluster.Content("reader", 200)
	must(file.Put(ctx, bytes.NewReader(content)))
	reader := must(file.Open(ctx))
	defer reader.Close()
	if err := iotest.TestReader(reader, content); err != nil {
		t.Fatal(err)
	}

	old := must(file.OpenAt(ctx, 50))
	defer old.Close()
	must(file.Overwrite(ctx, 100, []byte("new")))
	if got, err := io.ReadAll(old); err != nil || !bytes.Equal(got, content[50:]) {
		t.Errorf("the open stream lost its version: %v", err)
	}
	if _, err := old.ReadAt(make([]byte, 3), 100); !errors.Is(err, client.ErrChanged) {
		t.Errorf("ReadAt of a replaced version: %v", err)
	}
}

func TestBucketIsAFileSystem(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	names := []string{"a", "a.txt", "d-x", "d/one", "d/e/two", "d0"}
	for index, key := range append([]string{"a/hidden", "d//odd", "d/../odd"}, names...) {
		must(c.File(bucket, key).Put(ctx, strings.NewReader(strings.Repeat("x", 8-index))))
	}
	if err := fstest.TestFS(c.FS(ctx, bucket), names...); err != nil {
		t.Error(err)
	}
	if _, err := fs.ReadFile(c.FS(ctx, bucket), "d/on"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file: %v", err)
	}
}

func TestListingsSpanPages(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket, keys := freshBucket(t, c), []string{"a"}
	for index := range 1100 {
		keys = append(keys, fmt.Sprintf("many/%04d", index))
	}
	keys = append(keys, "many0")
	testcluster.Concurrently(t, 32, len(keys), func(index int) error {
		_, err := c.File(bucket, keys[index]).Put(ctx, strings.NewReader(""))
		return err
	})
	collect := func(listing iter.Seq2[client.Entry, error]) (keys []string) {
		for entry, err := range listing {
			keys = append(keys, must(entry, err).Key)
		}
		return keys
	}
	if got := collect(c.List(ctx, bucket, "")); !slices.Equal(got, keys) {
		t.Errorf("listed %d keys of %d", len(got), len(keys))
	}
	if got := collect(c.ListFolder(ctx, bucket, "")); !slices.Equal(got, []string{"a", "many/", "many0"}) {
		t.Errorf("folders: %q", got)
	}
}

func TestAPageMayEndInAFolderWithALongName(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{})
	bucket, folder := freshBucket(t, c), "b"+strings.Repeat("x", 1019)+"/"
	keys := []string{folder + "1", folder + "\uffff", "c"}
	for index := range 999 {
		keys = append(keys, fmt.Sprint("a", index))
	}
	testcluster.Concurrently(t, 32, len(keys), func(index int) error {
		_, err := c.File(bucket, keys[index]).Put(ctx, strings.NewReader(""))
		return err
	})
	var got []string
	for entry, err := range c.ListFolder(ctx, bucket, "") {
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, entry.Key)
	}
	if len(got) != 1001 || !slices.Equal(got[999:], []string{folder, "c"}) {
		t.Errorf("listed %d entries, want 999 files, the folder and one more", len(got))
	}
}
