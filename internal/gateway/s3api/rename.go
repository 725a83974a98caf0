package s3api

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

func (x *exchange) rename() error {
	if x.r.ContentLength != 0 {
		return invalidRequest("a rename has no body")
	}
	request := x.request(catalog.Verb_VERB_RENAME)
	request.IdempotencyKey = cmp.Or(x.header("X-Amz-Client-Token"), request.IdempotencyKey)
	source, err := x.renameSource()
	if err != nil {
		return err
	}
	if err := x.caller.Allow(keyring.Write, source); err != nil {
		return err
	}
	request.Name, request.Destination = source, x.name()
	request.Conditions, request.DestinationConditions = x.conditions("x-amz-rename-source-"), x.conditions("")
	_, err = x.Files.RenameTo(x.ctx, request)
	if errors.Is(err, files.ErrNotFound) && strings.HasPrefix(source, x.bucket+"/"+x.bucket+"/") {
		err = fmt.Errorf("%w: a source is a key of this bucket, or /bucket/key with a first slash", err)
	}
	if bucket, key, _ := strings.Cut(source, "/"); errors.Is(err, files.ErrNotFound) {
		return withFields(err, "BucketName", bucket, "Key", key)
	}
	return err
}

// renameSource takes /bucket/key, or else a key of this bucket. What it means must not depend
// on which objects exist, or a rename that is run twice would move two of them.
func (x *exchange) renameSource() (string, error) {
	given, err := unescapeSource(x.header("X-Amz-Rename-Source"))
	if err != nil {
		return "", err
	}
	if name, absolute := strings.CutPrefix(given, "/"); absolute {
		return name, nil
	}
	return x.bucket + "/" + given, nil
}
