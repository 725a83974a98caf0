package buckets

import (
	"context"
	"fmt"
	"slices"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/protocol"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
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

// checkS3Settings is the gate of the settings that come from S3. It returns the change that may be sent.
func (s *Service) checkS3Settings(ctx context.Context, change *entry.BucketSettings) (*entry.BucketSettings, error) {
	const version = max(protocol.PublicAccessBlocks, protocol.CORSRules, protocol.S3Documents)
	if (&entry.BucketSettings{S3Documents: change.GetS3Documents()}).SizeVT() > maxDocumentBytes {
		return nil, fmt.Errorf("%w: a bucket keeps at most %d bytes of S3's documents. A lifecycle needs none if each rule has a Filter with a Prefix, and no action on versions",
			files.ErrInvalid, maxDocumentBytes)
	}
	if change == nil || change.PublicAccessBlock == nil && !change.DropsCorsRules && len(change.CorsRules)+len(change.S3Documents) == 0 || s.meta.Roster().Allows(version) {
		return change, nil
	}
	current, err := s.meta.RefreshRosterFor(ctx, keyring.From(ctx).FlowKey())
	if err != nil || current.Allows(version) {
		return change, err
	}
	isGiven := func(document *entry.Field) bool { return document.Value != "" }
	if change.PublicAccessBlock.SizeVT() > 0 || len(change.CorsRules) > 0 || slices.ContainsFunc(change.S3Documents, isGiven) {
		return nil, fmt.Errorf(`%w: storing this setting needs version %d of the cluster: replace the program of every node, and run "quarry upgrade finish"`,
			roster.ErrRefused, version)
	}
	change = change.CloneVT() // It only removes what no bucket has yet.
	if change.PublicAccessBlock, change.S3Documents, change.DropsCorsRules = nil, nil, false; change.SizeVT() == 0 {
		return nil, nil
	}
	return change, nil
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
