package api_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

type follower struct {
	t        *testing.T
	response *http.Response
}

func follow(t *testing.T, file testcluster.File, from int) follower {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	t.Cleanup(cancel)
	response, err := file.Gateway.Open(ctx, "GET", fmt.Sprint(file.Path(), "?follow&from=", from), nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = response.Body.Close() })
	if response.StatusCode != http.StatusOK || response.Header.Get("Quarry-File-Id") == "" {
		t.Fatalf("follow: %s with %v", response.Status, response.Header)
	}
	return follower{t, response}
}

func (f follower) want(next []byte) {
	f.t.Helper()
	got := make([]byte, len(next))
	if count, err := io.ReadFull(f.response.Body, got); err != nil || !bytes.Equal(got, next) {
		f.t.Fatalf("followed %.40q (%d bytes, %v, %v), want %.40q", got[:count], count, err, f.response.Trailer, next)
	}
}

func (f follower) wantEnd(reason string) {
	f.t.Helper()
	rest, err := io.ReadAll(f.response.Body)
	if got := f.response.Trailer.Get("Quarry-Follow-End"); err != nil || len(rest) != 0 || got != reason {
		f.t.Fatalf("ended as %q after %.40q (%v), want %q", got, rest, err, reason)
	}
}

func TestFollowStreamsEachAppend(t *testing.T) {
	file, other := begin(t)
	file.Put(tenBytes)
	fromStart, fromMiddle, fromEnd := follow(t, other, 0), follow(t, other, 7), follow(t, file, 10)
	fromStart.want(tenBytes)
	fromMiddle.want(tenBytes[7:])
	for _, size := range []int{1, 100, 2 * mib, 3} {
		record := testcluster.Content(fmt.Sprint(size), size)
		file.Append(record)
		for _, f := range []follower{fromStart, fromMiddle, fromEnd} {
			f.want(record)
		}
	}
}

func TestFollowKeepsUpWithManyWritersAndRepacks(t *testing.T) {
	file, other := begin(t)
	file.Put(nil)
	f := follow(t, other, 0)
	for range 3 {
		gained := file.AppendPieces(200, 300)
		file.Post("?repack")
		f.want(gained)
	}
}

func TestFollowOutlastsChangesThatLeaveTheContent(t *testing.T) {
	file, other := begin(t)
	file.Put(nil)
	f := follow(t, other, 0)
	for _, query := range []string{"?repack", "?tier=cold", "?expiry", "?link=" + file.Beside("-link").Argument()} {
		file.Post(query, anHour)
		file.Append(tenBytes)
		f.want(tenBytes)
	}
}

func TestFollowEndsWithItsReason(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(testcluster.File)
		reason string
	}{
		"put":               {func(f testcluster.File) { f.Put([]byte("0123456789 and more")) }, "changed"},
		"overwrite":         {func(f testcluster.File) { f.Must("PATCH", "?offset=1", []byte("x")) }, "changed"},
		"growing overwrite": {func(f testcluster.File) { f.Must("PATCH", "?offset=9", []byte("xyz")) }, "changed"},
		"truncate":          {func(f testcluster.File) { f.Post("?truncate=3") }, "changed"},
		"growing truncate":  {func(f testcluster.File) { f.Post("?truncate=30") }, "changed"},
		"delete":            {func(f testcluster.File) { f.Delete() }, "deleted"},
		"delete and create": {func(f testcluster.File) { f.Delete(); f.Append(make([]byte, 30)) }, "deleted"},
		"replace": {func(f testcluster.File) {
			f.Beside("-new").Put(make([]byte, 30))
			f.Beside("-new").Post("?rename=" + f.Argument())
		}, "deleted"},
		"expire": {func(f testcluster.File) { f.Post("?expiry", expiresAt(time.Now().Add(5*time.Second))) }, "expired"},
	} {
		t.Run(name, func(t *testing.T) {
			file, other := begin(t)
			file.Put(tenBytes)
			f := follow(t, other, 0)
			f.want(tenBytes)
			c.change(file)
			f.wantEnd(c.reason)
		})
	}
}

// Nothing is appended, so no failed write can tell the gateway. The cluster is this test's own, as it counts all follows.
func TestFollowEndsWhenItsClientHangsUp(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Gateways: 1})
	file := cluster.File(t, "log")
	file.Append([]byte("first"))
	idle := func() bool {
		metrics := cluster.Role("gateway")[0].Endpoint().Do(t, "GET", "/metrics", nil).Want(t, 200).Body
		return bytes.Contains(metrics, []byte(`quarry_gateway_limit_used_ratio{limit="follows"} 0`+"\n"))
	}
	follower := follow(t, file, 0)
	if follower.want([]byte("first")); idle() {
		t.Fatal("the gateway counts no follow")
	}
	_ = follower.response.Body.Close()
	testcluster.Eventually(t, testcluster.Timeout, func() error {
		if !idle() {
			return errors.New("the follow keeps its place")
		}
		return nil
	})
}

func TestFollowFromBeyondTheEndWaitsForThatByte(t *testing.T) {
	file, other := begin(t)
	file.Put(tenBytes)
	f := follow(t, other, 25)
	file.Append(tenBytes)
	file.Append([]byte("abcdefghij"))
	f.want([]byte("fghij"))
}

func TestFollowStaysWithARenamedFile(t *testing.T) {
	file, other := begin(t)
	file.Put(nil)
	f := follow(t, other, 0)
	file.Post("?rename=" + file.Beside(".1").Argument())
	file.Append([]byte("successor"))
	file.Beside(".1").Append(tenBytes)
	f.want(tenBytes)
	file.Beside(".1").Delete()
	f.wantEnd("deleted")
}
