package buckets

import (
	"context"
	"fmt"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/roster"
)

// These name a bucket's S3 documents.
const (
	AccelerateDocument = "accelerate"
	LifecycleDocument  = "lifecycle"
	OwnershipDocument  = "ownershipControls"
	// SmallestColdDocument is the value of a header that came with the lifecycle.
	SmallestColdDocument = "transitionDefaultMinimumObjectSize"
	VersioningDocument   = "versioning"
)

// maxDocumentBytes has room for a lifecycle of the most rules, and leaves some for other buckets.
const maxDocumentBytes = entry.MaxSettingsBytes / 2

// S3Documents lists them all.
var S3Documents = []string{AccelerateDocument, LifecycleDocument, OwnershipDocument, SmallestColdDocument, VersioningDocument}

func checkS3Documents(change *entry.BucketSettings) error {
	if (&entry.BucketSettings{S3Documents: change.GetS3Documents()}).SizeVT() > maxDocumentBytes {
		return fmt.Errorf("%w: a bucket keeps at most %d bytes of S3's documents. A lifecycle needs none if each rule has a Filter with a Prefix, and no action on versions",
			files.ErrInvalid, maxDocumentBytes)
	}
	return nil
}

// SettingsBytes is about the memory of a document that is made of a bucket's settings, which may be nil.
func SettingsBytes(settings *entry.BucketSettings) int64 { return 8 * int64(settings.SizeVT()) }

// ErrPublic is the roster.ErrRefused for a block that would have to close a prefix.
var ErrPublic = fmt.Errorf("%w: a bucket with public prefixes cannot block public access", roster.ErrRefused)

// errBlocked explains a call that would break a block on public access.
func errBlocked(call Call) error {
	if call.Settings.PublicAccessBlock != nil && call.Settings.PublicPrefixes == nil {
		return fmt.Errorf(`%w: close them first, with "quarry bucket settings %s --public-prefix none"`, ErrPublic, call.Bucket)
	}
	return fmt.Errorf(`%w: a bucket that blocks public access can have no public prefix: lift the block first, with "quarry bucket settings %s --block-public-access=false"`,
		roster.ErrRefused, call.Bucket)
}

// SettingsUnlessCutOff is for settings that decide nothing. Like FindUnlessCutOff, it goes by the gateway's copy while the root group does not answer.
func (s *Service) SettingsUnlessCutOff(ctx context.Context, bucket string) (*entry.BucketSettings, error) {
	err := s.FindUnlessCutOff(ctx, bucket)
	return s.meta.Roster().GetRuleSet().SettingsOf(bucket), err
}
