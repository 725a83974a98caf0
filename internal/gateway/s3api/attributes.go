package s3api

import (
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/http/httpguts"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	userPrefix = "x-amz-meta-"
	// maxUserBytes is S3's bound on the user's metadata.
	maxUserBytes = 2 << 10

	defaultContentType = "application/octet-stream"
)

// keptHeaders come back with an object, as do those that begin with userPrefix.
var keptHeaders = []string{"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires"}

// cachingHeaders are those of them that a 304 repeats, since a cache renews its copy by them.
var cachingHeaders = []string{"cache-control", "expires"}

// storageClasses is indexed by tier.
var storageClasses = []string{entry.Tier_TIER_HOT: "STANDARD", entry.Tier_TIER_COLD: "STANDARD_IA"}

func tierOf(storageClass string) (entry.Tier, error) {
	tier := slices.Index(storageClasses, storageClass)
	if tier < 0 {
		return 0, notImplemented("the storage class %q, only %s", storageClass, strings.Join(storageClasses, " and "))
	}
	return entry.Tier(tier), nil
}

// requestedAttributes returns what the request says about the object that it makes.
func (x *exchange) requestedAttributes() (*entry.Attributes, entry.Tier, error) {
	if err := x.checkPrivateWrite(); err != nil {
		return nil, 0, err
	}
	var fields []*entry.Field
	for name := range x.r.Header {
		name, value := strings.ToLower(name), x.header(name)
		if name == "content-encoding" { // aws-chunked is only how the body travels.
			value = strings.Join(slices.DeleteFunc(strings.Split(value, ","), func(coding string) bool { return strings.TrimSpace(coding) == "aws-chunked" }), ",")
		}
		if !strings.HasPrefix(name, userPrefix) && (!slices.Contains(keptHeaders, name) || value == "" || name == "content-type" && value == defaultContentType) {
			continue
		}
		if strings.HasPrefix(name, userPrefix) {
			value = decodeMetadata(value)
		}
		if !utf8.ValidString(name + value) {
			return nil, 0, invalidArgument("%q is not UTF-8", name)
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) { // A presigned URL's query can have any bytes.
			return nil, 0, invalidArgument("%q could not be returned as a header: its name must be a token, and its value must have no line break or other control character", name)
		}
		fields = append(fields, &entry.Field{Name: name, Value: strings.Trim(value, " \t")})
	}
	slices.SortFunc(fields, func(a, b *entry.Field) int { return cmp.Compare(a.Name, b.Name) })
	fields = withoutShownMD5(fields)
	if err := checkFieldBytes(fields); err != nil {
		return nil, 0, err
	}
	tags, tagsErr := x.requestedTags()
	tier, err := tierOf(cmp.Or(x.header("X-Amz-Storage-Class"), storageClasses[entry.Tier_TIER_HOT]))
	return &entry.Attributes{Fields: fields, ObjectTags: tags}, tier, cmp.Or(err, tagsErr)
}

// encodeMetadata spells a value that is not ASCII by RFC 2047, as S3 does. Most clients would read raw bytes as Latin-1.
func encodeMetadata(value string) string { return mime.BEncoding.Encode("UTF-8", value) }

// decodeMetadata undoes encodeMetadata, for a client that sends back what it was shown. Any other
// value stays as it is, so that each comes back byte for byte if it was sent in ASCII.
func decodeMetadata(sent string) string {
	value, err := new(mime.WordDecoder).DecodeHeader(sent)
	if err != nil || encodeMetadata(value) != sent || !utf8.ValidString(value) || !httpguts.ValidHeaderFieldValue(value) || value != strings.Trim(value, " \t") {
		return sent
	}
	return value
}

func checkFieldBytes(fields []*entry.Field) error {
	var userBytes, fieldBytes int
	for _, field := range fields {
		if fieldBytes += len(field.Name) + len(field.Value); isUsers(field) {
			userBytes += len(field.Name) - len(userPrefix) + len(field.Value)
		}
	}
	if userBytes <= maxUserBytes && fieldBytes <= entry.MaxFieldBytes {
		return nil
	}
	err := badRequest("MetadataTooLarge", "an object has at most %d bytes of user metadata, and %d of headers in all", maxUserBytes, entry.MaxFieldBytes)
	if userBytes > maxUserBytes {
		return withFields(err, "Size", userBytes, "MaxSizeAllowed", maxUserBytes)
	}
	return withFields(err, "Size", fieldBytes, "MaxSizeAllowed", entry.MaxFieldBytes)
}

func isUsers(field *entry.Field) bool {
	return strings.HasPrefix(field.Name, userPrefix) && !isUnknownMD5(field)
}

// showVersion sets the headers that every answer about an object has.
func (x *exchange) showVersion(info *catalog.Info) {
	x.w.Header()["ETag"] = []string{info.ETag()}
	x.showExpiration(info)
}

// showAttributes is the reverse of requestedAttributes, but for what the query overrides.
func (x *exchange) showAttributes(info *catalog.Info) {
	header := x.w.Header()
	header.Set("Content-Type", defaultContentType)
	// If a listing's ETag is no MD5, s3cmd and rclone ask for these. Without them they take equal sizes for equal contents.
	if sum := info.Attributes.GetMd5(); len(sum) > 0 && x.r.Method == http.MethodHead {
		for _, field := range md5Fields(sum) {
			header[field.Name] = []string{field.Value}
		}
	}
	for _, field := range info.Attributes.GetFields() {
		if isUsers(field) {
			header[field.Name] = []string{encodeMetadata(field.Value)} // Some clients keep the case that they are sent.
		}
	}
	x.showKept(info, keptHeaders)
	if count := len(info.Attributes.GetObjectTags().GetItems()); count > 0 && !x.caller.IsPublic() {
		header.Set(tagCountHeader, strconv.Itoa(count))
	}
	if info.Tier != entry.Tier_TIER_HOT {
		header.Set("X-Amz-Storage-Class", storageClasses[info.Tier])
	}
}

func (x *exchange) showKept(info *catalog.Info, headers []string) {
	for _, name := range headers {
		if value := cmp.Or(x.query.Get("response-"+name), info.Attributes.Field(name)); value != "" {
			x.w.Header().Set(name, value)
		}
	}
}
