package s3api

import (
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// leastPartBytes is what S3 asks of every part but the last.
const leastPartBytes = 5 << 20

// completion is the parts that a client has chosen, and its checksum of the whole.
type completion struct {
	Part []struct {
		PartNumber int64
		ETag       string
		Checksums  []element `xml:",any"`
	}
	algorithm algorithm
	checksum  string
}

func (x *exchange) readCompletion() (c completion, chosen []*catalog.ChosenPart, err error) {
	// Here the checksum is the object's, not the body's.
	if c.algorithm, c.checksum, err = x.takeChecksum(); err != nil {
		return c, nil, err
	}
	if bare, _, _ := strings.Cut(c.checksum, "-"); c.algorithm != "" && c.algorithm.check(bare) != nil {
		return c, nil, c.algorithm.check(bare)
	}
	named, err := x.namedAlgorithm()
	if err != nil {
		return c, nil, err
	}
	if c.algorithm = cmp.Or(c.algorithm, named); named != "" && named != c.algorithm {
		return c, nil, invalidRequest("a request has at most one checksum")
	}
	if err := x.readDocument(&c); err != nil {
		return c, nil, err
	}
	for i, part := range c.Part {
		switch {
		case part.ETag == "":
			return c, nil, malformedXML("each part needs its ETag")
		case part.PartNumber < 1:
			return c, nil, invalidArgument("parts are numbered from 1")
		case i > 0 && part.PartNumber <= c.Part[i-1].PartNumber:
			return c, nil, badRequest("InvalidPartOrder", "the parts must be listed by rising number")
		}
		chosen = append(chosen, &catalog.ChosenPart{Number: part.PartNumber, Tag: strings.Trim(part.ETag, `"`)})
	}
	if chosen == nil {
		return c, nil, malformedXML("an upload is completed with at least one part")
	}
	return c, chosen, nil
}

func (x *exchange) completeUpload() error {
	c, chosen, err := x.readCompletion()
	if err != nil {
		return err
	}
	whole := &catalog.Assembly{Parts: chosen}
	var upload files.Upload
	x.keepAlive(func() { upload, err = x.Files.FindUpload(x.ctx, x.name(), x.uploadID(), 0, catalog.MaxParts) })
	// Whatever is kept of the upload keeps the shard's whole answer in memory.
	err = cmp.Or(err, httpserver.Reserve(x.r, int64(len(upload.Parts))*listedPartBytes/4))
	var parts []*catalog.Part
	if err == nil {
		parts, err = x.describeWhole(whole, upload, c)
	}
	// An upload that is gone may have been completed by an earlier attempt, whose answer is then repeated.
	if err != nil && !errors.Is(err, files.ErrNoSuchUpload) {
		return err
	}
	asked, request := x.conditions(""), files.Request{Name: x.name(), IdempotencyKey: completionKey(chosen), Stated: x.statedConditions()}
	if request.Conditions, err = guardOriginal(parts, asked); err != nil {
		return err
	}
	var info *catalog.Info
	x.keepAlive(func() { info, err = x.Files.CompleteUpload(x.ctx, request, x.uploadID(), whole) })
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && asked.Met(unmet.Found) {
		return errChangedDuringCopy
	} else if err != nil {
		return explainCondition(asked, err)
	}
	result := struct {
		Location, Bucket, Key, ETag string
		Checksums                   []element
		ChecksumType                string `xml:",omitempty"`
	}{Location: x.location(), Bucket: x.bucket, Key: x.key, ETag: info.ETag(), Checksums: checksumElements(info.Attributes)}
	_, checksum := checksumOf(info.Attributes)
	result.ChecksumType = checksumType(checksum)
	x.showExpiration(info)
	return x.answerDocument("CompleteMultipartUploadResult", result)
}

// completionKey is the idempotency key of all attempts to complete an upload with these parts.
func completionKey(chosen []*catalog.ChosenPart) string {
	sum := sha256.New()
	for _, part := range chosen {
		_, _ = fmt.Fprintf(sum, "%d %d %s", part.Number, len(part.Tag), part.Tag) // A hash takes all.
	}
	return hex.EncodeToString(sum.Sum(nil))
}

func (x *exchange) location() string {
	if x.r.TLS != nil {
		return "https://" + x.r.Host + x.r.URL.EscapedPath()
	}
	return "http://" + x.r.Host + x.r.URL.EscapedPath()
}

// describeWhole checks what the client says of the parts, describes the object that they make, and returns them.
func (x *exchange) describeWhole(whole *catalog.Assembly, upload files.Upload, c completion) ([]*catalog.Part, error) {
	p := planOf(upload.Info)
	attributes, tags := &entry.Attributes{Fields: p.fields, ObjectTags: upload.Info.Attributes.GetObjectTags()}, md5.New()
	var parts []*catalog.Part
	var size int64
	for i, choice := range whole.Parts {
		at, found := slices.BinarySearchFunc(upload.Parts, choice.Number, func(p *catalog.Part, n int64) int { return cmp.Compare(p.Number, n) })
		if !found || upload.Parts[at].Attributes.Tag != choice.Tag || !hasChecksums(upload.Parts[at], c.Part[i].Checksums) {
			return nil, withFields(fmt.Errorf("%w: number %d with that ETag and checksum", files.ErrNoSuchPart, choice.Number),
				"PartNumber", choice.Number, "ETag", choice.Tag)
		}
		part := upload.Parts[at]
		if part.Length < leastPartBytes && i < len(whole.Parts)-1 {
			return nil, withFields(badRequest("EntityTooSmall", "every part but the last has at least %d bytes", leastPartBytes),
				"ProposedSize", part.Length, "MinSizeAllowed", leastPartBytes, "PartNumber", choice.Number, "ETag", choice.Tag)
		}
		tag, _ := hex.DecodeString(choice.Tag) // It is the part's own.
		tags.Write(tag)
		attributes.AddPart(part.Length)
		parts, size = append(parts, part), size+part.Length
	}
	if x.has("X-Amz-Mp-Object-Size") && x.header("X-Amz-Mp-Object-Size") != strconv.FormatInt(size, 10) {
		return nil, invalidRequest("the parts have %d bytes, not x-amz-mp-object-size", size)
	}
	attributes.Tag = fmt.Sprintf("%x-%d", tags.Sum(nil), len(parts))
	whole.Attributes, whole.CopyOf, whole.Verbatim = attributes, commonSource(parts), isVerbatim(parts, size)
	return parts, cmp.Or(checkPieces(parts), x.sumWhole(attributes, p, c, parts))
}

func hasChecksums(part *catalog.Part, declared []element) bool {
	a, value := checksumOf(part.Attributes)
	return !slices.ContainsFunc(declared, func(e element) bool {
		return e.Text != "" && (e.XMLName.Local != "Checksum"+string(a) || e.Text != value)
	})
}

// sumWhole adds the checksum that the upload was begun with, and holds the client's against it.
func (x *exchange) sumWhole(attributes *entry.Attributes, p plan, c completion, parts []*catalog.Part) error {
	unusual := func(part *catalog.Part) bool { a, _ := checksumOf(part.Attributes); return a != defaultAlgorithm }
	if p.algorithm == "" && !slices.ContainsFunc(parts, unusual) {
		p.algorithm, p.checksumType = defaultAlgorithm, fullObject
	}
	if cmp.Or(c.algorithm, p.algorithm) != p.algorithm || cmp.Or(x.header(typeField), p.checksumType) != p.checksumType {
		return invalidRequest("the upload was not begun with this kind of checksum")
	}
	var sum string
	switch p.checksumType {
	case fullObject:
		sum = p.algorithm.ofContent(parts)
	case composite:
		sum = p.algorithm.ofChecksums(parts)
	default:
		return nil
	}
	if bare, _, _ := strings.Cut(sum, "-"); c.checksum != "" && c.checksum != sum && c.checksum != bare {
		return badRequest("BadDigest", "the parts do not have that %s", p.algorithm)
	}
	attributes.Sums = []*entry.Field{{Name: string(p.algorithm), Value: sum}}
	return nil
}
