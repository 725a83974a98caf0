package s3api

import (
	"net/http"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/httpheader"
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
	allow             func(caller *keyring.Key, bucket, key string) error
	serve             func(*exchange) error
	// options and headers are the others that it honours, with spaces between them.
	// A header that ends in a hyphen stands for all that begin so.
	options, headers string
}

const (
	attributeHeaders = " x-amz-meta- x-amz-storage-class " + tagsHeader
	matchHeaders     = " if-match if-none-match"
	readHeaders      = matchHeaders + " if-modified-since if-unmodified-since range if-range x-amz-checksum-mode"
	sourceHeaders    = " x-amz-copy-source-if-match x-amz-copy-source-if-none-match x-amz-copy-source-if-modified-since x-amz-copy-source-if-unmodified-since"
	renameHeaders    = " x-amz-client-token x-amz-rename-source-if-match x-amz-rename-source-if-none-match"
	copyHeaders      = "x-amz-metadata-directive x-amz-checksum-algorithm"

	listOptions = " prefix delimiter encoding-type"
	readOptions = "partNumber response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type response-expires"
)

var routes = append(settingRoutes(), []route{
	{"list_buckets", onService, "GET", "", "", anyKey, (*exchange).listBuckets, "prefix max-buckets continuation-token bucket-region", ""},

	{"put_lifecycle", onBucket, "PUT", "lifecycle", "", needs(keyring.Admin), (*exchange).putLifecycle, "", smallestColdHeader},
	{"get_lifecycle", onBucket, "GET", "lifecycle", "", needs(keyring.Admin), (*exchange).getLifecycle, "", ""},
	{"delete_lifecycle", onBucket, "DELETE", "lifecycle", "", needs(keyring.Admin), (*exchange).deleteLifecycle, "", ""},
	{"put_cors", onBucket, "PUT", "cors", "", needs(keyring.Admin), (*exchange).putCORS, "", ""},
	{"get_cors", onBucket, "GET", "cors", "", anyRight, (*exchange).getCORS, "", ""},
	{"delete_cors", onBucket, "DELETE", "cors", "", needs(keyring.Admin), (*exchange).deleteCORS, "", ""},
	{"put_setting", onBucket, "PUT", "publicAccessBlock", "", needs(keyring.Admin), (*exchange).putBlock, "", ""},
	{"get_setting", onBucket, "GET", "publicAccessBlock", "", anyRight, (*exchange).getBlock, "", ""},
	{"delete_setting", onBucket, "DELETE", "publicAccessBlock", "", needs(keyring.Admin), (*exchange).deleteBlock, "", ""},
	{"get_setting", onBucket, "GET", "policyStatus", "", anyRight, (*exchange).getPolicyStatus, "", ""},
	{"put_setting", onBucket, "PUT", "ownershipControls", "", needs(keyring.Admin), (*exchange).putOwnership, "", ""},
	{"get_setting", onBucket, "GET", "ownershipControls", "", anyRight, (*exchange).getOwnership, "", ""},
	{"delete_setting", onBucket, "DELETE", "ownershipControls", "", needs(keyring.Admin), (*exchange).deleteOwnership, "", ""},
	{"put_setting", onBucket, "PUT", "versioning", "", needs(keyring.Admin), versioning.put, "", ""},
	{"get_setting", onBucket, "GET", "versioning", "", anyRight, versioning.get, "", ""},
	{"put_setting", onBucket, "PUT", "accelerate", "", needs(keyring.Admin), acceleration.put, "", ""},
	{"get_setting", onBucket, "GET", "accelerate", "", anyRight, acceleration.get, "", ""},
	{"get_setting", onBucket, "GET", "location", "", anyRight, (*exchange).getLocation, "", ""},
	{"create_bucket", onBucket, "PUT", "", "", needs(keyring.Admin), (*exchange).createBucket, "", ""},
	{"delete_bucket", onBucket, "DELETE", "", "", needs(keyring.Admin), (*exchange).deleteBucket, "", ""},
	{"head_bucket", onBucket, "HEAD", "", "", anyRight, (*exchange).headBucket, "", ""},
	{"list_uploads", onBucket, "GET", "uploads", "", needsWithin(keyring.Read), (*exchange).listUploads, "max-uploads key-marker upload-id-marker" + listOptions, ""},
	{"list", onBucket, "GET", "versions", "", needsWithin(keyring.Read), (*exchange).listVersions, "max-keys key-marker version-id-marker" + listOptions, ""},
	{"list", onBucket, "GET", "list-type", "", needsWithin(keyring.Read), (*exchange).listByToken, "max-keys continuation-token start-after fetch-owner" + listOptions, ""},
	{"list", onBucket, "GET", "", "", needsWithin(keyring.Read), (*exchange).listByMarker, "max-keys marker fetch-owner" + listOptions, ""},
	{"delete_many", onBucket, "POST", "delete", "", needsWithin(keyring.Write), (*exchange).deleteMany, "", ""},

	{"get_attributes", onObject, "GET", "attributes", "", needs(keyring.Read), (*exchange).getAttributes, "", objectAttributesHeaders},
	{"get_tags", onObject, "GET", "tagging", "", needs(keyring.Read), (*exchange).getTags, "", ""},
	{"put_tags", onObject, "PUT", "tagging", "", needs(keyring.Write), (*exchange).putTags, "", ""},
	{"delete_tags", onObject, "DELETE", "tagging", "", needs(keyring.Write), (*exchange).deleteTags, "", ""},

	{"begin_upload", onObject, "POST", "uploads", "", needs(keyring.Create), (*exchange).beginUpload, "", "x-amz-checksum-algorithm x-amz-checksum-type x-amz-metadata-directive" + attributeHeaders},
	{"copy_part", onObject, "PUT", "uploadId", "x-amz-copy-source", needs(keyring.Write), (*exchange).copyPart, "partNumber", "x-amz-copy-source-range x-amz-checksum-algorithm" + sourceHeaders},
	{"put_part", onObject, "PUT", "uploadId", "", needs(keyring.Create), (*exchange).putPart, "partNumber", ""},
	{"complete_upload", onObject, "POST", "uploadId", "", needs(keyring.Create), (*exchange).completeUpload, "", "x-amz-checksum-type x-amz-mp-object-size" + matchHeaders},
	{"abort_upload", onObject, "DELETE", "uploadId", "", needs(keyring.Create), (*exchange).abortUpload, "", ""},
	{"list_parts", onObject, "GET", "uploadId", "", seesTheUpload, (*exchange).listParts, "max-parts part-number-marker", ""},
	{"rename", onObject, "PUT", "renameObject", "x-amz-rename-source", needs(keyring.Write), (*exchange).rename, "", matchHeaders + renameHeaders},
	{"copy", onObject, "PUT", "", "x-amz-copy-source", needs(keyring.Write), (*exchange).copy, "", copyHeaders + attributeHeaders + matchHeaders + sourceHeaders},
	{"append", onObject, "PUT", "", "x-amz-write-offset-bytes", needs(keyring.Append), (*exchange).append, "", "x-amz-checksum-type" + attributeHeaders + matchHeaders},
	{"put", onObject, "PUT", "", "", needs(keyring.Create), (*exchange).put, "", "x-amz-checksum-type" + attributeHeaders + matchHeaders},
	{"get", onObject, "GET", "", "", readsTheObject, (*exchange).get, readOptions, readHeaders},
	{"head", onObject, "HEAD", "", "", readsTheObject, (*exchange).get, readOptions, readHeaders},
	{"delete", onObject, "DELETE", "", "", needs(keyring.Write), (*exchange).delete, "", "if-match x-amz-if-match-size"},
}...)

func needs(right keyring.Right) func(*keyring.Key, string, string) error {
	return func(caller *keyring.Key, bucket, key string) error { return caller.Allow(right, bucket+"/"+key) }
}

// needsWithin is for a request that names its objects or its prefix outside the path. The files service judges those.
func needsWithin(right keyring.Right) func(*keyring.Key, string, string) error {
	return func(caller *keyring.Key, bucket, _ string) error { return caller.AllowWithin(right, bucket) }
}

func seesTheUpload(caller *keyring.Key, bucket, key string) error {
	if caller.OnlyCreates() { // It finds only its own.
		return caller.Allow(keyring.Create, bucket+"/"+key)
	}
	return caller.Allow(keyring.Read, bucket+"/"+key)
}

func readsTheObject(caller *keyring.Key, bucket, key string) error {
	return caller.AllowFile(keyring.Read, bucket+"/"+key)
}

// anyRight guards what clients ask before they do anything else in a bucket.
func anyRight(caller *keyring.Key, bucket, _ string) error {
	return caller.AllowAnything(bucket)
}

func anyKey(*keyring.Key, string, string) error { return nil }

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
		heeded := parameter == r.parameter || slices.Contains(strings.Fields(r.options), parameter)
		if !heeded && r.isRead() && !selects(parameter, values) {
			continue
		}
		if !heeded && !isNeutral(parameter, values[0]) {
			return notImplemented("the parameter %q in this request", parameter)
		}
		if len(values) > 1 {
			return badArgument(parameter, values[1], "%s is given twice", parameter)
		}
	}
	for name, values := range x.r.Header {
		name = strings.ToLower(name)
		if httpheader.Asks(name, values) && name != r.header && !r.honours(name) {
			return withFields(notImplemented("the header %s with this value, or in this request", name), "Header", name)
		}
		if err := x.checkCondition(name); err != nil {
			return err
		}
	}
	return nil
}

func (r route) isRead() bool { return r.method == http.MethodGet || r.method == http.MethodHead }

// selectors are the parameters by which a read asks for another thing than it would without: S3's subresources, and MinIO's events.
var selectors = strings.Fields(`abac accelerate acl analytics annotation attributes continuation-token cors delete encryption events intelligent-tiering
	inventory legal-hold lifecycle list-type location logging metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable metrics
	notification object-lock ownershipControls partNumber policy policyStatus publicAccessBlock renameObject replication requestPayment restore retention
	select session tagging torrent uploadId uploads versionId versioning versions website`)

// selects reports whether a read must not ignore a parameter. As in S3, it ignores the others: clients add their own, and pages defeat caches with them.
func selects(parameter string, values []string) bool {
	return slices.Contains(selectors, parameter) || strings.HasPrefix(strings.ToLower(parameter), "x-") && httpheader.Asks(parameter, values)
}

func (r route) honours(header string) bool {
	switch header {
	case sdkAlgorithmHeader:
		header = algorithmField
	case "x-amz-decoded-content-length", "x-amz-trailer": // They say how any body travels.
		return true
	case "x-amz-expiration", tagCountHeader: // s3cmd sends back all that it was told of a copy's source. These set nothing in S3 either.
		return r.name == "copy" || r.name == "begin_upload"
	case "x-amz-tagging-directive": // With ACCESS, mc asks MinIO for the tags too. S3 ignores it.
		return r.isRead()
	case "range", "if-range", "if-none-match", "if-modified-since":
		if r.isRead() { // A cache adds these, and a whole answer is always right.
			return true
		}
	}
	for known := range strings.FieldsSeq(r.headers) {
		if httpheader.Fits(header, known) {
			return true
		}
	}
	// A checksum needs a body to hold it against. Copies, renames and the beginning of an upload have none.
	writes := r.method == http.MethodPut || r.method == http.MethodPost
	hasBody := writes && !strings.HasSuffix(r.header, "-source") && r.parameter != "uploads"
	return hasBody && (header == "x-amz-checksum-algorithm" || algorithmOfHeader(header) != "")
}

// isNeutral reports whether a parameter leaves any request as it would be without.
func isNeutral(parameter, value string) bool {
	switch parameter {
	case "versionId":
		return isOnlyVersion(value)
	case "marker", "start-after", "continuation-token": // Some clients send those of both kinds of listing.
		return value == ""
	}
	// S3 leaves these to its access logs. The SDKs' x-id only repeats the operation's name.
	return strings.HasPrefix(parameter, "x-") && !httpheader.Asks(parameter, []string{value})
}

// onlyVersion is the id of every object in a bucket without versions.
const onlyVersion = "null"

func isOnlyVersion(id string) bool { return id == "" || id == onlyVersion }
