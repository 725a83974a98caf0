package s3api

import (
	"cmp"
	"errors"
	"net/url"
	"strings"
	"unicode/utf8"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

func (x *exchange) rename() error {
	request := x.request(catalog.Verb_VERB_RENAME)
	request.IdempotencyKey = cmp.Or(x.header("X-Amz-Client-Token"), request.IdempotencyKey)
	source, err := x.renameSource(request.IdempotencyKey)
	if err != nil {
		return err
	}
	if err := x.caller.Allow(keyring.Write, entry.BucketOf(source)); err != nil {
		return err
	}
	request.Name, request.Destination = source, x.name()
	request.Conditions, request.DestinationConditions = x.conditions("x-amz-rename-source-"), x.conditions("")
	_, err = x.Files.Change(x.ctx, request)
	return err
}

// renameSource takes /bucket/key, or else a key of this bucket. Some clients write
// bucket/key, which is understood only if no object has that as its key.
func (x *exchange) renameSource(idempotencyKey string) (string, error) {
	given, err := url.PathUnescape(x.header("X-Amz-Rename-Source"))
	if err != nil || !utf8.ValidString(given) {
		return "", invalidArgument("x-amz-rename-source is not URL-encoded UTF-8")
	}
	if name, absolute := strings.CutPrefix(given, "/"); absolute {
		return name, nil
	}
	name := x.bucket + "/" + given
	if entry.BucketOf(given) != x.bucket || given == x.bucket {
		return name, nil
	}
	switch _, err := x.Files.Stat(x.ctx, name); {
	case errors.Is(err, files.ErrNotFound), errors.Is(err, files.ErrLongKey) && len(given) <= len(x.bucket)+1+files.MaxKeyBytes:
		name = given
	case err != nil:
		return "", err
	}
	// A retry finds the first attempt's source gone, and must not go on to the other one.
	return x.Files.FirstChoice(x.ctx, x.name(), "the source "+given, idempotencyKey, name)
}
