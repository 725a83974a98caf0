package files

import (
	"errors"
	"fmt"
	"time"

	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
)

// After each of these errors nothing has changed. After any other, a write may
// or may not have happened.
var (
	ErrInvalid             = errors.New("bad request")
	ErrNotFound            = errors.New("no such file")
	ErrNoSuchBucket        = errors.New("no such bucket")
	ErrNoSuchUpload        = errors.New("no such upload: it was completed or aborted, or has expired")
	ErrNoSuchPart          = errors.New("the upload has no such part")
	ErrExists              = errors.New("the name is taken")
	ErrConditionFailed     = errors.New("a condition of the request does not hold")
	ErrKeyReused           = meta.ErrKeyReused
	ErrExpiryInPast        = errors.New("the file would be gone at once")
	ErrTooLarge            = errors.New("too large")
	ErrUnsupportedEncoding = errors.New("unsupported Content-Encoding")
	ErrEncodedFile         = errors.New("the file is stored with a Content-Encoding, so decoded bytes cannot be appended; to append encoded ones, leave the header out")
	ErrQuotaExceeded       = errors.New("the bucket has reached its quota: delete files, purge its trash, or have the quota raised")
	ErrUnread              = errors.New("the object has lines that this key has not read since it lately fetched it, so deleting it could lose them: read all of it again in one request, name its ETag in If-Match, or use quarry rm")
	ErrRetained            = errors.New("the file is retained, and can only grow")
	ErrOverloaded          = flow.ErrOverloaded
)

var errOtherBucket = fmt.Errorf("%w: the name is a link to a file of another bucket, which only a key for all buckets may use", keyring.ErrForbidden)

var errLeavesTrash = fmt.Errorf("%w: only an admin may rename or link a file into a bucket that has a shorter trash, or none: copy it instead", keyring.ErrForbidden)

var errGuessedTag = fmt.Errorf("%w: a key that may not read can name only * or an ETag that an append has answered with", keyring.ErrForbidden)

// ErrStalledBody is the ErrInvalid for a body whose sender stood still. The same request may succeed if it is sent again.
var ErrStalledBody = fmt.Errorf("%w: the body could not be read: it stood still for too long", ErrInvalid)

// ErrLongKey is the ErrInvalid for an object key that is too long.
var ErrLongKey = fmt.Errorf("%w: a key is 1 to %d bytes of UTF-8", ErrInvalid, MaxKeyBytes)

// UnmetError is an ErrConditionFailed with the file that the condition was held
// against, or nil if the name was free. A later lookup may find another.
type UnmetError struct{ Found *catalog.Info }

func (*UnmetError) Error() string { return ErrConditionFailed.Error() }
func (*UnmetError) Unwrap() error { return ErrConditionFailed }

// ErrUncertain is a refusal that proves nothing, because an earlier attempt at the
// same write got no answer.
var ErrUncertain = errors.New("the write may or may not have happened")

func refusal(result *catalog.Result) error {
	switch result.Outcome {
	case catalog.Outcome_OUTCOME_NOT_FOUND:
		return ErrNotFound
	case catalog.Outcome_OUTCOME_CONDITION_FAILED:
		return &UnmetError{result.Info}
	case catalog.Outcome_OUTCOME_NO_SUCH_PART:
		return ErrNoSuchPart
	case catalog.Outcome_OUTCOME_ENCODED_FILE:
		return ErrEncodedFile
	case catalog.Outcome_OUTCOME_QUOTA_EXCEEDED:
		return ErrQuotaExceeded
	case catalog.Outcome_OUTCOME_UNREAD:
		return ErrUnread
	case catalog.Outcome_OUTCOME_RETAINED:
		if until := result.Info.GetRetainedUntil(); until != 0 {
			return fmt.Errorf("%w until %s", ErrRetained, time.Unix(0, until).UTC().Add(time.Second-1).Format(time.RFC3339))
		}
		return ErrRetained
	case catalog.Outcome_OUTCOME_STALE_SETTINGS:
		return ErrStaleSettings
	case catalog.Outcome_OUTCOME_EXISTS:
		return ErrExists
	case catalog.Outcome_OUTCOME_KEY_REUSED:
		return ErrKeyReused
	case catalog.Outcome_OUTCOME_EXPIRY_IN_PAST:
		return ErrExpiryInPast
	case catalog.Outcome_OUTCOME_OTHER_BUCKET:
		return errOtherBucket
	case catalog.Outcome_OUTCOME_LEAVES_TRASH:
		return errLeavesTrash
	case catalog.Outcome_OUTCOME_IN_TRAIL:
		return errInTrail
	case catalog.Outcome_OUTCOME_TOO_LARGE:
		return fmt.Errorf("%w: a file has at most %d bytes", ErrTooLarge, entry.MaxSize)
	case catalog.Outcome_OUTCOME_TOO_MANY_LINKS:
		return fmt.Errorf("%w: a file has at most %d names", ErrInvalid, entry.MaxLinks)
	case catalog.Outcome_OUTCOME_TIME_UNKNOWN:
		return meta.ErrTimeUnknown
	case catalog.Outcome_OUTCOME_RULES_UNCONFIRMED:
		return fmt.Errorf("%w: only the root group can tell what the newest rules mean for the file", meta.ErrUnavailable)
	case catalog.Outcome_OUTCOME_TOO_LATE:
		return meta.ErrTooLate
	case catalog.Outcome_OUTCOME_SUPERSEDED:
		return meta.ErrSuperseded
	default:
		return fmt.Errorf("a shard answered %v", result.Outcome)
	}
}
