package mount

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"fernhill.example/quarry/client"
)

// clockSlack is well above what the clocks of two shards can differ by.
const clockSlack = time.Second

// checkPresent fails for a folder that another host has renamed or removed, so that no change brings it back.
func (d *folder) checkPresent() syscall.Errno {
	prefix, errno := d.keyFor("")
	if errno != 0 || d.IsRoot() {
		return errno
	}
	if state, err := d.presentState(d.m.ctx, d.m.stateOf); err != nil || state.exists {
		d.marked.Store(err == nil && state.marked)
		return d.m.errno(err)
	}
	return d.checkEmptied(prefix, false)
}

// checkEmptied is for a folder that has no key left. It fails unless that went with its last file: any marker has expired, no file has
// taken its place, and no sign of a rename is found. The C library would take ENOENT for a listing's end.
// If wary, a file of it that is found elsewhere is such a sign, though a spool's files leave it that way too. So is a search that was cut short.
func (d *folder) checkEmptied(prefix string, wary bool) syscall.Errno {
	m, last := d.m, d.lastSeen.Load()
	if last == nil || last.permanent() || last.marked && time.Until(last.files[0].Expires) > clockSlack {
		return syscall.ESTALE
	}
	for _, above := range prefixesOf(strings.TrimPrefix(prefix, m.options.Prefix))[1:] {
		if _, err := m.file(m.options.Prefix + strings.TrimSuffix(above, "/")).Stat(m.ctx); err == nil {
			return syscall.ESTALE
		} else if !errors.Is(err, client.ErrNotFound) {
			return m.errno(err)
		}
	}
	// A rename gives the marker a time after that of any file which it takes along.
	since := last.files[0].Modified.Add(-clockSlack)
	renamed := search{m: m, matches: func(bucket string, entry client.Entry) (bool, error) {
		if wary && slices.ContainsFunc(last.files, func(file client.Entry) bool { return file.FileID == entry.FileID }) {
			return true, nil
		}
		if bucket != m.options.Bucket || !strings.HasSuffix(entry.Key, "/") || entry.Modified.Before(since) {
			return false, nil
		}
		return m.cameFrom(entry.Key, prefix)
	}}
	found, err := renamed.from(location{m.options.Bucket, prefix})
	if found != nil || wary && renamed.partial {
		return syscall.ESTALE
	}
	return m.errno(err)
}
