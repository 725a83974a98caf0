package s3api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	lru "github.com/hashicorp/golang-lru/v2"
)

// signedWith returns a check of a request that the SDK has signed.
func signedWith(t testing.TB, secret, region string) func(secret string, keys *signingKeys) error {
	r := httptest.NewRequest(http.MethodPut, "/bucket/log", nil)
	r.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	r.Header.Set("X-Amz-Write-Offset-Bytes", "1024")
	if err := v4.NewSigner().SignHTTP(t.Context(), aws.Credentials{AccessKeyID: "id", SecretAccessKey: secret}, r, unsignedPayload, "s3", region, time.Now()); err != nil {
		t.Fatal(err)
	}
	return func(secret string, keys *signingKeys) error {
		s, err := (&exchange{r: r}).signatureInHeaders()
		if err != nil {
			return err
		}
		return s.verify(r, nil, secret, keys)
	}
}

func TestAKeptSigningKeyServesOnlyItsSecretAndScope(t *testing.T) {
	keys, _ := lru.New[signer, []byte](keptSigningKeys)
	for _, region := range []string{"here", "here", "there"} {
		verify := signedWith(t, "old", region)
		if err := verify("old", keys); err != nil {
			t.Fatalf("in %s: %v", region, err)
		}
		if err := verify("new", keys); !errors.Is(err, errWrongSignature) {
			t.Fatalf("in %s, under another secret: %v", region, err)
		}
	}
	if keys.Len() != 2 {
		t.Errorf("%d keys are kept, but two have signed", keys.Len())
	}
}

func BenchmarkSignature(b *testing.B) {
	keys, _ := lru.New[signer, []byte](keptSigningKeys)
	verify := signedWith(b, "secret", "here")
	for _, name := range []string{"kept", "derived"} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if name == "derived" {
					keys.Purge()
				}
				if err := verify("secret", keys); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
