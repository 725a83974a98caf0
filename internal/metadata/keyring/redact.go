package keyring

import (
	"fmt"
	"regexp"
	"strings"

	"fernhill.example/quarry/internal/base/config"
)

// A token without an id has bareLength letters in base 32, or hexLength hexadecimal digits if it is the authority's for one gateway.
const bareLength, hexLength = 26, 64

var (
	// withSecret matches a key's token, and the ticket of a shared URL.
	withSecret = regexp.MustCompile(fmt.Sprintf(`(%s[0-9A-Z]{%d})\.[\w.-]{%d,}`, idPrefix, idLength-len(idPrefix), signatureBytes))
	// withSignature matches both of S3's signatures, however often their URL was escaped.
	withSignature = regexp.MustCompile(`(?i)(signature(?:=|%(?:25)*3d))(?:[0-9a-f]{64}|(?:[0-9a-z+/ ]|%(?:25)*2[bf]){27})`)
)

// WithoutSecrets takes out of a text all that would let its reader in: tokens, secret keys, tickets and signatures. It leaves a key's id.
func (r *Ring) WithoutSecrets(text string) string {
	if strings.Contains(text, idPrefix) {
		text = withSecret.ReplaceAllString(text, "$1.…")
	}
	if strings.Contains(strings.ToLower(text), "signature") {
		text = withSignature.ReplaceAllString(text, "$1…")
	}
	for _, secret := range r.bareSecretsIn(text) {
		text = strings.ReplaceAll(text, secret, "…")
	}
	return text
}

// bareSecretsIn finds those that only their value tells from a name.
func (r *Ring) bareSecretsIn(text string) (found []string) {
	isToken := func(token string) bool {
		hash := config.HashToken(token)
		return token == r.secrets.Token || token == r.secrets.AdminToken || hash == r.secrets.AuthorityTokenHash || hash == r.secrets.OwnAuthorityTokenHash
	}
	findTokens := func(word string, length int) {
		for from := range len(word) - length + 1 {
			if token := word[from:][:length]; isToken(token) {
				found = append(found, token)
			}
		}
	}
	for word := range strings.FieldsFuncSeq(text, func(c rune) bool { return (c < 'a' || c > 'f') && (c < '0' || c > '9') }) {
		findTokens(word, hexLength)
	}
	for word := range strings.FieldsFuncSeq(text, func(c rune) bool { return (c < 'A' || c > 'Z') && (c < '2' || c > '7') }) {
		if findTokens(word, bareLength); len(word) < secretLength {
			continue
		}
		for _, key := range r.current().byID {
			if strings.Contains(word, key.Secret()) {
				found = append(found, key.Secret())
			}
		}
	}
	return found
}
