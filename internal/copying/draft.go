package copying

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// DraftMark comes before the digits that end the name of a draft.
const DraftMark = entry.DraftMark

// ErrReserved says why a file with a draft's name is not copied.
var ErrReserved = fmt.Errorf("a name that ends in %s and %d hexadecimal digits is that of an unfinished copy", DraftMark, entry.DraftDigits)

// LocalDraft is the last part of a local draft's path. It depends only on the key, so a run finds what a killed one has left.
func LocalDraft(key string) string {
	sum := sha256.Sum256([]byte(key))
	return fmt.Sprintf("%s%x", DraftMark, sum[:entry.DraftDigits/2])
}

// DraftOf is the draft of a name in a cluster. It begins like that name, so that the same rules and rights hold for it.
func DraftOf(c *client.Client, name string) client.File {
	const room = 1024 - len(entry.DraftSeparator) - len(DraftMark) - entry.DraftDigits
	bucket, key, _ := strings.Cut(name, "/")
	return c.File(bucket, strings.ToValidUTF8(key[:min(len(key), room)], "")+entry.DraftSeparator+LocalDraft(name))
}

// IsLocalDraft reports whether the last part of a path has the form of a [LocalDraft].
func IsLocalDraft(base string) bool {
	digits, marked := strings.CutPrefix(base, DraftMark)
	return marked && len(digits) == entry.DraftDigits && strings.Trim(digits, "0123456789abcdef") == ""
}

// IsDraft reports whether a name or a path is that of a draft of either kind.
func IsDraft(name string) bool {
	return IsLocalDraft(name[max(len(name)-len(DraftMark)-entry.DraftDigits, 0):])
}

// ThroughDraft calls place with a name's draft, which is free. That must write the draft, and rename it. If it fails, the draft is removed.
func ThroughDraft(ctx context.Context, c *client.Client, name string, place func(draft client.File) error) error {
	if err := DiscardDraft(ctx, c, name); err != nil { // It may be a link, so it cannot be written over.
		return err
	}
	err := place(DraftOf(c, name))
	if err != nil && !errors.Is(err, client.ErrUnavailable) {
		_ = DiscardDraft(ctx, c, name) // The next attempt does so too.
	}
	return err
}

// DiscardDraft removes what a killed run has left for a name, if anything.
func DiscardDraft(ctx context.Context, c *client.Client, name string) error {
	if err := DraftOf(c, name).Delete(ctx); !IsGone(err) {
		return err
	}
	return nil
}
