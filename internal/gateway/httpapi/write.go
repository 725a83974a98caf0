package httpapi

import (
	"slices"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// change completes a request from what all writes share, and carries it out.
func (x *exchange) change(request *files.Request) error {
	if err := x.describeChange(request); err != nil {
		return err
	}
	return x.carryOut(request)
}

func (x *exchange) describeChange(request *files.Request) (err error) {
	request.Name = x.name
	request.IdempotencyKey, _ = x.header(keyHeader)
	if request.Conditions, err = x.conditions(); err != nil {
		return err
	}
	if c := request.Conditions; c != nil && request.Destination != "" {
		request.DestinationConditions, c.NoneMatch = &catalog.Conditions{NoneMatch: c.NoneMatch}, nil
	}
	x.addDestinationConditions(request)
	return x.addOnlyName(request)
}

func (x *exchange) carryOut(request *files.Request) error {
	info, err := x.Files.Serve(x.ctx, request)
	return x.showChange(request, info, err)
}

// showChange answers a request that has succeeded, and passes an error on.
func (x *exchange) showChange(request *files.Request, info *catalog.Info, err error) error {
	if err != nil {
		return err
	}
	switch request.Verb {
	case catalog.Verb_VERB_DELETE:
		x.answerNoContent()
		return nil
	case catalog.Verb_VERB_APPEND:
		httpserver.Fields{To: x.w}.AddNumber("Quarry-Offset", uint64(info.Offset))
	}
	x.showVersion(info)
	return nil
}

func (x *exchange) withBody(verb catalog.Verb) *files.Request {
	request := new(files.Request)
	x.addBody(request, verb)
	return request
}

func (x *exchange) addBody(request *files.Request, verb catalog.Verb) {
	request.Verb, request.Body, request.Length, request.Arrived = verb, x.r.Body, x.r.ContentLength, httpserver.BodyArrived(x.r)
	if x.digests != nil {
		request.Verify = func() (*entry.Attributes, error) { return nil, x.digests.Verify() }
	}
}

// create carries out a request that may make a new file.
func (x *exchange) create(request *files.Request) error {
	if err := x.describeNewFile(request); err != nil {
		return err
	}
	return x.change(request)
}

func (x *exchange) describeNewFile(request *files.Request) (err error) {
	if request.Expiry, err = x.expiry(); err == nil {
		request.Fields, err = x.description(request.Verb)
	}
	return err
}

// longestBufferedPut is what a client surely has at hand. A longer body may come from a source that pauses.
const longestBufferedPut = 1 << 20

func (x *exchange) put() error {
	if x.r.ContentLength < 0 || x.r.ContentLength > longestBufferedPut {
		httpserver.AllowPauses(x.r)
	}
	if x.growsWhileItArrives() {
		return x.putStream()
	} else if x.lender != nil {
		return errNoToken
	}
	request := x.withBody(catalog.Verb_VERB_PUT)
	request.KeepMD5 = true
	if err := x.create(request); !x.upload.HasLent() {
		return err
	}
	return nil
}

func (x *exchange) overwrite() (err error) {
	if x.encoding() != "" {
		return errEncodedOverwrite
	}
	request := x.withBody(catalog.Verb_VERB_OVERWRITE)
	if request.Offset, err = x.number("offset", 0); err != nil {
		return err
	}
	return x.edit(request)
}

func (x *exchange) truncate() error {
	size, err := x.number("truncate", 0)
	if err != nil {
		return err
	}
	if err := x.digests.Verify(); err != nil { // Its sender thinks that bytes are stored, unless it is the digest of none.
		return err
	}
	return x.edit(&files.Request{Verb: catalog.Verb_VERB_TRUNCATE, Offset: size})
}

func (x *exchange) delete() error { return x.change(&files.Request{Verb: catalog.Verb_VERB_DELETE}) }

func (x *exchange) setExpiry() error {
	expiry, err := x.expiry()
	if err != nil {
		return err
	}
	if expiry == nil {
		return invalid("?expiry needs Quarry-TTL or Quarry-Expires-At")
	}
	x.audit.Describe(describeExpiry(expiry))
	return x.change(&files.Request{Verb: catalog.Verb_VERB_SET_EXPIRY, Expiry: expiry})
}

func (x *exchange) setTier() error {
	tier := slices.Index(tierNames, x.query.Get("tier"))
	if tier < 0 {
		return invalid("tier is %s", strings.Join(tierNames, " or "))
	}
	return x.change(&files.Request{Verb: catalog.Verb_VERB_SET_TIER, Tier: entry.Tier(tier)})
}

func (x *exchange) link() error {
	return x.giveName(catalog.Verb_VERB_LINK, x.query.Get("link"))
}

func (x *exchange) rename() error {
	return x.giveName(catalog.Verb_VERB_RENAME, x.query.Get("rename"))
}

func (x *exchange) giveName(verb catalog.Verb, destination string) error {
	if err := x.caller.Allow(keyring.Write, destination); err != nil {
		return err
	}
	return x.change(&files.Request{Verb: verb, Destination: destination})
}

func (x *exchange) repack() error {
	conditions, err := x.conditions()
	if err != nil {
		return err
	}
	info, err := x.Files.Stat(x.ctx, x.name)
	if err != nil {
		return err
	}
	if !conditions.Met(info) {
		return files.ErrConditionFailed
	}
	if err := x.Repacker.File(x.ctx, info); err != nil {
		return err
	}
	x.showVersion(info)
	return nil
}
