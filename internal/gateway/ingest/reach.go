package ingest

import (
	"fmt"
	"slices"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// checkReach refuses a request whose template can lead no record under its key's prefix. Each record would
// otherwise be rejected by itself, as one is whose fields lead it outside, and few shippers would notice.
func (a *attempt) checkReach(sender *keyring.Key) error {
	if sender == nil || sender.Prefix() == "" {
		return nil
	}
	prefix := sender.Prefix()
	switch {
	case !slices.ContainsFunc(a.batch.files, func(f *file) bool { return !strings.HasPrefix(f.key, prefix) }):
		return nil
	case a.Template == "" && a.by.MayBeStale():
		return files.ErrStaleSettings // No shard would check the settings for these records.
	case a.batch.template.canBeginWith(prefix):
		return nil
	}
	return fmt.Errorf("%w: the template leads outside the key's prefix; give one that begins with %q as ?key=", keyring.ErrForbidden, prefix)
}

// These stand for what placeholders become. A template has no control characters of its own.
const anyDigit, anyPathPart = '\x00', '\x01'

// shape is what all of the template's keys look like.
func (t *template) shape() (shape []byte) {
	for _, p := range t.parts {
		switch shape = append(shape, p.text...); p.placeholder {
		case noPlaceholder:
		case datePlaceholder:
			shape = append(shape, strings.ReplaceAll("9999-99-99", "9", string(anyDigit))...)
		case hourPlaceholder:
			shape = append(shape, anyDigit, anyDigit)
		default:
			shape = append(shape, anyPathPart)
		}
	}
	return shape
}

// canBeginWith reports whether some time and some fields make a key with this prefix.
func (t *template) canBeginWith(prefix string) bool {
	// made[i] says that the symbols so far can make exactly prefix[:i].
	made, before := make([]bool, len(prefix)+1), make([]bool, len(prefix)+1)
	made[0] = true
	for _, symbol := range t.shape() {
		if made[len(prefix)] {
			break
		}
		made, before = before, made
		made[0] = false
		for i, c := range []byte(prefix) {
			switch symbol {
			case anyPathPart:
				made[i+1] = (before[i] || made[i]) && c != '/'
			case anyDigit:
				made[i+1] = before[i] && '0' <= c && c <= '9'
			default:
				made[i+1] = before[i] && c == symbol
			}
		}
	}
	return made[len(prefix)]
}
