package mirror_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/mirror"
)

func (p *pair) mount(kind, options string) string {
	folder := p.TempDir()
	err := unix.Mount(kind, folder, kind, 0, options)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.ENODEV) {
		p.Skipf("%s cannot be mounted here: %v", kind, err)
	}
	p.must(err)
	p.Cleanup(func() { p.must(unix.Unmount(folder, unix.MNT_DETACH)) })
	return folder
}

func TestAFileInALowerLayerGetsItsTail(t *testing.T) {
	p := begin(t)
	p.there().write("log", []byte("one\n"))
	p.sync(mirror.PlanDownload, results{"log": mirror.Created})
	top := p.mount("tmpfs", "") // An upper layer cannot lie on an overlay, as the temporary folders may.
	p.must(errors.Join(os.Mkdir(top+"/upper", 0o700), os.Mkdir(top+"/work", 0o700)))
	p.Folder = p.mount("overlay", fmt.Sprintf("lowerdir=%s,upperdir=%s/upper,workdir=%s/work", p.Folder, top, top))
	p.there().extend("log", []byte("two\n"))
	p.sync(mirror.PlanDownload, results{"log": mirror.Extended})
	p.want(p.here(), "log", []byte("one\ntwo\n"))
}
