package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func writeCertificate(t *testing.T, path string, serial int64) {
	t.Helper()
	public, private, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: time.Now().Add(time.Hour)}
	certificate, signErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	if err := errors.Join(keyErr, signErr, err, os.WriteFile(path, text, 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestAllOfTheFirstHandshakesGetARenewedCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "both.pem")
		writeCertificate(t, path, 1)
		var identity Identity
		if err := identity.ServeCertificate(path, path, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		for serial := int64(2); serial < 100 && !t.Failed(); serial++ {
			writeCertificate(t, path, serial)
			time.Sleep(rereadPause)
			var handshakes sync.WaitGroup
			for range 8 {
				handshakes.Go(func() {
					if got := identity.operators.latest().Leaf.SerialNumber.Int64(); got != serial {
						t.Errorf("a handshake got certificate %d, want %d", got, serial)
					}
				})
			}
			handshakes.Wait()
		}
	})
}
