package s3api

import (
	"cmp"
	"strconv"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// idempotencyKey is the invocation id, which the AWS SDKs give all attempts at one
// call alike, so that one whose answer was lost is not applied twice. A key as in the HTTP API comes first.
func (x *exchange) idempotencyKey() string {
	return cmp.Or(x.header("Idempotency-Key"), x.header("Amz-Sdk-Invocation-Id"))
}

// request begins a change to the path's object.
func (x *exchange) request(verb catalog.Verb) *files.Request {
	request := &files.Request{Verb: verb, Name: x.name(), IdempotencyKey: x.idempotencyKey()}
	if x.has("X-Amz-Copy-Source") {
		request.Stated = x.statedConditions()
	}
	return request
}

// attach makes a body the request's, and has it verified and given its attributes before the commit.
func (b *body) attach(request *files.Request, attributes func() *entry.Attributes) {
	request.Body, request.Length, request.Arrived = b, b.length, b.arrived
	request.Verify = func() (*entry.Attributes, error) {
		if err := b.verify(); err != nil {
			return nil, err
		}
		return attributes(), nil
	}
}

func (x *exchange) put() error {
	said, tier, err := x.requestedAttributes()
	if err != nil {
		return err
	}
	b, err := x.openBody("")
	if err != nil {
		return err
	}
	info, err := x.store(b, said, tier, x.conditions(""))
	if err != nil {
		return err
	}
	x.showWritten(info)
	x.showObjectChecksum(b.attributes(nil))
	return nil
}

// store replaces the path's object, and gives it the fields and the tags that were said.
func (x *exchange) store(b *body, said *entry.Attributes, tier entry.Tier, conditions *catalog.Conditions) (*catalog.Info, error) {
	request := x.request(catalog.Verb_VERB_PUT)
	request.Tier, request.Conditions = tier, conditions
	b.attach(request, func() *entry.Attributes { return b.attributes(said.Fields).WithTags(said.ObjectTags) })
	info, err := x.Files.Serve(x.ctx, request)
	return info, explainCondition(conditions, b.explain(err))
}

func (x *exchange) showWritten(info *catalog.Info) {
	x.showVersion(info)
	x.w.Header().Set("X-Amz-Object-Size", strconv.FormatInt(info.Size, 10))
}
