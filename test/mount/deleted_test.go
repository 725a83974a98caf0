//go:build tools

package mount_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
)

// The model is a local folder. A mount may refuse a deleted file that has changed since it was opened, but must give no other bytes or size.
func TestRandomReadersOfDeletedFilesGetTheLastBytesOrAnError(t *testing.T) {
	t.Parallel()
	hosts, random := []host{{t: t, dir: t.TempDir()}, mount(t, shared.Get(t))}, rand.New(rand.NewPCG(1, 0))
	changes := []string{":", "touch f", "mv f g; mv g f", "echo more >>f", "echo new >f", "echo NEW 1<>f", "truncate -s 2 f", "truncate -s 9 f"}
	const harmless = 3
	for range 30 {
		first, second, end := random.IntN(len(changes)), random.IntN(harmless+1), []string{"rm f", "echo other >g; mv g f"}[random.IntN(2)]
		script := fmt.Sprintf("%s; %s; %s", changes[first], changes[second], end)
		var got [2]string
		var errs [2]error
		var sizes [2]int64
		for side, h := range hosts {
			h.shell("rm -f f; echo old >f")
			reader := h.open("f", os.O_RDONLY)
			h.shell(script)
			info, err := reader.Stat()
			content, readErr := io.ReadAll(reader)
			check(t, errors.Join(err, reader.Close()))
			got[side], errs[side], sizes[side] = string(content), readErr, info.Size()
		}
		refused := errors.Is(errs[1], syscall.ESTALE) && got[1] == "" && max(first, second) >= harmless
		if sizes[0] != sizes[1] || !refused && (errs[1] != nil || got[0] != got[1]) {
			t.Errorf("after %s, it reads %q of %d bytes, want %q: %v", script, got[1], sizes[1], got[0], errs[1])
		}
	}
}

func TestAReaderGetsNoCopyThatAStatHasShownToBeOld(t *testing.T) {
	t.Parallel()
	stored := shared.Get(t).File(t, t.Name()+"/f")
	stored.Put([]byte("old"))
	reader := mount(t, shared.Get(t)).open("f", os.O_RDONLY)
	stored.Put([]byte("new"))
	_, err := reader.Stat()
	check(t, err)
	stored.Delete()
	if got, err := io.ReadAll(reader); !errors.Is(err, syscall.ESTALE) {
		t.Errorf("it reads %q: %v", got, err)
	}
}
