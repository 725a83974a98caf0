// Package digest holds a request's body against the digests that HTTP lets its sender declare.
package digest

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
)

// ErrMismatch refuses a body that is not what its sender has declared.
var ErrMismatch = errors.New("the body does not have the digest that was declared")

// algorithms has the names of IANA's registry for RFC 9530.
var algorithms = map[string]func() hash.Hash{
	"sha-256": sha256.New, "sha-512": sha512.New, "sha": sha1.New, "md5": md5.New,
	"crc32c": func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
}

// Field is a header or trailer that declares digests.
type Field struct {
	name string
	// algorithm is empty if the field is a list of ALGORITHM=DIGEST.
	algorithm string
}

var (
	// Lists are the fields of RFC 9530 and of its predecessor. All count a request's bytes with their Content-Encoding.
	Lists = []Field{{name: "Content-Digest"}, {name: "Repr-Digest"}, {name: "Digest"}}
	// All also has the two that S3 gives errors of its own.
	All = append([]Field{{"Content-Md5", "md5"}, {"X-Amz-Content-Sha256", "sha-256"}}, Lists...)
)

type claim struct {
	field, algorithm string
	sum              []byte
}

// parse passes over unknown algorithms, as long as one is left that protects the body.
func (f Field) parse(values []string) (claims []claim, err error) {
	text := strings.Join(values, ",")
	if values == nil || f.algorithm == "sha-256" && text == "UNSIGNED-PAYLOAD" {
		return nil, nil
	}
	for member := range strings.SplitSeq(text, ",") {
		name, value := f.algorithm, strings.TrimSpace(member)
		if name == "" {
			name, value, _ = strings.Cut(value, "=")
			value, _, _ = strings.Cut(value, ";")
			name, value = strings.ToLower(name), strings.Trim(value, ":")
		}
		if newHash := algorithms[name]; newHash != nil {
			sum := decode(value, newHash().Size())
			if sum == nil {
				return nil, fmt.Errorf("%w: %s must give the %s digest in base64, not %.80q", files.ErrInvalid, f.name, name, value)
			}
			claims = append(claims, claim{f.name, name, sum})
		}
	}
	if claims == nil {
		return nil, fmt.Errorf("%w: %s needs one of sha-256, sha-512, sha, md5 and crc32c", files.ErrInvalid, f.name)
	}
	return claims, nil
}

// decode also takes hexadecimal, as md5sum prints it. The length tells the two apart.
func decode(text string, size int) []byte {
	for _, decodeString := range []func(string) ([]byte, error){hex.DecodeString, base64.RawStdEncoding.DecodeString} {
		if sum, err := decodeString(strings.TrimRight(text, "=")); err == nil && len(sum) == size {
			return sum
		}
	}
	return nil
}

// Body hashes a request's body as it is read. A nil one has nothing to verify.
type Body struct {
	io.ReadCloser
	request *http.Request
	fields  []Field
	claims  []claim
	hashes  map[string]hash.Hash
}

// Watch takes the place of a request's body, unless none of these fields is there or can still come.
func Watch(r *http.Request, fields []Field) (*Body, error) {
	claims, err := claimsIn(r.Header, fields)
	if err != nil || claims == nil && r.ContentLength >= 0 {
		return nil, err
	}
	b := &Body{r.Body, r, fields, claims, map[string]hash.Hash{}}
	for _, c := range claims {
		b.hashes[c.algorithm] = algorithms[c.algorithm]()
	}
	for _, f := range fields {
		if _, announced := r.Trailer[f.name]; announced { // Its algorithm comes only after the bytes.
			for name, newHash := range algorithms {
				b.hashes[name] = newHash()
			}
		}
	}
	r.Body = b
	return b, nil
}

func claimsIn(header http.Header, fields []Field) (all []claim, _ error) {
	for _, f := range fields {
		claims, err := f.parse(header[f.name])
		if err != nil {
			return nil, err
		}
		all = append(all, claims...)
	}
	return all, nil
}

func (b *Body) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	for _, h := range b.hashes {
		h.Write(buffer[:count])
	}
	return count, err
}

// Verify checks a body that has been read to its end.
func (b *Body) Verify() error {
	if b == nil {
		return nil
	}
	trailing, err := claimsIn(b.request.Trailer, b.fields)
	if err != nil {
		return err
	}
	for _, c := range append(trailing, b.claims...) {
		switch h := b.hashes[c.algorithm]; {
		case h == nil:
			return fmt.Errorf("%w: the trailer %s must be announced in the Trailer header", files.ErrInvalid, c.field)
		case !bytes.Equal(h.Sum(nil), c.sum):
			return fmt.Errorf("%w in %s: its %s is %s", ErrMismatch, c.field, c.algorithm, base64.StdEncoding.EncodeToString(h.Sum(nil)))
		}
	}
	return nil
}

// Declared reports whether the request has a digest, or announces one as a trailer. It may be called on nil.
func (b *Body) Declared() bool { return b != nil && len(b.hashes) > 0 }
