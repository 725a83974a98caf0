package s3api

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/httpheader"
)

const (
	wantedHeader     = "x-amz-object-attributes"
	maxPartsHeader   = "x-amz-max-parts"
	partMarkerHeader = "x-amz-part-number-marker"

	objectAttributesHeaders = wantedHeader + " " + maxPartsHeader + " " + partMarkerHeader + " if-match if-unmodified-since"
)

// objectAttributes has only what was asked for.
type objectAttributes struct {
	ETag         string `xml:",omitempty"`
	Checksum     *objectChecksum
	ObjectParts  *objectParts
	StorageClass string `xml:",omitempty"`
	ObjectSize   *int64
}

type objectChecksum struct {
	Checksums    []element
	ChecksumType string
}

type objectParts struct {
	PartsCount, PartNumberMarker, NextPartNumberMarker, MaxParts int64
	IsTruncated                                                  bool
	Part                                                         []objectPart
}

type objectPart struct{ PartNumber, Size int64 }

// getAttributes serves GetObjectAttributes.
func (x *exchange) getAttributes() error {
	after, err := parseNumber(partMarkerHeader, cmp.Or(x.header(partMarkerHeader), "0"))
	limit, limitErr := parseNumber(maxPartsHeader, cmp.Or(x.header(maxPartsHeader), strconv.Itoa(maxPage)))
	if err := cmp.Or(err, limitErr); err != nil {
		return err
	}
	info, err := x.Files.Stat(x.ctx, x.name())
	if err != nil {
		return err
	}
	var answer objectAttributes
	for wanted := range strings.SplitSeq(x.header(wantedHeader), ",") {
		switch strings.TrimSpace(wanted) {
		case "ETag":
			answer.ETag = strings.Trim(info.ETag(), `"`)
		case "Checksum":
			answer.Checksum = describeChecksum(info.Attributes)
		case "ObjectParts":
			if answer.ObjectParts == nil { // A header can ask thousands of times.
				answer.ObjectParts = describeParts(info.Attributes, after, min(limit, maxPage))
			}
		case "StorageClass":
			answer.StorageClass = storageClasses[info.Tier]
		case "ObjectSize":
			answer.ObjectSize = &info.Size
		default:
			return badArgument(wantedHeader, wanted, "%s lists some of ETag, Checksum, ObjectParts, StorageClass and ObjectSize", wantedHeader)
		}
	}
	conditions := httpheader.ParseReadConditions(x.r.Header, "")
	if unmet := conditions.Unmet(info); unmet != "" {
		return errUnmet(unmet)
	}
	x.w.Header().Set("Last-Modified", modified(info.ChangedAt()).Format(http.TimeFormat))
	if conditions.Unchanged(info) != "" {
		x.answer(http.StatusNotModified)
		return nil
	}
	return x.answerDocument("GetObjectAttributesResponse", answer)
}

func describeChecksum(attributes *entry.Attributes) *objectChecksum {
	elements := checksumElements(attributes)
	if elements == nil {
		return nil
	}
	kind := checksumType(elements[0].Text)
	elements[0].Text, _, _ = strings.Cut(elements[0].Text, "-") // Here S3 leaves out the number of parts.
	return &objectChecksum{elements, kind}
}

// describeParts returns nil unless the content is as an upload in parts has left it.
func describeParts(attributes *entry.Attributes, after, limit int64) *objectParts {
	if len(attributes.GetParts()) == 0 {
		return nil
	}
	page := &objectParts{PartNumberMarker: after, MaxParts: limit}
	for _, run := range attributes.Parts {
		for range run.Count {
			if page.PartsCount++; page.PartsCount > after && int64(len(page.Part)) < limit {
				page.Part, page.NextPartNumberMarker = append(page.Part, objectPart{page.PartsCount, run.Length}), page.PartsCount
			}
		}
	}
	page.IsTruncated = page.Part != nil && page.NextPartNumberMarker < page.PartsCount
	return page
}
