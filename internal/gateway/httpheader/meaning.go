package httpheader

import (
	"slices"
	"strings"
)

// HTTP lets a server ignore a header that it does not know. But a put that ignores another store's append
// header replaces the log, and one that ignores a copy's source empties it. So an API must heed each header
// for which Asks is true, or refuse the request. In these tables a name that ends in a hyphen stands for all that begin so.

// meaningful are the headers that say what a request is to do, in Quarry or elsewhere.
var meaningful = []string{
	"quarry-", "x-quarry-", "x-idempotency-key", "if-", "range", "content-range",
	"x-http-method-override", "x-http-method", "x-method-override",
	// S3 and the stores of other clouds.
	"x-amz-", "x-oss-", "x-cos-", "x-obs-", "x-tos-", "x-bce-", "x-bz-", "x-emc-", "x-rgw-",
	// Google and Microsoft use their prefixes for all products, proxies too. So only the families of their stores count.
	"x-goog-if-", "x-goog-copy-source", "x-goog-copy-source-", "x-goog-meta-", "x-goog-metadata-directive", "x-goog-hash", "x-goog-content-",
	"x-goog-acl", "x-goog-encryption-", "x-goog-resumable", "x-goog-upload-", "x-goog-storage-class", "x-goog-custom-time", "x-goog-object-", "x-goog-bucket-",
	"x-ms-if-", "x-ms-blob-", "x-ms-file-", "x-ms-copy-", "x-ms-source-", "x-ms-rename-source", "x-ms-range", "x-ms-write", "x-ms-page-write",
	"x-ms-type", "x-ms-lease-", "x-ms-meta-", "x-ms-tags", "x-ms-properties", "x-ms-content-", "x-ms-structured-", "x-ms-encryption-", "x-ms-expiry-",
	"x-ms-immutability-", "x-ms-legal-hold", "x-ms-access-tier", "x-ms-delete-", "x-ms-acl", "x-ms-permissions",
	// Swift and Artifactory.
	"x-copy-from", "x-delete-at", "x-delete-after", "x-object-", "x-symlink-", "x-checksum", "x-checksum-",
	// WebDAV, and uploads that can be resumed.
	"if", "destination", "overwrite", "x-update-range", "upload-",
}

// meaningfulByInitial spares each header of each append a look at all of those.
var meaningfulByInitial = func() (lists [256][]string) {
	for _, pattern := range meaningful {
		lists[pattern[0]] = append(lists[pattern[0]], pattern)
	}
	return lists
}()

// incidental are those among them that only say who sends a request, or how it travels. Proxies and tracers add many.
var incidental = []string{
	"x-amz-date", "x-amz-content-sha256", "x-amz-user-agent", "x-amz-api-version", "x-amz-te", "x-amz-request-id", "x-amz-id-2", "x-amz-cf-",
	"x-amz-sns-", "x-amz-firehose-",
}

// Owner is the account that owns everything, as Quarry has keys but no accounts.
const Owner = "quarry"

// neutral has settings of S3, with the values that describe Quarry as it is. Any of them may also be empty.
var neutral = []struct {
	name   string
	values []string
}{
	{"x-amz-acl", []string{"private", "bucket-owner-full-control", "bucket-owner-read"}},
	{"x-amz-grant-", []string{"id=" + Owner, `id="` + Owner + `"`}},
	{"x-amz-expected-bucket-owner", []string{Owner}},
	{"x-amz-source-expected-bucket-owner", []string{Owner}},
	{"x-amz-object-ownership", []string{"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"}},
	{"x-amz-request-payer", []string{"requester"}},
	{"x-amz-bucket-namespace", []string{"global"}},
	{"x-amz-security-token", nil},
	{"x-amz-mfa", nil},
	{"x-amz-tagging", nil},
	{"x-amz-tagging-directive", []string{"COPY", "REPLACE"}},
	{"x-amz-metadata-directive", []string{"REPLACE"}},
	{"x-amz-storage-class", []string{"STANDARD"}},
	{"x-amz-optional-object-attributes", []string{"RestoreStatus"}},
	{"x-amz-checksum-mode", []string{"ENABLED"}},
	{"x-amz-checksum-algorithm", nil},
	{"x-amz-sdk-checksum-algorithm", nil},
	{"x-amz-version-id", []string{"null"}},
	{"x-amz-bucket-object-lock-enabled", []string{"false"}},
	{"x-amz-object-lock-legal-hold", []string{"OFF"}},
	{"x-amz-object-lock-", nil},
	{"x-amz-bypass-governance-retention", []string{"true", "false"}},
	{"x-amz-server-side-encryption-bucket-key-enabled", []string{"false"}},
	{"x-amz-server-side-encryption", nil},
	{"x-amz-server-side-encryption-", nil},
	{"x-amz-copy-source-server-side-encryption-", nil},
	{"x-amz-website-redirect-location", nil},
}

// Asks reports whether a request with this header asks for something else than it would without.
func Asks(name string, values []string) bool {
	name = strings.ReplaceAll(name, "_", "-") // As a name is spelt where it comes from a variable.
	isName := func(pattern string) bool { return Fits(name, pattern) }
	if name == "" || !slices.ContainsFunc(meaningfulByInitial[name[0]|('a'-'A')], isName) || slices.ContainsFunc(incidental, isName) {
		return false
	}
	value := strings.Join(values, ",")
	for _, setting := range neutral {
		if isName(setting.name) {
			return value != "" && !slices.ContainsFunc(setting.values, func(v string) bool { return strings.EqualFold(v, value) })
		}
	}
	return true
}

// Fits reports whether a header, in any case, has a name in lower case, or begins with one that ends in a hyphen.
func Fits(header, pattern string) bool {
	if header == "" || header[0]|('a'-'A') != pattern[0] {
		return false
	}
	if strings.HasSuffix(pattern, "-") {
		header = header[:min(len(header), len(pattern))]
	}
	return len(header) == len(pattern) && strings.EqualFold(header, pattern)
}

// AsksForPrivacy reports whether any of some headers means that only the owner may read a file. That is so unless the file is public.
// Clients send bucket-owner-full-control to a bucket that has no ACLs, so that one asks for nothing.
func AsksForPrivacy(headers map[string][]string) bool {
	for name, values := range headers {
		if len(name) < len("x-amz-acl") || name[0]|' ' != 'x' { // Every write asks.
			continue
		}
		name, value := strings.ReplaceAll(name, "_", "-"), strings.Join(values, ",")
		if value != "" && (Fits(name, "x-amz-grant-") || Fits(name, "x-amz-acl") && !strings.EqualFold(value, "bucket-owner-full-control")) {
			return true
		}
	}
	return false
}
