package s3api

import (
	"errors"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

func (x *exchange) append() error {
	offset, err := parseNumber("x-amz-write-offset-bytes", x.header("X-Amz-Write-Offset-Bytes"))
	if err != nil {
		return err
	}
	request := x.request(catalog.Verb_VERB_APPEND)
	request.VerbOfURL, request.Conditions = catalog.Verb_VERB_PUT, x.conditions("")
	request.Conditions.Size = &offset
	attributes, err := x.attributesOfAppend(request, offset)
	if err != nil {
		return err
	}
	b, err := x.openBody("")
	if err != nil {
		return err
	}
	b.attach(request, func() *entry.Attributes { return attributes })
	info, err := x.Files.Change(x.ctx, request)
	if unmet, ok := errors.AsType[*files.UnmetError](err); ok {
		return x.explainAppend(unmet.Found)
	} else if err != nil {
		return b.explain(err)
	}
	x.showWritten(info)
	x.showChecksum(b.attributes(nil))
	return nil
}

// attributesSaid returns nil for an append that has nothing to be compared with its object.
func (x *exchange) attributesSaid() (*entry.Attributes, entry.Tier, error) {
	said, tier, err := x.requestedAttributes()
	if err != nil || said.Fields == nil && said.ObjectTags == nil && !x.has("X-Amz-Storage-Class") {
		return nil, tier, err
	}
	return said, tier, nil
}

// attributesOfAppend lets the append that creates an object give it attributes. Later ones may only repeat them.
func (x *exchange) attributesOfAppend(request *files.Request, offset int64) (*entry.Attributes, error) {
	said, tier, err := x.attributesSaid()
	if said == nil {
		return nil, err
	}
	if err := x.caller.Allow(keyring.Write, x.name()); err != nil {
		return nil, err
	}
	var first *entry.Attributes
	if offset == 0 { // A repeat must ask for the same, although it finds the object.
		first, request.Tier = said, tier
	}
	info, err := x.Files.Stat(x.ctx, x.name())
	if offset == 0 && (errors.Is(err, files.ErrNotFound) || info.GetSize() > 0) {
		return first, nil
	} else if err != nil {
		return nil, err
	}
	isNew := func(f *entry.Field) bool { // One that describes the content was dropped by the second append.
		return !f.DescribesContent() && !slices.ContainsFunc(info.Attributes.GetFields(), f.EqualVT)
	}
	newTags := said.ObjectTags != nil && !said.ObjectTags.EqualVT(info.Attributes.GetObjectTags())
	if slices.ContainsFunc(said.Fields, isNew) || newTags || x.has("X-Amz-Storage-Class") && tier != info.Tier {
		return nil, invalidRequest("an append cannot change an object's headers, metadata, tags or storage class")
	}
	return first, nil
}

// explainAppend tells apart what S3 has different codes for, by the object that refused an append.
func (x *exchange) explainAppend(found *catalog.Info) error {
	switch {
	case found == nil:
		return files.ErrNotFound
	case !x.conditions("").Met(found):
		return files.ErrConditionFailed
	}
	return badRequest("InvalidWriteOffset", "the offset is not the object's size")
}
