package mount

import (
	"context"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The cluster keeps no modes, so all files show one and all folders another.
const fileMode, folderMode, ownersBits = 0o644, 0o755, 0o700

// privateModes has the ids of the files and markers that were made with a mode that shuts other users out, on a mount that lets those in.
// Such a creation cannot be refused: cp, rsync and tar begin each file so, and give it its mode last.
type privateModes struct{ ids sync.Map }

func (p *privateModes) has(id string) bool {
	_, private := p.ids.Load(id)
	return private
}

// shown takes the usual mode of a file or a folder.
func (p *privateModes) shown(id string, usual uint32) uint32 {
	if p.has(id) {
		return usual & ownersBits
	}
	return usual
}

func letsAllRead(mode, usual uint32) bool { return usual&^ownersBits&^mode == 0 }

func (m *Mount) noteFirstMode(id string, mode, usual uint32) {
	if m.options.AllowOther && !letsAllRead(mode, usual) {
		m.private.ids.Store(id, nil)
	}
}

// changeMode refuses to take rights away if other users have any. Otherwise only the one who mounted gets in, whatever the modes.
func (m *Mount) changeMode(id string, in *fuse.SetAttrIn, usual uint32) syscall.Errno {
	mode, given := in.GetMode()
	switch {
	case !given || !m.options.AllowOther:
	case m.private.shown(id, usual)&^mode != 0:
		return syscall.EPERM
	case letsAllRead(mode, usual):
		m.private.ids.Delete(id)
	}
	return 0
}

func (m *Mount) mayRead(ctx context.Context, id string) syscall.Errno {
	if m.private.has(id) {
		return mayChange(ctx)
	}
	return 0
}
