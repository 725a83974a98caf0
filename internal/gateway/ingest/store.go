package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// lastingRefusals are those of a file that no retry would change. To fail the request
// for one would make its shipper repeat it for ever, so they cost only that file's records.
var lastingRefusals = []error{files.ErrEncodedFile, files.ErrTooLarge, keyring.ErrForbidden}

// store appends the batch's pieces, in rounds that keep to the bounds of files.AppendAll, or have one long line.
// It stops after a round that has failed, so that no piece overtakes an earlier one of its file.
func (a *attempt) store(ctx context.Context, by *files.Ingest) error {
	a.batch.avoidTrail(a.Bucket, by.Trail)
	if a.batch.refusePublic(by.Settings) && by.MayBeStale() {
		return files.ErrStaleSettings // No shard would check the settings for these records.
	}
	waiting, changed := a.appends(by), false
	for len(waiting) > 0 {
		round := waiting[:nextRound(waiting)]
		var stale []files.Append
		var failure error
		for i, result := range a.service.AppendAll(ctx, round) {
			is := func(target error) bool { return errors.Is(result.Err, target) }
			switch {
			case result.Err == nil:
				changed = true
				a.batch.report.Appends++
			case is(files.ErrStaleSettings):
				stale = append(stale, round[i])
			case slices.ContainsFunc(lastingRefusals, is):
				a.batch.byKey[round[i].Name[len(a.Bucket)+1:]].refusal = result.Err
			default:
				failure = cmp.Or(failure, result.Err)
				changed = changed || !is(files.ErrOverloaded) && !is(files.ErrNoSuchBucket) && !is(files.ErrKeyReused)
			}
		}
		switch {
		case failure != nil && changed:
			return &IncompleteError{failure}
		case failure != nil:
			return failure
		case changed:
			by.Confirm()
		case stale != nil:
			return files.ErrStaleSettings
		}
		waiting = append(stale, waiting[len(round):]...)
	}
	a.batch.rejectRefused()
	return nil
}

// IncompleteError says that a part of the records may have been stored. It does
// not wrap its cause, which may be an error that promises that nothing has changed.
type IncompleteError struct{ Cause error }

func (e *IncompleteError) Error() string {
	return fmt.Sprintf("not all records are known to be stored, so send the request again: %v", e.Cause)
}

func (*IncompleteError) Unwrap() error { return files.ErrUncertain }

func (a *attempt) appends(by *files.Ingest) (all []files.Append) {
	for _, f := range a.batch.files {
		if f.refusal != nil {
			continue
		}
		for i, piece := range f.pieces {
			one := files.Append{Name: a.Bucket + "/" + f.key, Data: *piece, Decoded: true, Ingest: by}
			if a.identity != "" {
				one.IdempotencyKey = a.identity + "\n" + strconv.Itoa(i) // No header has a line feed, so no plain append has this key.
			}
			all = append(all, one)
		}
	}
	return all
}

func nextRound(waiting []files.Append) (count int) {
	for bytes := 0; count < min(len(waiting), files.MaxBatchAppends); count++ {
		if bytes += len(waiting[count].Data) + len(waiting[count].Name); bytes > files.MaxBatchBytes && count > 0 {
			break
		}
	}
	return count
}

// avoidTrail percent-encodes the first letter of a key that its record's fields would lead into the folder of the audit trail.
func (b *batch) avoidTrail(bucket string, trail *entry.AuditTrail) {
	if trail.GetBucket() != bucket || strings.HasPrefix(b.template.parts[0].text, entry.AuditFolder) {
		return
	}
	for _, f := range b.files {
		if trail.Has(bucket + "/" + f.key) {
			f.key = fmt.Sprintf("%%%02X%s", f.key[0], f.key[1:])
			b.byKey[f.key] = f
		}
	}
}

var errPublicFile = errors.New("its fields would lead it under a public prefix")

// refusePublic keeps a record from publishing itself by its fields, and reports whether any has tried to.
func (b *batch) refusePublic(settings *entry.BucketSettings) (refused bool) {
	if settings.IsPublic(b.template.parts[0].text) {
		return false
	}
	for _, f := range b.files {
		if settings.IsPublic(f.key) {
			f.refusal, refused = errPublicFile, true
		}
	}
	return refused
}

// rejectRefused adds the records of the files that have a refusal to the report.
func (b *batch) rejectRefused() {
	if !slices.ContainsFunc(b.files, func(f *file) bool { return f.refusal != nil }) {
		return
	}
	for record, number := range b.fileOf {
		if number >= 0 && b.files[number].refusal != nil {
			b.report.Rejected = append(b.report.Rejected, Rejection{record, b.files[number].refusal})
		}
	}
	slices.SortFunc(b.report.Rejected, func(x, y Rejection) int { return cmp.Compare(x.Record, y.Record) })
}
