package keyring

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"strings"
)

// No secret is stored. Each is derived from its key's id and the key seed, which
// only gateways have: so the roster, which goes to every node, and the disks of the
// meta nodes let nobody in.
const (
	// The lengths are those of AWS, which some S3 tools insist on.
	idLength     = 20
	secretLength = 40

	idPrefix       = "QK"
	tokenSeparator = "."
)

func deriveSecret(seed, id string) string {
	mac := hmac.New(sha256.New, []byte(seed))
	mac.Write([]byte("quarry key " + id))
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:secretLength]
}

func newID() string { return idPrefix + rand.Text()[:idLength-len(idPrefix)] }

func wellFormed(id string) bool { return len(id) == idLength && strings.HasPrefix(id, idPrefix) }

// matches takes the same time wherever the two differ.
func matches(given, secret string) bool {
	return secret != "" && subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 1
}
