package s3api

import (
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/metadata/keyring"
)

// level is how much of a name a path has.
type level int

const (
	onService level = iota
	onBucket
	onObject
)

// route is one thing that can be asked for.
type route struct {
	name   string
	level  level
	method string
	// parameter and header, if set, must be there. The first route that fits is taken.
	parameter, header string
	allow             func(caller *keyring.Key, bucket string) error
	serve             func(*exchange) error
	// options and headers are the others that it honours, with spaces between them.
	// A header that ends in a hyphen stands for all that begin so.
	options, headers string
}

const (
	attributeHeaders = " x-amz-meta- x-amz-storage-class x-amz-acl"
	matchHeaders     = " if-match if-none-match"
	readHeaders      = matchHeaders + " if-modified-since if-unmodified-since range if-range x-amz-checksum-mode"
	sourceHeaders    = " x-amz-copy-source-if-match x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since"
	renameHeaders    = " x-amz-client-token x-amz-rename-source-if-match x-amz-rename-source-if-none-match"
	// s3cmd sends back all that it was told of the source. x-amz-expiration only describes, and sets nothing in S3 either.
	copyHeaders = "x-amz-metadata-directive x-amz-tagging-directive x-amz-expiration x-amz-checksum-algorithm"
	// Nothing is ever retained, so there is nothing to bypass.
	deleteHeaders = " x-amz-bypass-governance-retention"

	listOptions = " prefix delimiter encoding-type"
	readOptions = "partNumber response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type response-expires"
)

var routes = []route{
	{"list_buckets", onService, "GET", "", "", anyKey, (*exchange).listBuckets, "prefix max-buckets continuation-token", ""},

	{"put_lifecycle", onBucket, "PUT", "lifecycle", "", needs(keyring.Admin), (*exchange).putLifecycle, "", smallestColdHeader},
	{"get_lifecycle", onBucket, "GET", "lifecycle", "", needs(keyring.Admin), (*exchange).getLifecycle, "", ""},
	{"delete_lifecycle", onBucket, "DELETE", "lifecycle", "", needs(keyring.Admin), (*exchange).deleteLifecycle, "", ""},
	{"create_bucket", onBucket, "PUT", "", "", needs(keyring.Admin), (*exchange).createBucket, "", "x-amz-acl x-amz-object-ownership x-amz-bucket-object-lock-enabled"},
	{"delete_bucket", onBucket, "DELETE", "", "", needs(keyring.Admin), (*exchange).deleteBucket, "", ""},
	{"head_bucket", onBucket, "HEAD", "", "", anyRight, (*exchange).headBucket, "", ""},
	{"get_location", onBucket, "GET", "location", "", anyRight, emptySetting("LocationConstraint"), "", ""},
	{"get_versioning", onBucket, "GET", "versioning", "", anyRight, emptySetting("VersioningConfiguration"), "", ""},
	{"list_uploads", onBucket, "GET", "uploads", "", needs(keyring.Read), (*exchange).listUploads, "max-uploads key-marker upload-id-marker" + listOptions, ""},
	{"list", onBucket, "GET", "list-type", "", needs(keyring.Read), (*exchange).listByToken, "max-keys continuation-token start-after fetch-owner" + listOptions, ""},
	{"list", onBucket, "GET", "", "", needs(keyring.Read), (*exchange).listByMarker, "max-keys marker" + listOptions, ""},
	{"delete_many", onBucket, "POST", "delete", "", needs(keyring.Write), (*exchange).deleteMany, "", deleteHeaders},

	{"begin_upload", onObject, "POST", "uploads", "", needs(keyring.Write), (*exchange).beginUpload, "", "x-amz-checksum-algorithm x-amz-checksum-type" + attributeHeaders},
	{"copy_part", onObject, "PUT", "uploadId", "x-amz-copy-source", needs(keyring.Write), (*exchange).copyPart, "partNumber", "x-amz-copy-source-range x-amz-checksum-algorithm" + sourceHeaders},
	{"put_part", onObject, "PUT", "uploadId", "", needs(keyring.Write), (*exchange).putPart, "partNumber", ""},
	{"complete_upload", onObject, "POST", "uploadId", "", needs(keyring.Write), (*exchange).completeUpload, "", "x-amz-checksum-type x-amz-mp-object-size" + matchHeaders},
	{"abort_upload", onObject, "DELETE", "uploadId", "", needs(keyring.Write), (*exchange).abortUpload, "", ""},
	{"list_parts", onObject, "GET", "uploadId", "", needs(keyring.Read), (*exchange).listParts, "max-parts part-number-marker", ""},
	{"rename", onObject, "PUT", "renameObject", "x-amz-rename-source", needs(keyring.Write), (*exchange).rename, "", matchHeaders + renameHeaders},
	{"copy", onObject, "PUT", "", "x-amz-copy-source", needs(keyring.Write), (*exchange).copy, "", copyHeaders + attributeHeaders + matchHeaders + sourceHeaders},
	{"append", onObject, "PUT", "", "x-amz-write-offset-bytes", needs(keyring.Append), (*exchange).append, "", "x-amz-checksum-type" + attributeHeaders + matchHeaders},
	{"put", onObject, "PUT", "", "", needs(keyring.Write), (*exchange).put, "", "x-amz-checksum-type" + attributeHeaders + matchHeaders},
	{"get_tagging", onObject, "GET", "tagging", "", needs(keyring.Read), (*exchange).getTagging, "", ""},
	{"get", onObject, "GET", "", "", needs(keyring.Read), (*exchange).get, readOptions, readHeaders},
	{"head", onObject, "HEAD", "", "", needs(keyring.Read), (*exchange).get, readOptions, readHeaders},
	{"delete", onObject, "DELETE", "", "", needs(keyring.Write), (*exchange).delete, "", "if-match x-amz-if-match-size" + deleteHeaders},
}

func needs(right keyring.Right) func(*keyring.Key, string) error {
	return func(caller *keyring.Key, bucket string) error { return caller.Allow(right, bucket) }
}

// anyRight guards what clients ask before they do anything else in a bucket.
func anyRight(caller *keyring.Key, bucket string) error {
	if caller.Covers(bucket) {
		return nil
	}
	return caller.Allow(keyring.Read, bucket)
}

func anyKey(*keyring.Key, string) error { return nil }

func (x *exchange) route() (route, error) {
	at := onObject
	switch {
	case x.bucket == "" && x.key == "":
		at = onService
	case x.key == "":
		at = onBucket
	}
	for _, r := range routes {
		if r.level == at && r.method == x.r.Method && (r.parameter == "" || x.query.Has(r.parameter)) && (r.header == "" || x.has(r.header)) {
			return r, nil
		}
	}
	return route{}, notImplemented("this %s request", x.r.Method)
}

// understand refuses a request that says more than its route would heed. To ignore
// an offset would turn an append into an overwrite, and ?acl a setting into a put.
func (x *exchange) understand(r route) error {
	for parameter, values := range x.query {
		// x-id only repeats the operation's name.
		if parameter != r.parameter && parameter != "x-id" && !slices.Contains(strings.Fields(r.options), parameter) {
			return notImplemented("the parameter %q in this request", parameter)
		}
		if len(values) > 1 {
			return invalidArgument("%s is given twice", parameter)
		}
	}
	for name := range x.r.Header {
		name = strings.ToLower(name)
		if hasMeaning(name) && name != r.header && !r.honours(name) {
			return notImplemented("the header %s in this request", name)
		}
		if allowed, limited := onlyValues[name]; limited && !slices.Contains(allowed, x.header(name)) {
			return notImplemented("%s: %s", name, x.header(name))
		}
		if err := x.checkCondition(name); err != nil {
			return err
		}
	}
	return nil
}

func (r route) honours(header string) bool {
	if header == sdkAlgorithmHeader {
		header = algorithmField
	}
	for known := range strings.FieldsSeq(r.headers) {
		if header == known || strings.HasSuffix(known, "-") && strings.HasPrefix(header, known) {
			return true
		}
	}
	// A checksum needs a body to hold it against. Copies, renames and the beginning of an upload have none.
	writes := r.method == http.MethodPut || r.method == http.MethodPost
	hasBody := writes && !strings.HasSuffix(r.header, "-source") && r.parameter != "uploads"
	return hasBody && (header == "x-amz-checksum-algorithm" || algorithmOfHeader(header) != "")
}

// hasMeaning reports whether a header can change what a request does, beyond how it travels.
func hasMeaning(header string) bool {
	switch header {
	case "x-amz-date", "x-amz-content-sha256", "x-amz-decoded-content-length", "x-amz-trailer",
		"x-amz-user-agent", "x-amz-api-version", "x-amz-te":
		return false
	}
	return header == "range" || header == "content-range" ||
		strings.HasPrefix(header, "if-") || strings.HasPrefix(header, "x-amz-") || strings.HasPrefix(header, "quarry-")
}

// onlyValues has the settings that Quarry lacks, with the values that describe it as it is.
var onlyValues = map[string][]string{
	"x-amz-acl":                        {"", "private", "bucket-owner-full-control"},
	"x-amz-object-ownership":           {"BucketOwnerEnforced"},
	"x-amz-bucket-object-lock-enabled": {"false"},
	"x-amz-tagging-directive":          {"COPY", "REPLACE"},
}
