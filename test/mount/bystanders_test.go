//go:build tools

package mount_test

import (
	"errors"
	"net/http"
	"net/url"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestARefusalFailsNoOtherDescriptorsWrites(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	cluster := shared.Get(t)
	h := mountBehind(t, cluster, refusing(t, cluster, http.StatusInsufficientStorage, "quota_exceeded", func(query url.Values) bool {
		return full.Load() && query.Has("append")
	}))
	plain, synced := h.appender("log"), h.open("log", os.O_RDWR|os.O_APPEND|os.O_SYNC)
	refused, syncer := h.appender("log"), h.open("log", os.O_RDONLY)
	full.Store(true)
	_, _ = refused.WriteString("refused\n")
	for _, file := range []*os.File{refused, syncer} {
		if err := file.Sync(); !errors.Is(err, syscall.EDQUOT) {
			t.Error("an fsync of the refused line gives", err)
		}
	}
	full.Store(false)
	for _, file := range []*os.File{plain, synced} {
		write(t, file, "one\n")
		write(t, file, "two\n")
		check(t, errors.Join(file.Sync(), file.Close()))
	}
	h.want("cat log", "one\ntwo\none\ntwo\n")
}
