package mount

import (
	"context"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
)

// The cluster keeps no modes, so all files show one and all folders another, unless they are private.
const fileMode, folderMode, ownersBits = 0o644, 0o755, 0o700

// isPrivate reports whether a file or a marker was given a mode that shuts other users out. All mounts heed that, so all must note it.
// Such a creation cannot be refused: cp, rsync and tar begin each file so, and give it its mode last.
func isPrivate(info client.Info) bool { return entry.IsPrivateType(info.ContentType) }

// shownMode takes the usual mode of a file or a folder.
func shownMode(private bool, usual uint32) uint32 {
	if private {
		return usual & ownersBits
	}
	return usual
}

func letsAllRead(mode, usual uint32) bool { return usual&^ownersBits&^mode == 0 }

// createWithMode is create for a program, which has asked for a mode.
func (m *Mount) createWithMode(key string, mode, usual uint32, options ...client.WriteOption) (client.Info, error) {
	if letsAllRead(mode, usual) {
		return m.create(key, options...)
	}
	privateType := entry.PrivateType("")
	info, err := m.create(key, append(options, client.WithContentType(privateType))...)
	info.ContentType = privateType
	return info, err
}

// refuses reports whether a mode would take rights away from this mount's other users.
func (m *Mount) refuses(mode, usual uint32, private bool) bool {
	if os.Getuid() == 0 || private {
		mode |= ownersBits // They bind no root, and cp, rsync and tar must be able to finish a file that is only to be read.
	}
	return m.options.AllowOther && shownMode(private, usual)&^mode != 0
}

// changeMode makes a file or a marker private unless the mode lets all read.
func (m *Mount) changeMode(name client.File, id string, mode, usual uint32) (client.Info, error) {
	info, err := m.statOf(name, id)
	switch {
	case err != nil:
	case m.refuses(mode, usual, isPrivate(info)):
		err = syscall.EPERM
	case isPrivate(info) == letsAllRead(mode, usual):
		if info.ContentType = entry.PublicType(info.ContentType); !letsAllRead(mode, usual) {
			info.ContentType = entry.PrivateType(info.ContentType)
		}
		_, err = name.SetMtime(m.ctx, shownTime(info), client.WithTypeHint(info.ContentType), client.IfFileID(id))
	}
	return info, err
}

func mayRead(ctx context.Context, private bool) syscall.Errno {
	if private {
		return mayChange(ctx)
	}
	return 0
}

// chmod makes no request for a file that is known to be open to all, and stays so. A listing may be too old to tell.
func (f *file) chmod(in *fuse.SetAttrIn) error {
	mode, given := in.GetMode()
	if !given || !f.listed.Load() && !isPrivate(*f.seen.Load()) && letsAllRead(mode, fileMode) && !f.m.refuses(mode, fileMode, false) {
		return nil
	}
	return f.request(func(name client.File) error {
		_, err := f.m.changeMode(name, f.id, mode, fileMode)
		return err
	})
}

func (d *folder) isPrivate() bool {
	last := d.lastSeen.Load()
	return last != nil && last.private
}

func (d *folder) chmod(in *fuse.SetAttrIn) error {
	mode, given := in.GetMode()
	prefix, placed := d.prefix()
	switch private := d.isPrivate(); {
	case given && d.m.refuses(mode, folderMode, private):
		return syscall.EPERM
	case !given || d.IsRoot() || !private && letsAllRead(mode, folderMode):
		return nil
	case !placed:
		return syscall.ESTALE
	}
	if err := d.mark(); err != nil {
		return err
	}
	marker, err := d.m.changeMode(d.m.file(prefix), d.marker(), mode, folderMode)
	if err == nil {
		d.remember(markedBy(marker))
	}
	return staleIfElsewhere(err)
}

// hidesNames reports whether the kernel must ask for each name in the folder, as it would show the names that it keeps to any user.
func (d *folder) hidesNames() bool { return d.m.options.AllowOther && d.isPrivate() }
