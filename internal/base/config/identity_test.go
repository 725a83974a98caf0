package config_test

import (
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"net"
	"path/filepath"
	"testing"
	"time"

	"fernhill.example/quarry/internal/base/config"
)

func handshake(t *testing.T, client, server *tls.Config) error {
	t.Helper()
	listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	near := must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	far := must(listener.Accept())
	served := make(chan error)
	go func() { served <- errors.Join(tls.Server(far, server).HandshakeContext(t.Context()), far.Close()) }()
	err := tls.Client(near, client).HandshakeContext(t.Context())
	_, _ = io.Copy(io.Discard, near)
	return errors.Join(err, near.Close(), <-served)
}

func TestOnlyMembersShakeHands(t *testing.T) {
	ours, theirs := found(t, threeHosts), found(t, threeHosts)
	server := identity(ours, "meta-1").PeerTLS()
	if err := handshake(t, identity(ours, "store-1").PeerTLS(), server); err != nil {
		t.Error(err)
	}
	for name, certificates := range map[string][]tls.Certificate{
		"no certificate":    nil,
		"another cluster's": identity(theirs, "store-1").PeerTLS().Certificates,
	} {
		intruder := identity(ours, "store-1").PeerTLS()
		intruder.Certificates = certificates
		if handshake(t, intruder, server) == nil {
			t.Errorf("a client with %s was let in", name)
		}
	}
	impostor := identity(theirs, "meta-1").PeerTLS()
	impostor.ClientAuth = tls.NoClientCert
	if handshake(t, identity(ours, "store-1").PeerTLS(), impostor) == nil {
		t.Error("another cluster's server was trusted")
	}
}

func TestAWrongClockCutsNoNodeOff(t *testing.T) {
	peer := identity(found(t, threeHosts), "meta-1").PeerTLS()
	for _, years := range []int{-40, 200} {
		peer.Time = func() time.Time { return time.Now().AddDate(years, 0, 0) }
		if err := handshake(t, peer, peer); err != nil {
			t.Errorf("%d years off: %v", years, err)
		}
	}
}

func TestOnlyAGatewayAnswersForItsHost(t *testing.T) {
	dir := found(t, threeHosts)
	user := &tls.Config{RootCAs: identity(dir, "meta-1").PeerTLS().RootCAs, ServerName: "10.0.0.1"}
	for name, trusted := range map[string]bool{"gateway-1": true, "gateway-3": false, "store-1": false} {
		if err := handshake(t, user, identity(dir, name).PublicTLSConfig()); (err == nil) != trusted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFoundingHappensOnce(t *testing.T) {
	dir := found(t, threeHosts)
	if !identity(dir, "meta-1").Founding() || identity(dir, "store-1").Founding() {
		t.Fatal("meta nodes alone should be founding")
	}
	for range 2 {
		if err := identity(dir, "meta-1").Founded(); err != nil || identity(dir, "meta-1").Founding() {
			t.Errorf("still founding: %v", err)
		}
	}
}

func TestSecretsArePrivate(t *testing.T) {
	dir := found(t, threeHosts)
	err := filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != dir && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s", path, info.Mode())
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachRoleHoldsOnlyItsOwnSecrets(t *testing.T) {
	dir := found(t, "hosts: [{host: 10.0.0.1, roles: [meta, store, store, store, gateway, repacker]}]")
	for _, role := range []config.Role{config.Meta, config.Store, config.Gateway, config.Repacker} {
		own := identity(dir, string(role)+"-1")
		if has := own.Secrets != (config.Secrets{}); has != (role == config.Gateway) {
			t.Errorf("a %s has the tokens or the key seed: %v", role, has)
		}
		if has := len(own.WitnessKey) > 0; has != (role == config.Meta) {
			t.Errorf("a %s has the key that seals what stores are told: %v", role, has)
		}
	}
}
