package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"strconv"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	grpcpeer "google.golang.org/grpc/peer"

	"fernhill.example/quarry/internal/protocol"
)

// protocolHeader carries the caller's protocol.Version on each stream.
const protocolHeader = "quarry-protocol"

// expecting returns a configuration whose handshake fails unless it has reached the target.
func expecting(config *tls.Config, target Target) *tls.Config {
	config = config.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		found, err := identityOf(state)
		if err != nil {
			return err
		}
		return target.Check(found)
	}
	return config
}

func identityOf(state tls.ConnectionState) (Identity, error) {
	if len(state.VerifiedChains) == 0 {
		return Identity{}, errors.New("the peer has shown no certificate of this cluster")
	}
	return IdentityIn(state.VerifiedChains[0][0])
}

// announcing returns the context of a stream that is to be opened.
func announcing(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, protocolHeader, strconv.Itoa(protocol.Version))
}

// authenticated adds the caller to the context of a stream that has been accepted.
func authenticated(ctx context.Context) (context.Context, error) {
	var secured credentials.TLSInfo
	if remote, ok := grpcpeer.FromContext(ctx); ok {
		secured, _ = remote.AuthInfo.(credentials.TLSInfo)
	}
	identity, err := identityOf(secured.State)
	caller := Caller{Identity: identity}
	for _, announced := range metadata.ValueFromIncomingContext(ctx, protocolHeader) {
		version, _ := strconv.ParseUint(announced, 10, 32) // Nonsense is version zero, which nobody speaks.
		caller.Protocol = uint32(version)
	}
	return WithCaller(ctx, caller), err
}
