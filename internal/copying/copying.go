// Package copying has the rules that sync, sync --from, restore and get share.
//
//   - Two files are equal only if their bytes were compared ([Equal]), now or for a note about these very versions.
//   - A replacement or a deletion is conditional on the version that was judged ([Pin], and localtree.Only in a folder).
//   - No name is freed in order to replace it. The new file is written as a draft, and then renamed ([ThroughDraft]).
//   - What has been written is read back ([Sum.ReadBack]).
//   - Drafts have one reserved form of name ([IsDraft]).
//   - An error ends a run only if every other file would meet it too ([EndsRun]). Any other is named with its file.
package copying

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"

	"fernhill.example/quarry/client"
)

// Attempts is how often a file is tried that keeps changing.
const Attempts = 3

// FileOf takes a name of the form BUCKET/KEY.
func FileOf(c *client.Client, name string) client.File {
	bucket, key, _ := strings.Cut(name, "/")
	return c.File(bucket, key)
}

// EndsRun reports whether the cluster or the disk is down or full, or the key is not valid.
func EndsRun(err error) bool {
	return IsAny(err, client.ErrUnavailable, client.ErrOverloaded, client.ErrUnknownOutcome, client.ErrNoSpace, client.ErrQuotaExceeded, client.ErrUnauthorized,
		syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS)
}

// LostRace reports whether a file is no longer the version that was judged, so that it must be looked at again.
func LostRace(err error) bool { return IsAny(err, client.ErrChanged, client.ErrPreconditionFailed) }

// RefusedInDoubt returns the code with which the repeat of a write was refused after an attempt had got no answer, or nil.
// The cluster is up then. The first attempt may still arrive, so only a write that has conditions, or concerns a draft, may be tried anew.
func RefusedInDoubt(err error) error {
	if refusal, refused := errors.AsType[*client.Error](err); refused && errors.Is(err, client.ErrUnknownOutcome) && !client.Temporary(err) {
		return refusal.Code
	}
	return nil
}

// IsGone reports whether a deletion has found nothing, be it because an attempt without an answer has done the work.
func IsGone(err error) bool { return errors.Is(cmp.Or(RefusedInDoubt(err), err), client.ErrNotFound) }

// IsAny is [errors.Is] for several targets.
func IsAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
