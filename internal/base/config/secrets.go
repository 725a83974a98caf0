package config

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
)

// The names of the keys of cluster.json.
const (
	UserKey  = "token"
	AdminKey = "admin_token"
	S3Key    = "s3"
)

// ClusterKeys lists them.
var ClusterKeys = []string{UserKey, AdminKey, S3Key}

// Secrets are what a gateway needs to let users in. No other node has them.
type Secrets struct {
	// Token and AdminToken are those that the cluster was founded with. Each counts until it is rotated.
	Token      string `json:"token,omitempty"`
	AdminToken string `json:"admin_token,omitempty"`
	// KeySeed is what every other key's secret is derived from. No client ever gets it.
	KeySeed string `json:"key_seed,omitempty"`
	// AuthorityTokenHash recognises the token that only the authority has.
	AuthorityTokenHash string `json:"authority_token_hash,omitempty"`
	// OwnAuthorityTokenHash recognises the token that the authority has for this gateway alone.
	OwnAuthorityTokenHash string `json:"own_authority_token_hash,omitempty"`
}

func newSecrets(authorityToken string) Secrets {
	return Secrets{Token: rand.Text(), AdminToken: rand.Text(), KeySeed: rand.Text(), AuthorityTokenHash: HashToken(authorityToken)}
}

// AuthorityTokenFor returns a token that only this gateway takes for the authority's. Commands send
// it instead of that, which is never rotated, so that what a gateway has seen ends with its removal.
func (a *Authority) AuthorityTokenFor(gateway string) string {
	mac := hmac.New(sha256.New, []byte(a.AuthorityToken))
	mac.Write([]byte(gateway))
	return hex.EncodeToString(mac.Sum(nil))
}

// HashToken needs neither salt nor many rounds, as a token is 128 random bits.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
