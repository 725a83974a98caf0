package keyring

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// No secret is stored. Each is derived from its key's id and the key seed, which
// only gateways have: so the roster, which goes to every node, and the disks of the
// meta nodes let nobody in. A gateway that was removed still has the seed, so a salt
// from the roster goes in too, which it is not told.
const (
	// The lengths are those of AWS, which some S3 tools insist on.
	idLength     = 20
	secretLength = 40

	idPrefix       = "QK"
	tokenSeparator = "."
)

// deriveSecret takes a key's id, followed by its salt.
func deriveSecret(seed, saltedID string) string {
	mac := hmac.New(sha256.New, []byte(seed))
	mac.Write([]byte("quarry key " + saltedID))
	return base32.StdEncoding.EncodeToString(mac.Sum(nil))[:secretLength]
}

// Seal shows any gateway that some data was given to this key, and not made up by its holder. It is zero for a key that is not Scoped.
func (k *Key) Seal(data []byte) uint64 {
	if !k.Scoped() {
		return 0
	}
	mac := hmac.New(sha256.New, []byte(k.ring.secrets.KeySeed))
	mac.Write([]byte("quarry seal " + k.Secret()))
	mac.Write(data)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// proofOfEnd shows other gateways that the version with this secret has ended, and tells nothing of the secret.
// The seed goes in so that a client, who has the secret, cannot make it.
func proofOfEnd(seed string, version *Key) []byte {
	mac := hmac.New(sha256.New, []byte(seed))
	mac.Write([]byte("quarry ended " + version.Secret()))
	return mac.Sum(nil)
}

// Mark returns hexadecimal digits that tie a text to a listed key. Only gateways can work them out.
func (k *Key) Mark(text string) string {
	mac := hmac.New(sha256.New, []byte(k.ring.secrets.KeySeed))
	mac.Write([]byte("quarry mark " + k.id + text))
	return hex.EncodeToString(mac.Sum(nil))
}

// SealForAudit returns digits that tie a line of the audit trail to its place in a file. Only gateways can work them out.
func (r *Ring) SealForAudit(key string, offset int64, line []byte) string {
	mac := hmac.New(sha256.New, []byte(r.secrets.KeySeed))
	mac.Write(binary.BigEndian.AppendUint64([]byte("quarry audit "+key+"\x00"), uint64(offset)))
	mac.Write(line)
	return hex.EncodeToString(mac.Sum(nil)[:AuditSealBytes/2])
}

// AuditSealBytes is the length of what SealForAudit returns.
const AuditSealBytes = 32

// CleanID returns the key's id with which a text begins, or "". The rest may be a secret that was pasted with it.
func CleanID(text string) string {
	if id, _, _ := strings.Cut(text, tokenSeparator); wellFormed(id) {
		return id
	}
	return ""
}

func newSalt() string { return rand.Text() }

func newID() string { return idPrefix + rand.Text()[:idLength-len(idPrefix)] }

func wellFormed(id string) bool { return len(id) == idLength && strings.HasPrefix(id, idPrefix) }

// matches takes the same time wherever the two differ.
func matches(given, secret string) bool {
	return secret != "" && subtle.ConstantTimeCompare([]byte(given), []byte(secret)) == 1
}
