package s3api

import (
	"cmp"
	"net/url"
	"strings"

	"fernhill.example/quarry/internal/catalog"
	"fernhill.example/quarry/internal/entry"
	"fernhill.example/quarry/internal/keyring"
)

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
