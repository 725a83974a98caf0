package s3api

import (
	"cmp"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"hash"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// The two kinds of checksum that an object in parts can have.
const (
	fullObject = "FULL_OBJECT"
	composite  = "COMPOSITE"
)

// algorithm is the name of a kind of checksum, such as CRC32.
type algorithm string

var algorithms = map[algorithm]struct {
	new func() hash.Hash
	// polynomial is a CRC's, with its bits reversed.
	polynomial uint64
}{
	"CRC32":     {func() hash.Hash { return crc32.NewIEEE() }, crc32.IEEE},
	"CRC32C":    {func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }, crc32.Castagnoli},
	"CRC64NVME": {func() hash.Hash { return crc64nvme.New() }, crc64nvme.NVME},
	"MD5":       {md5.New, 0},
	"SHA1":      {sha1.New, 0},
	"SHA256":    {sha256.New, 0},
	"SHA512":    {sha512.New, 0},
	"XXHASH64":  {func() hash.Hash { return xxhash.New() }, 0},
	"XXHASH3":   {func() hash.Hash { return xxh3.New() }, 0},
	"XXHASH128": {func() hash.Hash { return xxh3.New128() }, 0},
}

// defaultAlgorithm is for a body that names none.
const defaultAlgorithm algorithm = "CRC64NVME"

const checksumPrefix = "x-amz-checksum-"

func (a algorithm) known() bool    { return algorithms[a].new != nil }
func (a algorithm) header() string { return checksumPrefix + strings.ToLower(string(a)) }

// algorithmOfHeader returns "" unless a header, in lower case, holds a checksum.
func algorithmOfHeader(header string) algorithm {
	name, ok := strings.CutPrefix(header, checksumPrefix)
	if a := algorithm(strings.ToUpper(name)); ok && a.known() {
		return a
	}
	return ""
}

// sdkAlgorithmHeader means the same as x-amz-checksum-algorithm, in any request.
const sdkAlgorithmHeader = "x-amz-sdk-checksum-algorithm"

// namedAlgorithm returns the algorithm that the request names, or "".
func (x *exchange) namedAlgorithm() (algorithm, error) {
	bySDK := algorithm(strings.ToUpper(x.header(sdkAlgorithmHeader)))
	a := cmp.Or(algorithm(strings.ToUpper(x.header(algorithmField))), bySDK)
	if bySDK != "" && bySDK != a {
		return "", invalidRequest("a request has at most one checksum")
	}
	if a != "" && !a.known() {
		return "", notImplemented("the checksum %s", a)
	}
	return a, nil
}

// takeChecksum takes the checksum, if any, out of the request's headers.
func (x *exchange) takeChecksum() (found algorithm, value string, err error) {
	for a := range algorithms {
		if x.has(a.header()) {
			if found != "" {
				return "", "", invalidRequest("a request has at most one checksum")
			}
			found, value = a, x.header(a.header())
			x.r.Header.Del(a.header())
		}
	}
	return found, value, nil
}

// checksumOf returns the one checksum that an object's attributes may have.
func checksumOf(attributes *entry.Attributes) (algorithm, string) {
	if sums := attributes.GetSums(); len(sums) > 0 {
		return algorithm(sums[0].Name), sums[0].Value
	}
	return "", ""
}

func checksumType(value string) string {
	switch {
	case value == "":
		return ""
	case strings.Contains(value, "-"):
		return composite
	}
	return fullObject
}

func (x *exchange) showChecksum(attributes *entry.Attributes) {
	if a, value := checksumOf(attributes); a != "" {
		x.w.Header().Set(a.header(), value)
	}
}

func (x *exchange) showObjectChecksum(attributes *entry.Attributes) {
	if a, value := checksumOf(attributes); a != "" {
		x.showChecksum(attributes)
		x.w.Header().Set("X-Amz-Checksum-Type", checksumType(value))
	}
}

func checksumElements(attributes *entry.Attributes) []element {
	if a, value := checksumOf(attributes); a != "" {
		return []element{{xml.Name{Local: "Checksum" + string(a)}, value}}
	}
	return nil
}

// check refuses what cannot be a checksum of this kind.
func (a algorithm) check(value string) error {
	if raw, err := base64.StdEncoding.DecodeString(value); err != nil || len(raw) != algorithms[a].new().Size() {
		return invalidRequest("%q is not a %s in base64", value, a)
	}
	return nil
}

func base64Sum(h hash.Hash) string { return base64.StdEncoding.EncodeToString(h.Sum(nil)) }

func rawChecksum(part *catalog.Part) []byte {
	_, value := checksumOf(part.Attributes)
	raw, _ := base64.StdEncoding.DecodeString(value) // base64Sum wrote it.
	return raw
}

// ofChecksums is the checksum of the parts' checksums.
func (a algorithm) ofChecksums(parts []*catalog.Part) string {
	h := algorithms[a].new()
	for _, part := range parts {
		h.Write(rawChecksum(part))
	}
	return base64Sum(h) + "-" + strconv.Itoa(len(parts))
}

// ofContent works a CRC of all the bytes out from those of the parts. To append n
// bytes multiplies the CRC so far by x to the 8n, modulo the polynomial.
func (a algorithm) ofContent(parts []*catalog.Part) string {
	size, polynomial := algorithms[a].new().Size(), algorithms[a].polynomial
	one := uint64(1) << (8*size - 1)
	times := func(f, g uint64) (product uint64) {
		for bit := one; bit != 0; bit >>= 1 {
			if f&bit != 0 {
				product ^= g
			}
			g = g>>1 ^ (g&1)*polynomial
		}
		return product
	}
	var crc uint64
	for _, part := range parts {
		for n, power := part.Length, one>>8; n > 0; n, power = n>>1, times(power, power) {
			if n&1 != 0 {
				crc = times(crc, power)
			}
		}
		crc ^= binary.BigEndian.Uint64(append(make([]byte, 8-size), rawChecksum(part)...))
	}
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, crc)[8-size:])
}
