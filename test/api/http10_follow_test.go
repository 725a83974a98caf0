package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"fernhill.example/quarry/test/testcluster"
)

// All stores die while a follower is far from the end of its file.
func TestABrokenFollowDoesNotLookWholeInHTTP10(t *testing.T) {
	const size = 48 * mib
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 2})
	file := cluster.File(t, "log")
	file.Put(testcluster.Content("log", size))
	answers := map[string]*http.Response{}
	for _, version := range []string{"1.1", "1.0"} { // The first is the control.
		conn, err := net.Dial("tcp", addressOf(file))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
		fmt.Fprintf(conn, "GET %s?follow&from=0 HTTP/%s\r\nHost: quarry\r\nAuthorization: Bearer %s\r\n\r\n", file.Path(), version, cluster.Token)
		if answers[version], err = http.ReadResponse(bufio.NewReader(conn), nil); err != nil {
			t.Fatal(err)
		}
	}
	for _, store := range cluster.Role("store") {
		store.Kill(t)
	}
	for version, answer := range answers {
		count, err := io.Copy(io.Discard, answer.Body)
		t.Logf("HTTP/%s: status %d, %d of %d bytes, then the error %v", version, answer.StatusCode, count, size, err)
		if answer.StatusCode == http.StatusOK && count < size && err == nil {
			t.Errorf("in HTTP/%s the short answer ends as a whole one does", version)
		}
	}
}
