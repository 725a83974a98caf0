package config

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"fernhill.example/quarry/internal/base/input"
)

// clusterProtocol is offered in a handshake by clients that trust only the cluster's CA, as package client does. It is never chosen.
const clusterProtocol = "quarry-cluster-ca"

// rereadPause bounds how often the operator's files are read, and so how long a renewal takes to count.
const rereadPause = time.Second

// operatorCertificate is a certificate in files that something else renews. It compares
// their content, since a renewal may replace a link, or keep a file's size and time.
type operatorCertificate struct {
	chainPath, keyPath string
	logger             *slog.Logger
	current            atomic.Pointer[tls.Certificate]

	reading *semaphore.Weighted
	readAt  time.Time
	// chain and key were last read, and complaint was last logged.
	chain, key []byte
	complaint  string
}

// ServeCertificate has a gateway serve HTTPS, with the certificate in these PEM files for the names that it covers.
func (i *Identity) ServeCertificate(chainPath, keyPath string, logger *slog.Logger) error {
	i.PublicTLS, i.operators = true, &operatorCertificate{chainPath: chainPath, keyPath: keyPath, logger: logger, reading: semaphore.NewWeighted(1)}
	return i.operators.read()
}

// publicCertificate keeps the cluster's own certificate for the cluster's own clients, and for names that only it has.
func (i *Identity) publicCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if slices.Contains(hello.SupportedProtos, clusterProtocol) {
		return &i.https, nil
	}
	name := hello.ServerName
	if name == "" { // A client names no IP address.
		name, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String())
	}
	operators := i.operators.latest()
	if operators.Leaf.VerifyHostname(name) != nil && i.https.Leaf.VerifyHostname(name) == nil {
		return &i.https, nil
	}
	return operators, nil
}

// latest keeps the last sound certificate while the files hold none, as they do halfway through a renewal.
func (o *operatorCertificate) latest() *tls.Certificate {
	patience, cancel := context.WithTimeout(context.Background(), rereadPause)
	defer cancel()
	if o.reading.Acquire(patience, 1) != nil { // Files that hang must not stop all handshakes.
		return o.current.Load()
	}
	defer o.reading.Release(1)
	if time.Since(o.readAt) < rereadPause {
		return o.current.Load()
	}
	err := o.read()
	if expiry := o.current.Load().Leaf.NotAfter; err == nil && time.Now().After(expiry) {
		err = fmt.Errorf("%s expired on %s", o.chainPath, expiry.Format(time.DateOnly))
	}
	if err == nil {
		o.complaint = ""
	} else if err.Error() != o.complaint {
		o.complaint = err.Error()
		o.logger.Warn("the gateway keeps the certificate that it has", "cause", err)
	}
	return o.current.Load()
}

func (o *operatorCertificate) read() error {
	o.readAt = time.Now()
	chain, chainErr := input.ReadText(o.chainPath)
	key, keyErr := input.ReadText(o.keyPath)
	if err := errors.Join(chainErr, keyErr); err != nil || o.chain != nil && bytes.Equal(chain, o.chain) && bytes.Equal(key, o.key) {
		return err
	}
	certificate, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return fmt.Errorf("%s and %s must be a certificate and its unencrypted key, in PEM: %w", o.chainPath, o.keyPath, err)
	}
	o.chain, o.key = chain, key
	o.current.Store(&certificate)
	o.logger.Info("serving a certificate", "file", o.chainPath, "names", certificate.Leaf.DNSNames, "expires", certificate.Leaf.NotAfter)
	return nil
}
