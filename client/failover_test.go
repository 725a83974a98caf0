package client_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

var errCut = errors.New("connection cut")

// faultyNetwork passes each request on, and lets spoil have its answer.
type faultyNetwork struct {
	spoil func(*http.Response) error
}

func (n faultyNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := n.spoil(response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

func cutAfter(limit int64) faultyNetwork {
	return faultyNetwork{func(response *http.Response) error {
		if response.Request.Method == http.MethodGet && response.StatusCode < 300 {
			response.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(response.Body, limit), iotest.ErrReader(errCut)), response.Body}
		}
		return nil
	}}
}

func TestLostAnswersApplyNothingTwice(t *testing.T) {
	var answers atomic.Int64
	cluster := sharedCluster(t)
	bucket := freshBucket(t, connect(t, cluster, client.Options{}))
	c := connect(t, cluster, client.Options{Transport: faultyNetwork{func(*http.Response) error {
		if answers.Add(1)%2 == 1 {
			return errCut
		}
		return nil
	}}})
	file, rotated := c.File(bucket, "log"), c.File(bucket, "log.1")
	for index := range 5 {
		must(fmt.Fprint(file.Appender(t.Context()), index))
	}
	must(file.Rename(t.Context(), rotated))
	wantContent(t, rotated, "01234")
	if err := rotated.Delete(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestReaderResumesOnlyItsOwnVersion(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{Transport: cutAfter(10_000)})
	file, content := c.File(freshBucket(t, c), "a"), testcluster.Content("resume", 55_000)
	must(file.Put(ctx, bytes.NewReader(content)))
	wantContent(t, file, string(content))

	reader := must(file.Open(ctx))
	defer reader.Close()
	must(file.Overwrite(ctx, 20_000, []byte("new")))
	if got, err := io.ReadAll(reader); !errors.Is(err, client.ErrChanged) || !bytes.Equal(got, content[:10_000]) {
		t.Errorf("read %d bytes, then %v", len(got), err)
	}
}

func TestAppendsAndAFollowerOutliveEachGateway(t *testing.T) {
	t.Parallel()
	const writers, linesEach = 8, 20
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 2})
	description := must(client.LoadCluster(filepath.Join(cluster.Dir, "cluster.json")))
	ctx, c := t.Context(), connect(t, description, client.Options{RetryFor: testcluster.Timeout, StallTimeout: time.Minute})
	file := c.File(client.DefaultBucket, "log")
	must(file.Put(ctx, strings.NewReader("")))
	follower := must(file.Follow(ctx, 0))
	defer follower.Close()
	followed, seen := bufio.NewReader(follower), map[string]bool{}

	var whole strings.Builder
	for _, gateway := range cluster.Role("gateway") {
		failures := make(chan error, writers)
		for writer := range writers {
			go func() {
				var err error
				for line := 0; line < linesEach && err == nil; line++ {
					_, err = fmt.Fprintln(file.Appender(ctx), gateway.Name, writer, line)
				}
				failures <- err
			}()
		}
		for count := range writers * linesEach {
			if count == writers {
				gateway.Kill(t)
			}
			line := must(followed.ReadString('\n'))
			if seen[line] {
				t.Fatalf("%q came twice", line)
			}
			seen[line] = true
			whole.WriteString(line)
		}
		for range writers {
			if err := <-failures; err != nil {
				t.Fatal(err)
			}
		}
		gateway.Restart(t)
	}
	wantContent(t, file, whole.String())

	must(file.Truncate(ctx, 0))
	if _, err := followed.ReadByte(); !errors.Is(err, client.ErrChanged) {
		t.Errorf("after a truncation: %v", err)
	}
}

func TestReaderResumesInALogThatGrows(t *testing.T) {
	ctx, c := t.Context(), connect(t, sharedCluster(t), client.Options{Transport: cutAfter(10_000)})
	file, content := c.File(freshBucket(t, c), "a"), testcluster.Content("resume", 55_000)
	must(file.Put(ctx, bytes.NewReader(content)))
	reader := must(file.Open(ctx))
	defer reader.Close()
	must(file.Append(ctx, []byte("more")))
	if got, err := io.ReadAll(reader); err != nil || !bytes.Equal(got, content) {
		t.Errorf("read %d bytes, then %v", len(got), err)
	}
}
