package api_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

func TestFollowEndsWhenItsClientHangsUpWhateverElseItSent(t *testing.T) {
	knownbug.Open(t, "follow-outlives-its-client")
	cluster := testcluster.Start(t, testcluster.Options{Stores: 3, Shards: 2})
	noFollows := func() bool {
		metrics := cluster.Role("gateway")[0].Endpoint().Do(t, "GET", "/metrics", nil).Want(t, 200).Body
		return bytes.Contains(metrics, []byte(`quarry_gateway_limit_used_ratio{limit="follows"} 0`+"\n"))
	}
	for _, c := range []struct{ name, headers, body, later string }{
		{name: "control"},
		{name: "a body of two bytes", headers: "Content-Length: 2\r\n", body: "{}"},
		{name: "an empty body in chunks", headers: "Transfer-Encoding: chunked\r\n", body: "0\r\n\r\n"},
		{name: "an empty line later", later: "\r\n"},
	} {
		t.Run(c.name, func(t *testing.T) {
			file := cluster.File(t, "quiet")
			file.Put(tenBytes)
			client := beginSlowly(t, file.Via(file.Gateway), "GET", "")
			client.want(t, 200)
			_, _ = io.ReadFull(client.answers, make([]byte, len(tenBytes)))
			_, _ = io.WriteString(client, "GET "+file.Path()+"?follow HTTP/1.1\r\nHost: quarry\r\nAuthorization: Bearer "+cluster.Token+"\r\n"+c.headers+"\r\n"+c.body)
			time.Sleep(time.Second)
			_, _ = client.answers.Read(make([]byte, 4096))
			_, _ = io.WriteString(client, c.later)
			time.Sleep(200 * time.Millisecond)
			_ = client.Close()
			for deadline := time.Now().Add(20 * time.Second); !noFollows(); time.Sleep(200 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Error("20 s after its client has closed the connection, the follow still has its place")
					break
				}
			}
			file.Delete() // This ends it, so that the next case begins with none.
			for tries := 0; tries < 100 && !noFollows(); tries++ {
				time.Sleep(200 * time.Millisecond)
			}
		})
	}
}
