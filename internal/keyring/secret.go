package keyring

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"strings"
)

// No secret is stored. Each is derived from its key's id and the admin token, which
// only gateways have: so the roster, which goes to every node, and the disks of the
// meta nodes let nobody in.
const (
	// The lengths are those of AWS, which some S3 tools insist on.
	idLength     = 20
	secretLength = 40

	idPrefix       = "QK"
	tokenSeparator = "."
	// defaultS3ID has a digit that no random id has.
	defaultS3ID = idPrefix + "0DEFAULT0000000000"
)

func deriveSecret(adminToken, id string) string {
	mac := hmac.New(sha256.New, []byte(adminToken))
	mac.Write([]byte("quarry key " + id))
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:secretLength]
}

// DefaultS3 returns the S3 key of cluster.json. It is the admin of every bucket, as
// S3 tools expect to create buckets, but has no right to the cluster itself.
func DefaultS3(adminToken string) (accessKey, secretKey string) {
	return defaultS3ID, deriveSecret(adminToken, defaultS3ID)
}

func wellFormed(id string) bool { return len(id) == idLength && strings.HasPrefix(id, idPrefix) }

// matches takes the same time wherever the two differ.
func matches(given, secret string) bool {
	return secret != "" && subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 1
}
