package s3api

import (
	"cmp"
	"errors"
	"io"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// source is one version of an object, as a stream. It must be closed.
type source struct {
	io.Reader
	io.Closer
	name   string
	info   *catalog.Info
	length int64
	// noteServed must succeed before the bytes are stored elsewhere.
	noteServed func() error
}

// unescapeSource decodes the header that names the source of a copy or a rename. Some clients mean a
// space by a "+", and others a plus. In a path or a query the signature shows which, but here it does not.
func unescapeSource(escaped string) (string, error) {
	name, err := url.PathUnescape(escaped)
	if err != nil || !utf8.ValidString(name) || strings.Contains(escaped, "+") {
		return "", invalidArgument("a source is URL-encoded UTF-8, with %%2B for a plus and %%20 for a space")
	}
	return name, nil
}

// copySource returns the name in x-amz-copy-source.
func (x *exchange) copySource() (string, error) {
	escaped, version, _ := strings.Cut(x.header("X-Amz-Copy-Source"), "?versionId=")
	name, err := unescapeSource(escaped)
	if err != nil {
		return "", err
	}
	name = strings.TrimPrefix(name, "/")
	bucket, key, _ := strings.Cut(name, "/")
	switch {
	case bucket == "" || key == "":
		return "", badArgument("x-amz-copy-source", escaped, "x-amz-copy-source is bucket/key, URL-encoded")
	case !isOnlyVersion(version):
		return "", notImplemented("versions")
	}
	return name, nil
}

// openSource starts to read what x-amz-copy-source names, if the caller may.
func (x *exchange) openSource(part files.Range) (*source, error) {
	name, err := x.copySource()
	if err != nil {
		return nil, err
	}
	if x.r.ContentLength != 0 {
		return nil, invalidRequest("a copy has no body")
	}
	if err := x.caller.Allow(keyring.Read, name); err != nil {
		return nil, err
	}
	reader, err := x.Files.Open(x.ctx, name, part)
	if err != nil {
		bucket, key, _ := strings.Cut(name, "/")
		return nil, withFields(err, "BucketName", bucket, "Key", key)
	}
	info, err := x.judgeSource(reader.Info)
	if err != nil {
		reader.Close()
		return nil, err
	}
	from, to := io.Pipe()
	part = part.Within(info.Size)
	s := &source{io.LimitReader(from, part.To-part.From), from, name, info, part.To - part.From, nil}
	s.noteServed = func() error { return x.noteServed(name, reader, info, "x-amz-copy-source-") }
	go func() {
		defer reader.Close()
		_, err := reader.WriteTo(to)
		to.CloseWithError(err)
	}()
	return s, nil
}

// judgeSource returns the version to copy, if it meets the conditions. A part may come from an earlier one, as a range may.
func (x *exchange) judgeSource(info *catalog.Info) (*catalog.Info, error) {
	const prefix = "x-amz-copy-source-"
	c := httpheader.ParseReadConditions(x.r.Header, prefix)
	if x.query.Has("uploadId") {
		info = cmp.Or(c.Earlier(info), info)
	}
	if c.ModifiedSince != nil { // A change within that second is in doubt. A read is then answered, but a copy is refused.
		c.ModifiedSince = new(c.ModifiedSince.Add(time.Second))
	}
	if unmet := cmp.Or(c.Unmet(info), c.Unchanged(info)); unmet != "" {
		return nil, errUnmet(prefix + unmet)
	}
	return info, nil
}

type copyResult struct {
	ETag, LastModified string
	Checksums          []element
	ChecksumType       string `xml:",omitempty"`
}

func (x *exchange) copy() error {
	said, tier, err := x.requestedAttributes()
	named, namedErr := x.namedAlgorithm()
	directive := cmp.Or(x.header("X-Amz-Metadata-Directive"), "COPY")
	if err := cmp.Or(err, namedErr); err != nil {
		return err
	} else if directive != "COPY" && directive != "REPLACE" {
		return badArgument("x-amz-metadata-directive", directive, "x-amz-metadata-directive is COPY or REPLACE")
	}
	from, err := x.openSource(files.Whole)
	if err != nil {
		return x.bindRefusal(err, 0)
	}
	defer from.Close()
	switch ontoItself, err := x.isDestination(from); {
	case err != nil:
		return err
	case ontoItself && directive == "REPLACE":
		return x.copyOntoItself(from, &entry.Attributes{Fields: said.Fields}, said.ObjectTags, tier, named)
	case from.name == x.name() && named == "" && !x.has("X-Amz-Storage-Class") && !x.replacesTags():
		return invalidRequest("a copy of an object onto itself must change its metadata, tags or storage class")
	case ontoItself:
		return x.copyOntoItself(from, nil, said.ObjectTags, tier, named)
	case directive == "COPY":
		said.Fields = from.info.Attributes.GetFields()
	}
	if !x.replacesTags() {
		said.ObjectTags = from.info.Attributes.GetObjectTags()
	}
	if err := from.noteServed(); err != nil {
		return err
	}
	inherited, _ := checksumOf(from.info.Attributes)
	b := newBody(from, from.length, cmp.Or(named, inherited))
	// If a link or a rename gives the source's file this name meanwhile, its old bytes must not replace it.
	conditions := x.conditions("")
	conditions.OtherThan = []uint64{from.info.File}
	var info *catalog.Info
	x.keepAlive(func() { info, err = x.store(b, said, tier, conditions) })
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok && unmet.Found.GetFile() == from.info.File {
		return errChangedDuringCopy
	} else if err != nil {
		return err
	}
	x.showExpiration(info)
	return x.answerDocument("CopyObjectResult", copyResult{info.ETag(), timestamp(info.ChangedAt()), checksumElements(b.attributes(nil)), fullObject})
}

func (x *exchange) copyPart() error {
	const rangeHeader = "x-amz-copy-source-range"
	part, partial := httpheader.ParseRange(x.header(rangeHeader))
	if x.has(rangeHeader) && (!partial || part.From >= part.To || part.To == entry.MaxSize) {
		return badArgument(rangeHeader, x.header(rangeHeader), "%s is bytes=FIRST-LAST", rangeHeader)
	}
	number, a, err := x.beginPart()
	if err != nil {
		return err
	}
	// Some clients pass the headers of a large copy on to each of its parts.
	if named, err := x.namedAlgorithm(); err != nil {
		return err
	} else if named != "" && named != a {
		return notImplemented("the checksum %s in a part of an upload that was not begun with it", named)
	}
	from, err := x.openSource(part)
	if err != nil {
		return x.bindRefusal(err, number)
	}
	defer from.Close()
	if partial && part.To > from.info.Size {
		return badArgument(rangeHeader, x.header(rangeHeader), "the source has only %d bytes", from.info.Size)
	}
	fields, err := x.noteSource(from, part)
	if err != nil {
		return err
	}
	if err := from.noteServed(); err != nil {
		return x.bindRefusal(err, number)
	}
	b := newBody(from, from.length, a)
	var info *catalog.Info
	x.keepAlive(func() { info, err = x.storePart(b, number, fields) })
	if err != nil {
		return err
	}
	attributes := b.attributes(nil)
	return x.answerDocument("CopyPartResult", copyResult{ETag: quoted(attributes.Tag), LastModified: timestamp(info.ChangedAt()), Checksums: checksumElements(attributes)})
}
