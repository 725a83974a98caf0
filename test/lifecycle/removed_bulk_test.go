package lifecycle_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// docs/security.md: "A node may do what its role needs, and nothing once it is removed."
// The removed node makes bulk calls, all of which are refused, and is slow to read the refusals.
func TestARemovedNodeCannotHoldUpBulkCalls(t *testing.T) {
	knownbug.Open(t, "removed-node-stops-large-io")
	cluster := start(t, testcluster.Options{Stores: 4, Gateways: 1})
	thief := steal(t, cluster, "store-4")
	cluster.ChangeNodes(t, "remove", "store-4")
	thief.awaitRefused()
	content := testcluster.Content("large", 4*mib)
	large := cluster.File(t, "large")
	large.Put(content)
	try := func(method string, body []byte) (time.Duration, testcluster.Answer, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		began := time.Now()
		answer, err := cluster.Gateway(0).Try(ctx, method, large.Path(), bytes.NewReader(body))
		return time.Since(began).Round(time.Millisecond), answer, err
	}
	check := func(when string) {
		for _, method := range []string{"GET", "PUT"} {
			took, answer, err := try(method, map[string][]byte{"PUT": content}[method])
			if err != nil || answer.Status != 200 {
				t.Errorf("%s, a %s of 4 MiB failed after %v: status %d %.200s, error %v", when, method, took, answer.Status, answer.Body, err)
			} else {
				t.Logf("%s, a %s of 4 MiB took %v", when, method, took)
			}
		}
	}
	if check("before"); t.Failed() {
		t.Skip("the control failed")
	}

	for _, node := range cluster.Role("store") {
		target, _ := rpc.ParseTarget(thief.target(node.Name))
		go callAndReadSlowly(t.Context(), thief.identity.PeerTLS(), target.Address)
	}
	time.Sleep(10 * time.Second)
	check("while a removed node has one connection to each store")
}

// callAndReadSlowly keeps one bulk connection full of calls, and reads 100 KB of answers a second.
func callAndReadSlowly(ctx context.Context, config *tls.Config, address string) {
	conn, err := tls.Dial("tcp", address, config)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	hello := append(binary.LittleEndian.AppendUint32(nil, protocol.Version), byte(rpc.Bulk))
	_, _ = conn.Write(hello)
	if _, err := io.ReadFull(conn, hello); err != nil {
		return
	}
	go func() {
		for ; err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.CopyN(io.Discard, conn, 10_000)
		}
	}()
	const call, route = 1, "store.Read"
	for id := uint64(1); id < 2_000_000; {
		var calls []byte
		for range 500 {
			calls = append(binary.LittleEndian.AppendUint64(append(calls, call, byte(len(route)), 0, 0, 0, 0), id), route...)
			id++
		}
		if _, err := conn.Write(calls); err != nil {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}
