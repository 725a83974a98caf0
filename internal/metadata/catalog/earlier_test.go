package catalog

import (
	"strings"
	"testing"

	"fernhill.example/quarry/internal/base/entry"
)

func TestOnlyAVersionThatTheFileStillBeginsWithIsEarlier(t *testing.T) {
	// A recovery leaves the rewrite version above that of the content before the appends.
	now := &Info{File: 7, ContentVersion: 9, RewriteVersion: 5, Size: 100, BeforeAppends: &entry.Content{Etag: `"md5"`, ContentVersion: 4, Size: 3}}
	sound := entry.SizedETag(7, 6, 0x20)
	if got := now.Earlier(sound); got.GetSize() != 0x20 || got.ETag() != sound {
		t.Errorf("%s names %v", sound, got)
	}
	for _, tag := range []string{
		`"md5"`, `""`, "", entry.ETag(7, 6), strings.Replace(sound, ".20.", ".21.", 1),
		entry.SizedETag(8, 6, 50), entry.SizedETag(7, 4, 50), entry.SizedETag(7, 10, 50), entry.SizedETag(7, 6, 101),
	} {
		if got := now.Earlier(tag); got != nil {
			t.Errorf("%s names %v", tag, got)
		}
	}
}
