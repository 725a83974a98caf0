package mount

import (
	"context"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"fernhill.example/quarry/client"
)

// The cluster keeps no modes, so all files show one and all folders another, unless they are private.
const fileMode, folderMode, ownersBits = 0o644, 0o755, 0o700

// privateType is that of a file or marker which was made with a mode that shuts other users out, on a mount that lets those in. All mounts heed it.
// Such a creation cannot be refused: cp, rsync and tar begin each file so, and give it its mode last.
const privateType = plainType + "; mode=private"

const plainType = "application/octet-stream"

func isPrivate(info client.Info) bool { return info.ContentType == privateType }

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
	if !m.options.AllowOther || letsAllRead(mode, usual) {
		return m.create(key, options...)
	}
	info, err := m.create(key, append(options, client.WithContentType(privateType))...)
	info.ContentType = privateType
	return info, err
}

// refuses reports whether a mode would take rights away. Without other users, only the one who mounted gets in, whatever the modes.
func (m *Mount) refuses(mode, usual uint32, private bool) bool {
	if os.Getuid() == 0 || private {
		mode |= ownersBits // They bind no root, and cp, rsync and tar must be able to finish a file that is only to be read.
	}
	return m.options.AllowOther && shownMode(private, usual)&^mode != 0
}

// changeMode opens what is private if the mode lets all read.
func (m *Mount) changeMode(name client.File, id string, mode, usual uint32) (client.Info, error) {
	info, err := m.statOf(name, id)
	switch {
	case err != nil:
	case m.refuses(mode, usual, isPrivate(info)):
		err = syscall.EPERM
	case isPrivate(info) && letsAllRead(mode, usual):
		_, err = name.SetMtime(m.ctx, shownTime(info), client.WithTypeHint(plainType), client.IfFileID(id))
		info.ContentType = ""
	}
	return info, err
}

func mayRead(ctx context.Context, private bool) syscall.Errno {
	if private {
		return mayChange(ctx)
	}
	return 0
}

// chmod makes no request for a file that is known to be open to all, and stays so. A listing does not tell.
func (f *file) chmod(in *fuse.SetAttrIn) error {
	mode, given := in.GetMode()
	if !given || !f.listed.Load() && !isPrivate(*f.seen.Load()) && !f.m.refuses(mode, fileMode, false) {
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
	case !given || !private:
		return nil
	case !placed:
		return syscall.ESTALE
	}
	marker, err := d.m.changeMode(d.m.file(prefix), d.marker(), mode, folderMode)
	if err == nil {
		d.remember(markedBy(marker))
	}
	return staleIfElsewhere(err)
}
