package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/base/tcp"
)

// A connection begins with the handshake of TLS. The caller then sends a hello:
//
//	protocol.Range (packed) u32, TrafficClass u8
//
// The server sends the same bytes back. Only that tells the caller that its certificate was
// accepted. The hello and the records' headers are the same in every version of the
// protocol, so that a node can tell one of another version why it is refused.
const (
	helloBytes       = 5
	handshakeTimeout = 3 * time.Second
)

// dial connects to a target, unless another node answers at its address.
func dial(ctx context.Context, config *tls.Config, target Target, class TrafficClass, buffers *BufferPool) (connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	plain, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", target.Address)
	if err != nil {
		return connection{}, err
	}
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		found, err := identityOf(state)
		if err != nil {
			return err
		}
		return target.Check(found)
	}
	return handshake(ctx, plain, tls.Client, config, buffers, func(secure *tls.Conn) error {
		hello := append(binary.LittleEndian.AppendUint32(nil, protocol.Spoken().Pack()), byte(class))
		if _, err := secure.Write(hello); err != nil {
			return err
		}
		_, err := io.ReadFull(secure, hello)
		return err
	})
}

// accept is the server's side of dial.
func accept(ctx context.Context, plain net.Conn, config *tls.Config, buffers *BufferPool) (c connection, who Caller, class TrafficClass, err error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	c, err = handshake(ctx, plain, tls.Server, config, buffers, func(secure *tls.Conn) (err error) {
		hello := make([]byte, helloBytes)
		if _, err := io.ReadFull(secure, hello); err != nil {
			return err
		}
		if who.Speaks, class = protocol.Unpack(binary.LittleEndian.Uint32(hello)), TrafficClass(hello[4]); class != Small && class != Bulk {
			return errMalformed
		}
		if who.Identity, err = identityOf(secure.ConnectionState()); err == nil {
			_, err = secure.Write(hello)
		}
		return err
	})
	return c, who, class, err
}

// handshake starts one side of TLS and runs greet. It closes the connection if that fails, or ctx ends first.
func handshake(ctx context.Context, plain net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config,
	buffers *BufferPool, greet func(*tls.Conn) error,
) (connection, error) {
	conn, err := tcp.New(plain)
	if err != nil {
		return connection{}, err
	}
	conn.SetUserTimeout(heartbeatInterval)
	config = config.Clone()
	config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = true, true
	c := connection{socket: &socket{Conn: conn, buffers: buffers}}
	c.tls = side(c.socket, config)
	stop := context.AfterFunc(ctx, c.close)
	err = greet(c.tls)
	if !stop() {
		err = fmt.Errorf("the handshake with %s did not end in time", plain.RemoteAddr())
	}
	if c.socket.buffered = true; err != nil {
		c.close()
	}
	return c, err
}

func identityOf(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the peer has shown no certificate of this cluster")
	}
	return IdentityIn(state.VerifiedChains[0][0])
}
