package lifecycle_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/rpc"
	"fernhill.example/quarry/internal/metadata/meta"
	"fernhill.example/quarry/test/knownbug"
	"fernhill.example/quarry/test/testcluster"
)

// encodedRequest is a request that is sent as it is.
type encodedRequest []byte

func (e encodedRequest) SizeVT() int { return len(e) }

func (e encodedRequest) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer, e), nil
}
func (encodedRequest) UnmarshalVTUnsafe([]byte) error { return nil }

// Both halves stop at about 2 GiB, to spare the machine. Neither has a bound.
func TestAPeerCannotExhaustANodesMemory(t *testing.T) {
	knownbug.Open(t, "one-call-exhausts-node")
	const mostMiB = 1024
	cluster := start(t, testcluster.Options{Stores: 4, Gateways: 1})
	peaks := func(role string) (name string, most int) {
		for _, node := range cluster.Role(role) {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID()))
			if found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status); found != nil {
				if kib, _ := strconv.Atoi(string(found[1])); kib>>10 > most {
					name, most = node.Name, kib>>10
				}
			}
		}
		return name, most
	}
	thief := steal(t, cluster, "store-4")
	_, before := peaks("meta")

	// A member: one meta.ask for shard 1, with empty queries. A message may be eight times as long.
	ask := encodedRequest(append([]byte{0x08, 1}, bytes.Repeat([]byte{0x12, 0}, 4<<20)...))
	for _, node := range cluster.Role("meta") {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		response := &meta.Response{}
		err := thief.network.Call(ctx, thief.target(node.Name), rpc.Route{Name: "meta.ask"}, ask, response)
		if cancel(); err == nil && response.Status == meta.Status_STATUS_ANSWERED {
			break
		}
	}
	if name, peak := peaks("meta"); peak > mostMiB {
		t.Errorf("one call of %d MiB from a store took %s from %d to %d MiB", len(ask)>>20, name, before, peak)
	}

	// A removed node: records of 64 MiB that lack their last byte.
	cluster.ChangeNodes(t, "remove", "store-4")
	thief.awaitRefused()
	_, before = peaks("gateway")
	target, _ := rpc.ParseTarget(thief.target("gateway-1"))
	const connections = 32
	body := make([]byte, rpc.MaxMessageBytes-64)
	var open []*tls.Conn
	for range connections {
		conn, err := tls.Dial("tcp", target.Address, thief.identity.PeerTLS())
		if err != nil {
			break
		}
		defer conn.NetConn().Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		hello := append(binary.LittleEndian.AppendUint32(nil, protocol.Version), byte(rpc.Small))
		_, _ = conn.Write(hello)
		_, _ = io.ReadFull(conn, hello)
		_, _ = conn.Write(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{1, 0}, rpc.MaxMessageBytes), 1))
		_, _ = conn.Write(body)
		open = append(open, conn)
		for _, each := range open {
			_, _ = each.Write([]byte{0}) // So that none counts as silent.
		}
	}
	if name, peak := peaks("gateway"); peak > mostMiB {
		t.Errorf("%d connections of a removed store took %s from %d to %d MiB", connections, name, before, peak)
	}
}
