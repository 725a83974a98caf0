package s3api

import (
	"cmp"
	"errors"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/files"
	"fernhill.example/quarry/internal/keyring"
)

// request begins a change to the path's object. The AWS SDKs give all attempts at one
// call the same invocation id, so one whose answer was lost is not applied twice.
func (x *exchange) request(verb catalog.Verb) *files.Request {
	return &files.Request{Verb: verb, Name: x.name(), IdempotencyKey: x.header("Amz-Sdk-Invocation-Id")}
}

// attach makes a body the request's, and has it verified and labelled before it is committed.
func (b *body) attach(request *files.Request, label func() *entry.Label) {
	request.Body, request.Length = b, b.length
	request.Verify = func() (*entry.Label, error) {
		if err := b.verify(); err != nil {
			return nil, err
		}
		return label(), nil
	}
}

func (x *exchange) put() error {
	fields, tier, err := x.attributes()
	if err != nil {
		return err
	}
	b, err := x.openBody("")
	if err != nil {
		return err
	}
	info, err := x.store(b, fields, tier, x.conditions(""))
	if err != nil {
		return err
	}
	x.showWritten(info)
	x.showObjectChecksum(b.label(nil))
	return nil
}

// store replaces the path's object.
func (x *exchange) store(b *body, fields []*entry.Field, tier entry.Tier, conditions *catalog.Conditions) (*catalog.Info, error) {
	request := x.request(catalog.Verb_VERB_PUT)
	request.Tier, request.Conditions = tier, conditions
	b.attach(request, func() *entry.Label { return b.label(fields) })
	info, err := x.Files.Change(x.ctx, request)
	return info, x.explainCondition(request.Name, conditions, b.explain(err))
}

func (x *exchange) showWritten(info *catalog.Info) {
	x.showVersion(info)
	x.w.Header().Set("X-Amz-Object-Size", strconv.FormatInt(info.Size, 10))
}

func (x *exchange) append() error {
	offset, err := wholeNumber("x-amz-write-offset-bytes", x.header("X-Amz-Write-Offset-Bytes"))
	if err != nil {
		return err
	}
	request := x.request(catalog.Verb_VERB_APPEND)
	request.Conditions = x.conditions("")
	request.Conditions.Size = &offset
	label, err := x.labelOfAppend(request, offset)
	if err != nil {
		return err
	}
	b, err := x.openBody("")
	if err != nil {
		return err
	}
	b.attach(request, func() *entry.Label { return label })
	info, err := x.Files.Change(x.ctx, request)
	if errors.Is(err, files.ErrConditionFailed) {
		return x.explainOffset(offset)
	} else if err != nil {
		return b.explain(err)
	}
	x.showWritten(info)
	x.showChecksum(b.label(nil))
	return nil
}

// labelOfAppend lets the append at offset 0 give an object attributes. Later ones may only repeat them.
func (x *exchange) labelOfAppend(request *files.Request, offset int64) (*entry.Label, error) {
	fields, tier, err := x.attributes()
	if err != nil || fields == nil && !x.has("X-Amz-Storage-Class") {
		return nil, err
	}
	if err := x.caller.Allow(keyring.Write, x.bucket); err != nil {
		return nil, err
	}
	if offset == 0 {
		request.Tier = tier
		return &entry.Label{Fields: fields}, nil
	}
	info, err := x.Files.Stat(x.ctx, x.name())
	if err != nil {
		return nil, err
	}
	isNew := func(f *entry.Field) bool { return !slices.ContainsFunc(info.Label.GetFields(), f.EqualVT) }
	if slices.ContainsFunc(fields, isNew) || x.has("X-Amz-Storage-Class") && tier != info.Tier {
		return nil, invalidRequest("an append cannot change an object's headers, metadata or storage class")
	}
	return nil, nil
}

// explainOffset is explainCondition for an append. An object that has gone since
// counts as missing only if that would have refused the append too.
func (x *exchange) explainOffset(offset int64) error {
	conditions := x.conditions("")
	switch info, err := x.Files.Stat(x.ctx, x.name()); {
	case errors.Is(err, files.ErrNotFound) && (offset > 0 || conditions.Match != nil):
		return err
	case err == nil && !conditions.Hold(info):
		return files.ErrConditionFailed
	}
	return badRequest("InvalidWriteOffset", "the offset is not the object's size")
}

// rename takes its source as /bucket/key. Clients also leave out the first slash, or the
// bucket too, and then mean this bucket.
func (x *exchange) rename() error {
	source, err := url.PathUnescape(x.header("X-Amz-Rename-Source"))
	if err != nil {
		return invalidArgument("x-amz-rename-source is not URL-encoded")
	}
	source, absolute := strings.CutPrefix(source, "/")
	if !absolute {
		source = x.bucket + "/" + strings.TrimPrefix(source, x.bucket+"/")
	}
	if err := x.caller.Allow(keyring.Write, entry.BucketOf(source)); err != nil {
		return err
	}
	request := x.request(catalog.Verb_VERB_RENAME)
	request.Name, request.Destination = source, x.name()
	request.Conditions, request.DestinationConditions = x.conditions("x-amz-rename-source-"), x.conditions("")
	request.IdempotencyKey = cmp.Or(x.header("X-Amz-Client-Token"), request.IdempotencyKey)
	_, err = x.Files.Change(x.ctx, request)
	return err
}
