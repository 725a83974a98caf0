package client_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
)

// untrustedNetwork fails as a handshake does with a gateway whose certificate has expired, unless the gateway is called "sound".
type untrustedNetwork struct{ refused atomic.Int64 }

func (n *untrustedNetwork) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "sound" {
		return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
	}
	if request.URL.Path != "/readyz" {
		n.refused.Add(1)
	}
	return nil, &tls.CertificateVerificationError{Err: x509.CertificateInvalidError{Reason: x509.Expired}}
}

func TestAGatewayWithABadCertificateIsLeftOut(t *testing.T) {
	network := &untrustedNetwork{}
	c := connect(t, client.Cluster{Gateways: []string{"https://expired", "https://sound"}}, client.Options{Transport: network})
	for range 300 {
		if err := c.File("default", "a").Delete(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if refused := network.refused.Load(); refused != 1 {
		t.Errorf("it was sent %d requests", refused)
	}
}

func TestARequestFailsAtOnceIfNoGatewayIsTrusted(t *testing.T) {
	network, gateways := &untrustedNetwork{}, slices.Repeat([]string{"https://expired"}, 30)
	c := connect(t, client.Cluster{Gateways: gateways}, client.Options{Transport: network})
	file := c.File("default", "a")
	for round, request := range []func() error{
		func() error { return file.Delete(t.Context()) },
		func() error {
			_, err := c.Batcher().Append(t.Context(), file, []byte("x"))
			return err
		},
		func() error {
			return c.Shipper().AppendAll(t.Context(), []client.Append{{File: file, Data: []byte("x")}})[0].Err
		},
	} {
		err := request()
		if !strings.Contains(fmt.Sprint(err), "certificate") || client.Temporary(err) || errors.Is(err, client.ErrUnknownOutcome) ||
			network.refused.Swap(0) > int64(2*len(gateways)) {
			t.Errorf("request %d got %v, or took too many attempts", round, err)
		}
	}
}
