package config

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"
)

// peerName is in every node's certificate, for TLS to check. Which node it is stands
// there as an rpc.Identity, and not as a host's name, so a node may move to another address.
const peerName = "node.quarry.internal"

// Certificates are valid at any time that a clock could show: a node whose
// clock has jumped must not be cut off from its peers as well.
func validity() (notBefore, notAfter time.Time) {
	return time.Unix(0, 0), time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
}

// credentials are a certificate and its private key, in PEM.
type credentials struct {
	certificate, key []byte
}

// newCA makes the self-signed certificate that defines a cluster.
func newCA(clusterID string) (credentials, error) {
	return certify(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Quarry cluster " + clusterID},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
}

func (ca credentials) issuer() (*tls.Certificate, error) {
	issuer, err := tls.X509KeyPair(ca.certificate, ca.key)
	if err != nil {
		return nil, fmt.Errorf("read the cluster's authority: %w", err)
	}
	return &issuer, nil
}

// issue makes a node's certificates, and returns them as the files of its identity. Only a gateway's
// name its host, so that no other node can pose as one to a client.
func (ca credentials) issue(member Member, public PublicNames, cluster Cluster) (map[string][]byte, error) {
	issuer, err := ca.issuer()
	if err != nil {
		return nil, err
	}
	files := map[string][]byte{caFile: ca.certificate}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: member.Name, OrganizationalUnit: []string{cluster.fixedSettings()}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if member.Role == Gateway {
		for _, name := range append(public.certified(member.Host), gatewayName(member.Name)) {
			if ip := net.ParseIP(name); ip != nil {
				template.IPAddresses = append(template.IPAddresses, ip)
			} else {
				template.DNSNames = append(template.DNSNames, strings.TrimSuffix(name, "."))
			}
		}
		https, err := certify(template, issuer)
		if err != nil {
			return nil, err
		}
		files[httpsCertificateFile], files[httpsKeyFile] = https.certificate, https.key
	}
	template.DNSNames = slices.Insert(template.DNSNames, 0, peerName)
	template.URIs = []*url.URL{member.identity().URI()}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageClientAuth)
	own, err := certify(template, issuer)
	files[certificateFile], files[keyFile] = own.certificate, own.key
	return files, err
}

// certify makes a key and its certificate, which is self-signed if issuer is nil.
func certify(template *x509.Certificate, issuer *tls.Certificate) (credentials, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return credentials{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = validity()
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return credentials{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return credentials{}, err
	}
	return credentials{
		certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, nil
}
