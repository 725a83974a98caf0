package s3api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// To copy an object onto itself is S3's only way to change its metadata or storage class.
// The client does not mean to make a new object, so the expiry must stay as it is.

// longestCopy is the most that S3 copies in one request. The checksum of more can take days, so it ends if its client leaves.
const longestCopy = 5 << 30

// isDestination reports whether the request's path leads to the source's file, under any name.
func (x *exchange) isDestination(from *source) (bool, error) {
	if from.name == x.name() {
		return true, nil
	}
	info, err := x.Files.Stat(x.ctx, x.name())
	if errors.Is(err, files.ErrNotFound) {
		return false, nil
	}
	return info.GetFile() == from.info.File, err
}

// copyOntoItself writes no byte. With nil attributes the object keeps its metadata, and
// without an algorithm its checksum. The tags count only if the request says that they replace.
func (x *exchange) copyOntoItself(from *source, attributes *entry.Attributes, tags *entry.ObjectTags, tier entry.Tier, a algorithm) error {
	if !x.conditions("").Met(from.info) {
		return x.bindRefusal(files.ErrConditionFailed, 0)
	}
	request := x.request(catalog.Verb_VERB_SET_ATTRIBUTES)
	request.Tier, request.Conditions = tier, &catalog.Conditions{File: &from.info.File}
	if a != "" || x.hasConditions() || attributes == nil && x.replacesTags() { // Then it depends on the content that was found.
		request.Conditions.Match = []string{from.info.ETag()}
	}
	fields, keepsFields := attributes.GetFields(), attributes == nil
	if x.replacesTags() {
		attributes = &entry.Attributes{Fields: fields, KeepsFields: keepsFields, ObjectTags: cmp.Or(tags, &entry.ObjectTags{})}
	}
	if request.Attributes = attributes; a != "" {
		if from.length > longestCopy {
			defer context.AfterFunc(httpserver.Connection(x.r), func() { _ = from.Close() })() // That cannot fail.
		}
		request.Prepare = func() (*entry.Attributes, error) {
			b := newBody(from, from.length, a)
			if _, err := io.CopyN(x.Files.Computing(x.ctx, b.checksum), from, from.length); err != nil {
				return nil, err
			}
			return &entry.Attributes{Fields: fields, KeepsFields: keepsFields, Sums: b.attributes(nil).Sums, ObjectTags: attributes.GetObjectTags()}, nil
		}
	}
	var info *catalog.Info
	var err error
	x.keepAlive(func() { info, err = x.Files.Change(x.ctx, request) })
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && x.conditions("").Met(unmet.Found) && x.conditions("x-amz-copy-source-").Met(unmet.Found) {
		return errChangedDuringCopy
	} else if err != nil {
		return err
	}
	_, sum := checksumOf(info.Attributes)
	x.showExpiration(info)
	return x.answerDocument("CopyObjectResult", copyResult{info.ETag(), timestamp(info.ChangedAt()), checksumElements(info.Attributes), checksumType(sum)})
}

func (x *exchange) hasConditions() bool {
	return slices.ContainsFunc(strings.Fields(matchHeaders+sourceHeaders), x.has)
}

// Clients copy a large object in parts. Each such part notes its source in these fields.
const (
	// sourceField is the source's file.
	sourceField = "copied from"
	// originalField is the source's ETag, if the source is the object that the upload is to replace.
	originalField = "copied version"
	// labelsField is the LabelsDigest of that object.
	labelsField = "copied labels"
	// endField is there if the client knows where that object ends: it has copied the last byte, or has named the ETag.
	endField = "knows the end"
	// placeField is where in that object the part begins, and the object's size.
	placeField = "copied at"
	// pieceField is there if the part is a range of its source. It has a digest of
	// the source's name, and what stays the same for as long as its bytes do.
	pieceField = "piece of"
	// namedField is there if the client has named the ETag of that range's source.
	namedField = "names its version"
)

var errChangedDuringCopy = problem.New(http.StatusConflict, "ConditionalRequestConflict", "the object changed during the copy: try again")

// noteSource returns the fields of a part that is copied from a range of a source.
func (x *exchange) noteSource(from *source, part files.Range) ([]*entry.Field, error) {
	fields := []*entry.Field{{Name: sourceField, Value: strconv.FormatUint(from.info.File, 10)}}
	named := slices.Contains(x.conditions("x-amz-copy-source-").Match, from.info.ETag())
	if x.has("X-Amz-Copy-Source-Range") {
		name := sha256.Sum256([]byte(from.name))
		fields = append(fields, &entry.Field{Name: pieceField, Value: fmt.Sprintf("%x %d/%d", name[:8], from.info.File, from.info.RewriteVersion)})
		if named {
			fields = append(fields, &entry.Field{Name: namedField, Value: "yes"})
		}
	}
	if ontoItself, err := x.isDestination(from); err != nil || !ontoItself {
		return fields, err
	}
	fields = append(fields, &entry.Field{Name: originalField, Value: from.info.ETag()}, &entry.Field{Name: placeField, Value: place(part.From, from.info.Size)})
	fields = append(fields, &entry.Field{Name: labelsField, Value: strconv.FormatUint(from.info.Attributes.LabelsDigest(from.info.Tier), 10)})
	if part.To >= from.info.Size || named {
		fields = append(fields, &entry.Field{Name: endField, Value: "yes"})
	}
	return fields, nil
}

// checkPieces refuses to join pieces of two versions of one source, which would make an object that never was,
// unless the client has named the version of each. One source is one name, and also one file under any name.
func checkPieces(parts []*catalog.Part) error {
	type pieces struct {
		version        string
		mixed, unnamed bool
	}
	sources := map[string]pieces{}
	for _, part := range parts {
		name, version, isPiece := strings.Cut(part.Attributes.Field(pieceField), " ")
		if !isPiece {
			continue
		}
		for _, source := range []string{"name " + name, "file " + part.Attributes.Field(sourceField)} {
			p := sources[source]
			p.version = cmp.Or(p.version, version)
			p.mixed, p.unnamed = p.mixed || p.version != version, p.unnamed || part.Attributes.Field(namedField) == ""
			if sources[source] = p; p.mixed && p.unnamed {
				return errChangedDuringCopy
			}
		}
	}
	return nil
}

// guardOriginal returns the conditions of a completion. An upload with parts of the object that it replaces
// may replace only the version that they were copied from, or it would undo what was written since.
func guardOriginal(parts []*catalog.Part, asked *catalog.Conditions) (*catalog.Conditions, error) {
	var original *catalog.Info
	var labels uint64
	mayCutOff := true
	for _, part := range parts {
		tag := strings.Trim(part.Attributes.Field(originalField), `"`)
		if mayCutOff = mayCutOff && tag != "" && part.Attributes.Field(endField) == ""; tag == "" {
			continue
		}
		file, _ := strconv.ParseUint(part.Attributes.Field(sourceField), 10, 64)  // noteSource wrote it.
		noted, _ := strconv.ParseUint(part.Attributes.Field(labelsField), 10, 64) // Zero if it was copied before an upgrade.
		if labels = cmp.Or(labels, noted); original == nil {
			original = &catalog.Info{File: file, Tag: tag}
		} else if original.File != file || original.Tag != tag || noted != 0 && noted != labels {
			return nil, errChangedDuringCopy
		}
	}
	switch {
	case original == nil: // A link or a rename may since have made a source that object.
		return &catalog.Conditions{Match: asked.Match, NoneMatch: asked.NoneMatch, OtherThan: sourcesOf(parts)}, nil
	case !asked.Met(original):
		return nil, files.ErrConditionFailed
	case mayCutOff && !slices.Contains(asked.Match, original.ETag()): // The client may have taken the size before an append.
		return nil, problem.New(http.StatusConflict, "ConditionalRequestConflict",
			"the object is longer than its copy: try again, or to shorten it, copy its parts with x-amz-copy-source-if-match")
	}
	return &catalog.Conditions{File: &original.File, Match: []string{original.ETag()}, Labels: labels}, nil
}

func place(offset, size int64) string { return fmt.Sprint(offset, "/", size) }

// isVerbatim reports whether some parts are the whole of the object that they replace, in its order.
func isVerbatim(parts []*catalog.Part, size int64) bool {
	offset := int64(0)
	for _, part := range parts {
		if part.Attributes.Field(placeField) != place(offset, size) {
			return false
		}
		offset += part.Length
	}
	return true
}

// commonSource returns the file that all of some parts were copied from, or zero.
func commonSource(parts []*catalog.Part) uint64 {
	source := parts[0].Attributes.Field(sourceField)
	if slices.ContainsFunc(parts, func(p *catalog.Part) bool { return p.Attributes.Field(sourceField) != source }) {
		return 0
	}
	file, _ := strconv.ParseUint(source, 10, 64) // Zero if they were uploaded.
	return file
}

// sourcesOf returns the files that some parts were copied from.
func sourcesOf(parts []*catalog.Part) (sources []uint64) {
	for _, part := range parts {
		if file, err := strconv.ParseUint(part.Attributes.Field(sourceField), 10, 64); err == nil {
			sources = append(sources, file)
		}
	}
	slices.Sort(sources)
	return slices.Compact(sources)
}
