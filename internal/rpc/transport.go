package rpc

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"

	"fernhill.example/quarry/internal/flow"
)

const (
	serviceName   = "quarry.rpc.Node"
	expressStream = "Express"
	bulkStream    = "Bulk"

	streamWindowBytes     = 8 << 20
	connectionWindowBytes = 64 << 20
	writeBufferBytes      = 256 << 10
	maxCallsPerConnection = 128
	maxHandshakes         = 1024

	dialTimeout = 3 * time.Second
	// A connection that has been silent for pingInterval, which gRPC lets be no
	// shorter, is pinged. It is broken when a ping, or any bytes, have gone
	// unacknowledged for silenceTimeout.
	pingInterval   = 10 * time.Second
	silenceTimeout = 5 * time.Second
	idleTimeout    = 2 * time.Minute
)

func dialOptions(config *tls.Config, buffers *BufferPool) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithTransportCredentials(corkedTLS{credentials.NewTLS(config), buffers, nil}),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
		grpc.WithDisableServiceConfig(),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 150 * time.Millisecond},
			MinConnectTimeout: dialTimeout,
		}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingInterval, Timeout: silenceTimeout}),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithWriteBufferSize(writeBufferBytes),
		grpc.WithReadBufferSize(0), // TLS has one already.
		experimental.WithBufferPool(buffers),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(packetCodec{buffers}), grpc.MaxCallRecvMsgSize(maxPacketBytes)),
	}
}

func serverOptions(config *tls.Config, buffers *BufferPool) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(corkedTLS{credentials.NewTLS(config), buffers, flow.NewLobby(maxHandshakes)}),
		grpc.ConnectionTimeout(dialTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingInterval, Timeout: silenceTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: pingInterval / 2, PermitWithoutStream: true}),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.ReadBufferSize(0),
		experimental.BufferPool(buffers),
		grpc.ForceServerCodecV2(packetCodec{buffers}),
		grpc.MaxRecvMsgSize(maxPacketBytes),
		grpc.WaitForHandlers(true),
	}
}

// packetCodec passes packets through gRPC as they are, each as a *[]byte. One
// that is sent goes back to the pool; one that is received is new memory, unless
// it is received as a *pooledPacket.
type packetCodec struct{ buffers *BufferPool }

func (packetCodec) Name() string { return "quarry" }

func (c packetCodec) Marshal(value any) (mem.BufferSlice, error) {
	packet, ok := value.(*[]byte)
	if !ok {
		return nil, fmt.Errorf("%T is not a packet", value)
	}
	return mem.BufferSlice{mem.NewBuffer(packet, c.buffers)}, nil
}

// pooledPacket is a received packet in a buffer of the pool.
type pooledPacket struct{ buffer *[]byte }

func (c packetCodec) Unmarshal(data mem.BufferSlice, value any) error {
	if pooled, ok := value.(*pooledPacket); ok {
		pooled.buffer = c.buffers.Get(data.Len())
		data.CopyTo(*pooled.buffer)
		return nil
	}
	packet, ok := value.(*[]byte)
	if !ok {
		return fmt.Errorf("%T is not a packet", value)
	}
	parts := make([][]byte, 0, 8)
	for _, part := range data {
		parts = append(parts, part.ReadOnlyData())
	}
	*packet = bytes.Join(parts, nil) // Unlike make, Join does not clear what it is about to fill.
	return nil
}

// packetStream is either end of a gRPC stream.
type packetStream interface {
	SendMsg(packet any) error
	RecvMsg(packet any) error
}

// receiveRecords hands each record to take, until either fails.
func receiveRecords(stream packetStream, take func(incoming) error) error {
	var packet []byte
	for {
		err := stream.RecvMsg(&packet)
		for err == nil && len(packet) > 0 {
			var record incoming
			if record, packet, err = cutRecord(packet); err == nil {
				err = take(record)
			}
		}
		if err != nil {
			return err
		}
	}
}
