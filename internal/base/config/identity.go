package config

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"fernhill.example/quarry/internal/base/input"
	"fernhill.example/quarry/internal/base/rpc"
)

// The files of an identity directory.
const (
	nodeFile        = "node.json"
	caFile          = "ca.crt"
	certificateFile = "node.crt"
	keyFile         = "node.key"
	foundingFile    = "founding"
	// Only a gateway has these two, and none whose identity is from a release before version 10.
	httpsCertificateFile = "https.crt"
	httpsKeyFile         = "https.key"
)

// Identity is who a node is, and its proof. It outlives the node's data, which
// may be lost or replaced by an old copy.
type Identity struct {
	Node

	dir         string
	certificate tls.Certificate
	ca          *x509.CertPool
	founding    bool
	// https is what clients are shown under the cluster's CA.
	https tls.Certificate
	// operators is set by ServeCertificate.
	operators *operatorCertificate
}

// Load reads an identity directory.
func Load(dir string) (*Identity, error) {
	identity := &Identity{dir: dir, ca: x509.NewCertPool()}
	if err := identity.read(); err != nil {
		return nil, fmt.Errorf("load identity %s: %w", dir, err)
	}
	return identity, nil
}

// IsIdentity reports whether Load may find an identity in dir.
func IsIdentity(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, nodeFile))
	return !errors.Is(err, fs.ErrNotExist)
}

func (i *Identity) read() error {
	if err := readJSON(i.path(nodeFile), nodeKind, &nodeSettings{Node: &i.Node}); err != nil {
		return err
	}
	ca, err := input.ReadText(i.path(caFile))
	if err != nil {
		return err
	}
	if !i.ca.AppendCertsFromPEM(ca) {
		return fmt.Errorf("%s holds no certificate", caFile)
	}
	if i.certificate, err = i.readPair(certificateFile, keyFile); err != nil {
		return err
	}
	if _, err := os.Stat(i.path(httpsCertificateFile)); errors.Is(err, fs.ErrNotExist) {
		i.https = i.certificate
	} else if i.https, err = i.readPair(httpsCertificateFile, httpsKeyFile); err != nil {
		return err
	}
	if certified, err := rpc.IdentityIn(i.certificate.Leaf); err != nil {
		return err
	} else if certified != i.Certified() {
		return fmt.Errorf("%s describes %s, but %s is the certificate of %s", nodeFile, i.Certified().URI(), certificateFile, certified.URI())
	}
	for _, founded := range i.certificate.Leaf.Subject.OrganizationalUnit {
		if edited := i.Cluster.fixedSettings(); edited != founded {
			return fmt.Errorf("%s says %s, but the cluster was founded with %s, which cannot change here: put those back", nodeFile, edited, founded)
		}
	}
	_, err = os.Stat(i.path(foundingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	i.founding = err == nil
	return err
}

func (i *Identity) readPair(certificateName, keyName string) (tls.Certificate, error) {
	certificate, certificateErr := input.ReadText(i.path(certificateName))
	key, keyErr := input.ReadText(i.path(keyName))
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// Dir is the directory that the identity was loaded from.
func (i *Identity) Dir() string { return i.dir }

func (i *Identity) path(name string) string { return filepath.Join(i.dir, name) }

// PeerTLS is mutual TLS between the cluster's nodes, for either end of a connection.
func (i *Identity) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{i.certificate},
		ServerName:   peerName,
		RootCAs:      i.ca,
		ClientCAs:    i.ca,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// PublicTLSConfig is for a gateway's public port, where users show tokens
// instead of certificates. It sends no session ticket: that would lie unread in the socket of a client
// that only writes, whose kernel would then reset the connection at its close and drop the unsent bytes.
func (i *Identity) PublicTLSConfig() *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{i.https}, SessionTicketsDisabled: true}
	if i.operators != nil {
		config.Certificates, config.GetCertificate = nil, i.publicCertificate
	}
	return config
}

// Founding reports whether, when it was loaded, this was a founding meta node
// that had never run. Only then does an empty data directory mean a new
// cluster, and not a lost disk.
func (i *Identity) Founding() bool { return i.founding }

// Founded durably ends Founding for every later Load. A node calls it before
// it first votes.
func (i *Identity) Founded() error {
	if err := os.Remove(i.path(foundingFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syncDir(i.dir)
}

// writeIdentity makes an identity directory, which must not exist.
func writeIdentity(dir string, node Node, files map[string][]byte) error {
	if err := os.Mkdir(dir, privateDir); err != nil {
		return err
	}
	if node.Role == Meta && node.IsFounder() && node.RevivedAt == 0 {
		files[foundingFile] = nil
	}
	for name, content := range files {
		if err := writeFile(filepath.Join(dir, name), content); err != nil {
			return err
		}
	}
	if err := WriteJSON(filepath.Join(dir, nodeFile), nodeSettings{format{nodeKind, formatVersion}, &node}); err != nil {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

// IsFounder reports whether the node was in the cluster from its start.
func (n Node) IsFounder() bool {
	return slices.ContainsFunc(n.Cluster.Founders, func(f Founder) bool { return f.ID == n.ID })
}
