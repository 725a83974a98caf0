package config

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"slices"
	"strings"
)

// curl and S3 tools are given the CA's certificate and nothing else, so that must say which gateways were removed.
// It does so by name constraints (RFC 5280, 4.2.1.10). The CA keeps its key and its name, so no other certificate changes.

// gatewayName is in one gateway's HTTPS certificate, and in no other.
func gatewayName(member string) string { return member + ".gateway.quarry.internal" }

// PublicCA returns the CA's certificate for clients, which does not hold for the removed gateways.
// While there are GatewaysWithoutHTTPSCertificate it can exclude nobody: Go applies no constraint to a node's own certificate, and refuses it.
func (a *Authority) PublicCA(removed []string) (string, error) {
	if len(removed) == 0 || len(a.GatewaysWithoutHTTPSCertificate(removed)) > 0 {
		return a.CA, nil
	}
	issuer, err := a.ca().issuer()
	if err != nil {
		return "", err
	}
	excluded := []string{peerName} // A gateway's certificate as a node names its host too.
	for _, name := range slices.Sorted(slices.Values(removed)) {
		excluded = append(excluded, gatewayName(name))
	}
	return excluding(issuer, excluded)
}

// excluding uses no random numbers, so the certificate changes only when the names do.
func excluding(ca *tls.Certificate, names []string) (string, error) {
	serial := sha256.Sum256([]byte(strings.Join(names, " ")))
	template := *ca.Leaf
	template.SerialNumber, template.ExcludedDNSDomains = new(big.Int).SetBytes(serial[:16]), names
	certificate, err := x509.CreateCertificate(nil, &template, &template, template.PublicKey, ca.PrivateKey)
	if err != nil {
		return "", err
	}
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})), nil
}

// GatewaysWithoutHTTPSCertificate names the gateways, but for the removed ones, that may show clients their certificates as nodes.
func (a *Authority) GatewaysWithoutHTTPSCertificate(removed []string) (names []string) {
	for _, m := range a.Present() {
		if m.Role == Gateway && !m.HTTPSCertificate && !slices.Contains(removed, m.Name) {
			names = append(names, m.Name)
		}
	}
	return names
}

// RenewCA puts PublicCA in the place of each of its earlier versions in some PEM text, which may have other CAs too.
func (a *Authority) RenewCA(bundle string, removed []string) (string, error) {
	renewed, err := a.PublicCA(removed)
	if err != nil {
		return "", err
	}
	for text := range a.versionsOfCA(bundle) {
		bundle = strings.Replace(bundle, text, renewed, 1)
	}
	return bundle, nil
}

// LearnFromCA tells an old copy of the authority what a later one knew when it excluded gateways: that all others have HTTPS certificates.
func (a *Authority) LearnFromCA(bundle string) {
	for _, ca := range a.versionsOfCA(bundle) {
		for i, m := range a.Members {
			if m.Role == Gateway && len(ca.ExcludedDNSDomains) > 0 {
				a.Members[i].HTTPSCertificate = true
			}
		}
	}
}

// versionsOfCA returns those of certificatesIn that have the CA's key.
func (a *Authority) versionsOfCA(bundle string) map[string]*x509.Certificate {
	versions := map[string]*x509.Certificate{}
	for _, own := range certificatesIn(a.CA) {
		for text, ca := range certificatesIn(bundle) {
			if bytes.Equal(ca.RawSubjectPublicKeyInfo, own.RawSubjectPublicKeyInfo) {
				versions[text] = ca
			}
		}
	}
	return versions
}

// certificatesIn returns the certificates in PEM text, each under its part of that.
func certificatesIn(bundle string) map[string]*x509.Certificate {
	found := map[string]*x509.Certificate{}
	for {
		block, rest := pem.Decode([]byte(bundle))
		if block == nil {
			return found
		}
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			found[strings.TrimSuffix(bundle, string(rest))] = certificate
		}
		bundle = string(rest)
	}
}
