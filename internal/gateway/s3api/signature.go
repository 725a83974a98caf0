package s3api

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"fernhill.example/quarry/internal/gateway/problem"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	stampLayout        = "20060102T150405Z"
	unsignedPayload    = "UNSIGNED-PAYLOAD"
)

var errWrongSignature = problem.New(http.StatusForbidden, "SignatureDoesNotMatch", "the signature is wrong: check the secret key")

// signature is a request's Signature Version 4, and goes on to sign its body's chunks.
type signature struct {
	// scope is day/region/service/aws4_request.
	accessKey, scope, stamp string
	headers                 []string
	// payload is the body's SHA-256, or a word for how else it is sent.
	payload string
	// last is the request's signature, and then that of the last chunk.
	last       string
	signingKey []byte
}

// signingKeys has the keys that have lately signed a request. Deriving one takes four of a signature's five MACs.
type signingKeys = lru.Cache[signer, []byte]

type signer struct{ secret, scope string }

// verify checks the signature of a request with these parameters.
func (s *signature) verify(r *http.Request, query url.Values, secret string, keys *signingKeys) error {
	var known bool
	if s.signingKey, known = keys.Peek(signer{secret, s.scope}); !known {
		s.signingKey = []byte("AWS4" + secret)
		for step := range strings.SplitSeq(s.scope, "/") {
			s.signingKey = mac(s.signingKey, step)
		}
	}
	var refusal error
	path, parameters := canonicalPath(r.URL), canonicalQuery(query)
	for _, tidy := range tidyings {
		lines := []string{r.Method, path, parameters}
		for _, name := range s.headers {
			lines = append(lines, name+":"+canonicalValue(r, name, tidy))
		}
		text := strings.Join(append(lines, "", strings.Join(s.headers, ";"), s.payload), "\n")
		err := s.accept(s.last, signatureAlgorithm, s.stamp, s.scope, hexSHA256(text))
		if err == nil {
			if !known {
				keys.Add(signer{secret, strings.Clone(s.scope)}, s.signingKey)
			}
			return nil
		}
		refusal = cmp.Or(refusal, withFields(err, "CanonicalRequest", text))
	}
	return refusal
}

// tidyings are what signers do to the white space in a header, on which they disagree. The Go SDK shortens only runs
// of spaces, others runs of tabs too, botocore and minio-go those of all Unicode's spaces, and s3cmd none.
var tidyings = []func(string) string{
	func(value string) string { return squeeze(strings.TrimSpace(value), " ") },
	func(value string) string { return squeeze(value, " \t") },
	func(value string) string { return strings.Join(strings.Fields(value), " ") },
	func(value string) string { return value },
}

func squeeze(value, spaces string) string {
	if !strings.ContainsAny(value, spaces) {
		return value
	}
	return strings.Join(strings.FieldsFunc(value, func(c rune) bool { return strings.ContainsRune(spaces, c) }), " ")
}

func (s *signature) verifyChunk(declared string, sum []byte) error {
	return s.accept(declared, signatureAlgorithm+"-PAYLOAD", s.stamp, s.scope, s.last, hexSHA256(""), hex.EncodeToString(sum))
}

func (s *signature) verifyTrailer(declared, trailer string) error {
	return s.accept(declared, signatureAlgorithm+"-TRAILER", s.stamp, s.scope, s.last, hexSHA256(trailer))
}

func (s *signature) accept(declared string, signed ...string) error {
	if text := strings.Join(signed, "\n"); !hmac.Equal([]byte(declared), hex.AppendEncode(nil, mac(s.signingKey, text))) {
		return withFields(errWrongSignature, "StringToSign", text, "SignatureProvided", declared)
	}
	s.last = declared
	return nil
}

func mac(key []byte, text string) []byte {
	hash := hmac.New(sha256.New, key)
	hash.Write([]byte(text))
	return hash.Sum(nil)
}

func hexSHA256(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:])
}

func escape(text string) string { return strings.ReplaceAll(url.QueryEscape(text), "+", "%20") }

func canonicalPath(u *url.URL) string {
	segments := strings.Split(u.EscapedPath(), "/")
	for i, segment := range segments {
		plain, _ := url.PathUnescape(segment) // EscapedPath is always well formed.
		segments[i] = escape(plain)
	}
	return strings.Join(segments, "/")
}

func canonicalQuery(query url.Values) string {
	var pairs [][2]string
	for name, values := range query {
		for _, value := range values {
			pairs = append(pairs, [2]string{escape(name), escape(value)})
		}
	}
	slices.SortFunc(pairs, func(a, b [2]string) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
	texts := make([]string, len(pairs))
	for i, pair := range pairs {
		texts[i] = pair[0] + "=" + pair[1]
	}
	return strings.Join(texts, "&")
}

func canonicalValue(r *http.Request, header string, tidy func(string) string) string {
	values := slices.Clone(r.Header.Values(header))
	switch header { // net/http keeps these apart.
	case "host":
		return r.Host
	case "transfer-encoding":
		values = slices.Clone(r.TransferEncoding)
	}
	for i, value := range values {
		values[i] = tidy(value)
	}
	return strings.Join(values, ",")
}
