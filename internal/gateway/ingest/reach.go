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
	prefix, fixed := sender.Prefix(), a.batch.template.parts[0].text
	switch {
	case !slices.ContainsFunc(a.batch.files, func(f *file) bool { return !strings.HasPrefix(f.key, prefix) }):
		return nil
	case a.Template == "" && a.by.MayBeStale():
		return files.ErrStaleSettings // No shard would check the settings for these records.
	case strings.HasPrefix(prefix, fixed) && a.batch.template.parts[0].placeholder != noPlaceholder:
		return nil
	}
	return fmt.Errorf("%w: the template leads outside the key's prefix; give one that begins with %q as ?key=", keyring.ErrForbidden, prefix)
}
