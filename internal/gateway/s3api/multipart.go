package s3api

import (
	"cmp"
	"net/http"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// An upload's attributes hold the fields and the tags of the object to come. If that is to have a checksum, these two come first.
const (
	algorithmField = "x-amz-checksum-algorithm"
	typeField      = "x-amz-checksum-type"
)

// plan is what an upload was begun with.
type plan struct {
	algorithm    algorithm
	checksumType string
	fields       []*entry.Field
}

func planOf(upload *catalog.Info) plan {
	fields := upload.Attributes.GetFields()
	if len(fields) >= 2 && fields[0].Name == algorithmField {
		return plan{algorithm(fields[0].Value), fields[1].Value, fields[2:]}
	}
	return plan{fields: fields}
}

func (p plan) attributes() *entry.Attributes {
	if p.algorithm == "" {
		return &entry.Attributes{Fields: p.fields}
	}
	checksum := []*entry.Field{{Name: algorithmField, Value: string(p.algorithm)}, {Name: typeField, Value: p.checksumType}}
	return &entry.Attributes{Fields: append(checksum, p.fields...)}
}

func (x *exchange) planChecksum() (p plan, err error) {
	if p.algorithm, err = x.namedAlgorithm(); err != nil || p.algorithm == "" && !x.has(typeField) {
		return p, err
	}
	usual := composite
	if p.algorithm == "CRC64NVME" {
		usual = fullObject
	}
	p.checksumType = cmp.Or(strings.ToUpper(x.header(typeField)), usual)
	if p.algorithm == "" || p.checksumType != usual && (p.checksumType != fullObject || algorithms[p.algorithm].polynomial == 0) {
		return p, invalidRequest("%s needs an algorithm, and is %s for a CRC or %s for any but CRC64NVME", typeField, fullObject, composite)
	}
	return p, nil
}

func (x *exchange) beginUpload() error {
	p, err := x.planChecksum()
	if err != nil {
		return err
	}
	said, tier, err := x.requestedAttributes()
	if err != nil {
		return err
	}
	p.fields = said.Fields
	id, err := x.Files.BeginUpload(x.ctx, x.name(), x.idempotencyKey(), p.attributes().WithTags(said.ObjectTags), tier)
	if err != nil {
		return err
	}
	if x.Buckets.CachedRules().AbortRule(x.name()) != nil {
		upload, _ := x.Files.FindUpload(x.ctx, x.name(), id, 0, 0) // The upload has begun all the same.
		x.showAbortion(upload.Info)
	}
	if p.algorithm != "" {
		x.w.Header().Set(algorithmField, string(p.algorithm))
		x.w.Header().Set(typeField, p.checksumType)
	}
	return x.answerDocument("InitiateMultipartUploadResult", struct{ Bucket, Key, UploadId string }{x.bucket, x.key, id})
}

func (x *exchange) uploadID() string { return x.query.Get("uploadId") }

func (x *exchange) partNumber() (int64, error) {
	number, err := x.number("partNumber", 0)
	if err != nil || number < 1 || number > catalog.MaxParts {
		return 0, badArgument("partNumber", x.query.Get("partNumber"), "partNumber is from 1 to %d", catalog.MaxParts)
	}
	return number, nil
}

// beginPart returns a part's number, and the checksum that its upload needs of it.
func (x *exchange) beginPart() (int64, algorithm, error) {
	number, err := x.partNumber()
	if err != nil {
		return 0, "", err
	}
	upload, err := x.Files.FindUpload(x.ctx, x.name(), x.uploadID(), 0, 0)
	if err != nil {
		return 0, "", err
	}
	return number, planOf(upload.Info).algorithm, nil
}

func (x *exchange) storePart(b *body, number int64, fields []*entry.Field) (*catalog.Info, error) {
	request := x.request(catalog.Verb_VERB_PUT_PART)
	b.attach(request, func() *entry.Attributes { return b.attributes(fields) })
	info, err := x.Files.PutPart(x.ctx, *request, x.uploadID(), number)
	return info, b.explain(err)
}

func (x *exchange) putPart() error {
	number, a, err := x.beginPart()
	if err != nil {
		return err
	}
	b, err := x.openBody(a)
	if err != nil {
		return err
	}
	if _, err := x.storePart(b, number, nil); err != nil {
		return err
	}
	attributes := b.attributes(nil)
	x.w.Header()["ETag"] = []string{quoted(attributes.Tag)}
	x.showChecksum(attributes)
	return nil
}

func quoted(tag string) string { return `"` + tag + `"` }

func (x *exchange) abortUpload() error {
	if err := x.Files.AbortUpload(x.ctx, *x.request(catalog.Verb_VERB_DELETE), x.uploadID()); err != nil {
		return err
	}
	x.answer(http.StatusNoContent)
	return nil
}

// listedPartBytes is about the memory of a part, and of its place in an answer.
const listedPartBytes = 1 << 10

func (x *exchange) listParts() error {
	after, err := x.number("part-number-marker", 0)
	limit, limitErr := x.number("max-parts", maxPage)
	if err := cmp.Or(err, limitErr); err != nil {
		return err
	}
	limit = min(limit, maxPage)
	upload, err := x.Files.FindUpload(x.ctx, x.name(), x.uploadID(), after, int(limit)+1)
	if err != nil {
		return err
	}
	if err := httpserver.Reserve(x.r, int64(len(upload.Parts))*listedPartBytes); err != nil {
		return err
	}
	type part struct {
		PartNumber, Size   int64
		ETag, LastModified string
		Checksums          []element
	}
	var parts []part
	var last int64
	for _, p := range upload.Parts[:min(len(upload.Parts), int(limit))] {
		parts, last = append(parts, part{p.Number, p.Length, quoted(p.Attributes.Tag), timestamp(p.WrittenAt), checksumElements(p.Attributes)}), p.Number
	}
	p := planOf(upload.Info)
	x.showAbortion(upload.Info)
	return x.answerDocument("ListPartsResult", struct {
		Bucket, Key, UploadId, StorageClass              string
		ChecksumAlgorithm, ChecksumType                  string `xml:",omitempty"`
		Initiator, Owner                                 *owner
		PartNumberMarker, NextPartNumberMarker, MaxParts int64
		IsTruncated                                      bool
		Part                                             []part
	}{
		x.bucket, x.key, x.uploadID(), storageClasses[upload.Info.Tier], string(p.algorithm), p.checksumType,
		theOwner(), theOwner(), after, last, limit, len(upload.Parts) > len(parts) && limit > 0, parts,
	})
}
