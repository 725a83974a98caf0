package mirror_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"fernhill.example/quarry/internal/mirror"
)

// mountDisk gives the pair a folder on the file system in an image, and returns the top of that.
func (p *pair) mountDisk(image string) (top string) {
	top = p.TempDir()
	if err := exec.CommandContext(p.Context(), "mount", "-o", "loop", image, top).Run(); err != nil {
		p.Skipf("ext4 cannot be mounted here: %v", err)
	}
	p.Cleanup(func() { p.must(unix.Unmount(top, unix.MNT_DETACH)) })
	p.Folder = filepath.Join(top, "folder")
	p.must(os.MkdirAll(p.Folder, 0o700))
	return top
}

// cutPower goes on with what was durable. It takes a copy, as another mount namespace may keep the stopped file system alive.
func (p *pair) cutPower(image string) {
	const shutDown, withoutLogFlush = 0x8004587d, 2
	folder, err := os.Open(p.Folder)
	p.must(err)
	p.must(errors.Join(unix.IoctlSetPointerInt(int(folder.Fd()), shutDown, withoutLogFlush), folder.Close()))
	durable, err := os.ReadFile(image)
	p.must(errors.Join(err, os.WriteFile(image+".cut", durable, 0o600)))
	p.mountDisk(image + ".cut")
}

func TestAPowerCutAfterAnUploadLeavesNoFileThatPassesForWhole(t *testing.T) {
	for _, files := range []int{3, 600} {
		t.Run(fmt.Sprint(files), func(t *testing.T) {
			p, content, created := begin(t), bytes.Repeat([]byte("line\n"), 1000), results{}
			image := filepath.Join(t.TempDir(), "image")
			if err := exec.CommandContext(t.Context(), "mkfs.ext4", "-q", image, "16M").Run(); err != nil {
				t.Skipf("ext4 cannot be made here: %v", err)
			}
			top := p.mountDisk(image)
			for i := range files {
				file, err := os.Create(p.path(fmt.Sprint(i)))
				p.must(err)
				p.must(unix.Fallocate(int(file.Fd()), 0, 0, int64(len(content))))
				_, err = file.Write(content)
				p.must(errors.Join(err, file.Close()))
				created[fmt.Sprint(i)] = mirror.Created
			}
			other, err := os.Create(filepath.Join(top, "other"))
			p.must(err)
			p.must(errors.Join(other.Sync(), other.Close())) // The journal now has the files' sizes and times.
			p.sync(mirror.PlanUpload, created)
			p.cutPower(image)
			_, err = p.try(mirror.PlanDownload)
			p.must(err)
			for name := range created {
				p.want(p.here(), name, content)
			}
		})
	}
}
