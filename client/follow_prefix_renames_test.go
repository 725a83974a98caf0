package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/test/testcluster"
)

// followBucket returns the next line or error at each call. Each file that is there already gets the line "new" as it is taken up.
func followBucket(t *testing.T, c *client.Client, bucket string) func() (client.Line, error, bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	t.Cleanup(cancel)
	next, stop := iter.Pull2(c.FollowPrefix(ctx, bucket, "", func(file client.File, version client.Info) (int64, error) {
		_, err := file.Append(ctx, []byte("new\n"))
		return version.Size, err
	}))
	t.Cleanup(stop)
	return next
}

func wantLine(t *testing.T, next func() (client.Line, error, bool), want string) {
	t.Helper()
	if line, err, _ := next(); line.Text != want {
		t.Fatalf("followed %q and %v, want %q", line.Text, err, want)
	}
}

func TestAFileThatTheFirstListingMissesIsNotFollowedFromItsStart(t *testing.T) {
	cluster := sharedCluster(t)
	direct := connect(t, cluster, client.Options{})
	var listings atomic.Int64
	bucket := freshBucket(t, direct)
	log := direct.File(bucket, "log")
	must(log.Append(t.Context(), []byte("old\n")))
	c := connect(t, cluster, client.Options{Transport: faultyNetwork{func(response *http.Response) (err error) {
		if response.Request.URL.Query().Has("list") && response.StatusCode == http.StatusOK && listings.Add(1) == 1 {
			must(log.Rename(t.Context(), direct.File(bucket, "log.1")))
			err, response.Body = response.Body.Close(), io.NopCloser(strings.NewReader("{}"))
		}
		return err
	}}})
	wantLine(t, followBucket(t, c, bucket), "new")
}

func TestAFileThatWasLeftOutUnderAnotherNameIsFollowedLikeAnyOther(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	compressed, plain := c.File(bucket, "log.gz"), c.File(bucket, "log")
	must(compressed.Append(t.Context(), nil))
	next := followBucket(t, c, bucket)
	if _, err, _ := next(); err == nil || !strings.Contains(err.Error(), "compressed") {
		t.Fatal("it began with", err)
	}
	must(compressed.Rename(t.Context(), plain))
	must(plain.Append(t.Context(), []byte("one\n")))
	wantLine(t, next, "one")
	must(plain.Put(t.Context(), strings.NewReader("two\n")))
	if line, err, _ := next(); !errors.Is(err, client.ErrChanged) {
		t.Fatalf("after a rewrite it followed %q and %v", line.Text, err)
	}
	wantLine(t, next, "two")
}

func TestAChangeOfNoByteHasNoFileFollowedAgain(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	log := c.File(bucket, "log")
	must(log.Append(t.Context(), []byte("old\n")))
	next := followBucket(t, c, bucket)
	wantLine(t, next, "new")
	must(log.Truncate(t.Context(), int64(len("old\nnew\n"))))
	must(log.Overwrite(t.Context(), 1, nil))
	must(log.Append(t.Context(), []byte("last\n")))
	wantLine(t, next, "last")
}

func TestAFollowerTellsOfAGapInTheFeedAndFindsWhatIsLeft(t *testing.T) {
	var begun, forgotten atomic.Bool
	cluster := sharedCluster(t)
	direct := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, direct)
	must(direct.File(bucket, "first").Append(t.Context(), []byte("old\n")))
	next := followBucket(t, connect(t, cluster, client.Options{Transport: faultyNetwork{func(response *http.Response) error {
		if !response.Request.URL.Query().Has("changes") || !begun.Load() || response.StatusCode != http.StatusOK {
			return nil
		}
		var page struct{ Next string }
		err := errors.Join(json.NewDecoder(response.Body).Decode(&page), response.Body.Close())
		gap := !forgotten.Swap(true)
		if gap {
			must(direct.File(bucket, "second").Append(t.Context(), []byte("listed\n")))
		}
		response.Body = io.NopCloser(strings.NewReader(fmt.Sprintf(`{"next": %q, "list": %v, "gap": %[2]v}`, page.Next, gap)))
		return err
	}}}), bucket)
	wantLine(t, next, "new")
	begun.Store(true)
	if _, err, _ := next(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatal("the gap gives", err)
	}
	wantLine(t, next, "listed")
}

// It cannot know that the file has had no lines in between.
func TestAFollowerTellsOfTheRewritingOfAnEmptyFile(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	bucket := freshBucket(t, c)
	log := c.File(bucket, "log")
	must(log.Append(t.Context(), nil))
	must(c.File(bucket, "other").Append(t.Context(), []byte("old\n")))
	next := followBucket(t, c, bucket)
	wantLine(t, next, "new")
	must(log.Put(t.Context(), strings.NewReader("last\n")))
	if line, err, _ := next(); !errors.Is(err, client.ErrChanged) {
		t.Fatalf("followed %q and %v without a warning", line.Text, err)
	}
	wantLine(t, next, "last")
}

func TestARotatedCopyIsLeftOutInEachUsualCompression(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	for _, key := range []string{"log.1.xz", "log.bz2.1", "log-20300101.lz4"} {
		bucket := freshBucket(t, c)
		must(c.File(bucket, key).Append(t.Context(), []byte("\xfd7zXZ\x00\n")))
		if line, err, _ := followBucket(t, c, bucket)(); err == nil || !strings.Contains(err.Error(), "compressed") {
			t.Errorf("%s began with %q and %v", key, line.Text, err)
		}
	}
}

func TestACompressedFileIsKnownByItsFirstBytes(t *testing.T) {
	c := connect(t, sharedCluster(t), client.Options{})
	for _, start := range []string{"\x1f\x8b\x08\n", "\x28\xb5\x2f\xfd", "\xff\x06\x00\x00sNaPpY", "PAR1\x15", "BZh91AY&SY", "\x50\x2a\x4d\x18\x04\x00\x00\x00\x01\x01"} {
		bucket := freshBucket(t, c)
		must(c.File(bucket, "plain").Append(t.Context(), []byte("old\n")))
		next := followBucket(t, c, bucket)
		wantLine(t, next, "new")
		must(c.File(bucket, ".log.gz.Xq3f9A").Put(t.Context(), strings.NewReader(start+"\nbinary\n")))
		if line, err, _ := next(); err == nil || !strings.Contains(err.Error(), "compressed") || input.Compression([]byte(start)) == "" {
			t.Errorf("%q is followed as %q and %v", start, line.Text, err)
		}
	}
}

func TestAFeedThatAlwaysHasMoreHoldsUpNoFile(t *testing.T) {
	cluster := sharedCluster(t)
	direct := connect(t, cluster, client.Options{})
	bucket := freshBucket(t, direct)
	must(direct.File(bucket, "log").Append(t.Context(), []byte("old\n")))
	next := followBucket(t, connect(t, cluster, client.Options{Transport: faultyNetwork{func(response *http.Response) error {
		if !response.Request.URL.Query().Has("changes") || response.StatusCode != http.StatusOK {
			return nil
		}
		var page map[string]any
		err := errors.Join(json.NewDecoder(response.Body).Decode(&page), response.Body.Close())
		page["more"] = true
		response.Body = io.NopCloser(bytes.NewReader(must(json.Marshal(page))))
		time.Sleep(20 * time.Millisecond)
		return err
	}}}), bucket)
	wantLine(t, next, "new")
	must(direct.File(bucket, "later").Append(t.Context(), []byte("first\n")))
	wantLine(t, next, "first")
}
