package httpapi

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/net/http/httpguts"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/timeindex"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/roster"
)

// maxSumBytes bounds an imported ETag and checksums together.
const maxSumBytes = 1 << 10

const maxCopyOfBytes = 64

func exportedDescription(d *entry.Description) client.Description {
	moment := func(nanoseconds int64) time.Time {
		if nanoseconds == 0 {
			return time.Time{}
		}
		return time.Unix(0, nanoseconds).UTC()
	}
	byName := func(fields []*entry.Field) (values map[string]string) {
		if len(fields) > 0 {
			values = make(map[string]string, len(fields))
		}
		for _, field := range fields {
			values[field.Name] = field.Value
		}
		return values
	}
	past, expiry := d.Past, d.Expiry
	exported := client.Description{
		Names: d.Names, GuestNames: d.GuestNames, Created: moment(past.CreatedAt), Modified: moment(past.ModifiedAt), Named: moment(past.LastNamedAt),
		Lifetime: client.Lifetime{
			At: moment(expiry.GetAt()), TTL: time.Duration(expiry.GetTtl()), Slides: expiry.Slides(), LeastLife: time.Duration(expiry.GetLeastLife()),
			Ruled: past.Ruled, RuledAs: past.RuledAs, SlidesAs: past.SlidesAs, Ingested: past.Ingested,
			CreatedDoubt: time.Duration(past.CreatedDoubt), ModifiedDoubt: time.Duration(past.ModifiedDoubt), Retention: time.Duration(past.Retention),
		},
		RulingNames: past.RulingNames, RulingPresumed: past.RulingPresumed, TrashAs: past.TrashAs, TrashAsGuest: past.TrashAsGuest, MD5: hex.EncodeToString(d.Attributes.GetMd5()),
		Cold: d.Tier == entry.Tier_TIER_COLD, TierSet: moment(past.TierSetAt),
		Headers: byName(d.Attributes.GetFields()), ETag: d.Attributes.GetTag(), Checksums: byName(d.Attributes.GetSums()),
		Tags: byName(d.Attributes.GetObjectTags().GetItems()),
	}
	for _, run := range d.Attributes.GetParts() {
		exported.Parts = append(exported.Parts, client.Parts{Count: run.Count, Length: run.Length})
	}
	return exported
}

// importRequest is the reverse of exportedDescription. The request lacks only its body.
func importRequest(file *client.Import) (*files.Request, error) {
	var flaw error
	moment := func(t time.Time) int64 {
		if t.IsZero() {
			return 0
		} else if !t.After(time.Unix(0, 0)) || !t.Before(time.Unix(0, entry.LatestExpiry)) {
			flaw = invalid("times lie between the years 1970 and 2200")
		}
		return t.UnixNano()
	}
	life := file.Lifetime
	r := &files.Request{Verb: catalog.Verb_VERB_PUT, Name: file.Name, Length: file.Size, Expiry: entry.Permanent(), Past: &entry.Past{
		CreatedAt: moment(file.Created), ModifiedAt: moment(file.Modified), LastNamedAt: moment(file.Named), TierSetAt: moment(file.TierSet),
		Ruled: life.Ruled, RuledAs: life.RuledAs, Ingested: life.Ingested, Guest: len(file.Names) == 0 && len(file.GuestNames) > 0,
		CopyOf: file.CopyOf, SlidesAs: life.SlidesAs, RulingNames: file.RulingNames, RulingPresumed: file.RulingPresumed, TrashAs: file.TrashAs, TrashAsGuest: file.TrashAsGuest,
		CreatedDoubt: int64(life.CreatedDoubt), ModifiedDoubt: int64(life.ModifiedDoubt), Retention: int64(life.Retention),
	}}
	if !life.At.IsZero() || life.TTL != 0 {
		r.Expiry = &entry.Expiry{At: moment(life.At), Ttl: int64(life.TTL), LeastLife: int64(life.LeastLife)}
	}
	if life.Slides {
		r.Expiry.Anchor = entry.Anchor_ANCHOR_MODIFIED
	}
	if file.Cold {
		r.Tier = entry.Tier_TIER_COLD
	}
	if !file.Replace {
		r.Conditions = &catalog.Conditions{NoneMatch: []string{"*"}}
	}
	if r.Times = file.Times; len(r.Times) == 0 {
		r.Times = timeindex.Of(timeindex.Between(file.Size, r.Past.CreatedAt, r.Past.ModifiedAt))
	} else if len(r.Times) > timeindex.MaxBytes || !r.Times.Describes(file.Size) {
		return nil, invalid("times must be those of just the file's bytes, and take at most %d bytes", timeindex.MaxBytes)
	}
	switch {
	case file.Size < 0 || file.Created.IsZero() || file.Modified.IsZero():
		return nil, invalid("an import needs size, created and modified")
	case life.Retention < 0 || life.Retention > entry.MaxTTL:
		return nil, invalid("a retention is a span of up to a hundred years")
	case file.After != nil:
		return nil, invalid("after goes with replace in a PUT, and is no more than the size")
	case len(file.CopyOf) > maxCopyOfBytes:
		return nil, invalid("copy_of has at most %d bytes", maxCopyOfBytes)
	case len(file.RulingNames) > entry.MaxLinks || slices.ContainsFunc(file.RulingNames, isNoName):
		return nil, invalid("ruling_names are at most %d names of the form BUCKET/KEY", entry.MaxLinks)
	case file.TrashAs != "" && file.TrashAs != entry.UnknownName && isNoName(file.TrashAs):
		return nil, invalid("trash_as has the form BUCKET/KEY")
	case min(life.TTL, life.LeastLife, life.CreatedDoubt, life.ModifiedDoubt) < 0, max(life.TTL, life.LeastLife, life.CreatedDoubt, life.ModifiedDoubt) > entry.MaxTTL,
		max(len(life.RuledAs), len(life.SlidesAs)) > 2*files.MaxKeyBytes,
		life.TTL == 0 && life.Slides, life.LeastLife != 0 && !life.Slides, !life.At.IsZero() && (life.TTL != 0 || life.Ruled):
		return nil, invalid("a lifetime is a moment that no rule has given, or a time to live of up to a hundred years")
	}
	var err error
	r.Attributes, err = importedAttributes(file)
	return r, cmp.Or(flaw, err)
}

func isNoName(name string) bool {
	bucket, key, _ := strings.Cut(name, "/")
	return roster.CheckBucketName(bucket) != nil || key == "" || len(key) > files.MaxKeyBytes
}

// importedAttributes refuses what no other write could have stored, because reads turn it into headers.
func importedAttributes(file *client.Import) (*entry.Attributes, error) {
	headers, headerBytes, headersFit := importedFields(file.Headers)
	sums, sumBytes, sumsFit := importedFields(file.Checksums)
	if !headersFit || !sumsFit || headerBytes > entry.MaxFieldBytes+maxMtimeBytes || sumBytes+len(file.ETag) > maxSumBytes ||
		slices.ContainsFunc(headers, func(f *entry.Field) bool { return f.Name != strings.ToLower(f.Name) }) ||
		strings.ContainsFunc(file.ETag, func(c rune) bool { return c == '"' || !unicode.IsGraphic(c) }) {
		return nil, invalid("headers have names in lower case and at most %d bytes, and like etag and checksums no control characters", entry.MaxFieldBytes)
	}
	sum, err := hex.DecodeString(file.MD5)
	if err != nil || len(sum) != 0 && len(sum) != md5.Size {
		return nil, invalid("md5 has 32 hexadecimal digits")
	}
	attributes, parts, left := &entry.Attributes{Fields: headers, Tag: file.ETag, Sums: sums, Md5: sum}, int64(0), file.Size
	for _, run := range file.Parts {
		if parts += run.Count; run.Count < 1 || run.Count > catalog.MaxParts || parts > catalog.MaxParts || run.Length < 0 || run.Length > left/run.Count {
			return nil, invalid("there are at most %d parts, and they lie within the file", catalog.MaxParts)
		}
		attributes.Parts, left = append(attributes.Parts, &entry.PartRun{Count: run.Count, Length: run.Length}), left-run.Count*run.Length
	}
	var items []*entry.Field
	for key, value := range file.Tags {
		items = append(items, &entry.Field{Name: key, Value: value})
	}
	tags, err := entry.NewObjectTags(items)
	if err != nil {
		return nil, invalid("%v", err)
	}
	return attributes.WithTags(tags), nil
}

func importedFields(values map[string]string) (fields []*entry.Field, bytes int, fit bool) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		// Clusters hold user metadata that no header could carry, from the queries of presigned puts. Its files must be restored too.
		if !strings.HasPrefix(name, "x-amz-meta-") && (!httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(values[name])) {
			return nil, 0, false
		}
		fields, bytes = append(fields, &entry.Field{Name: name, Value: values[name]}), bytes+len(name)+len(values[name])
	}
	return fields, bytes, true
}
