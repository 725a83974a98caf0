package faults

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

func (n *nemesis) empty(victim *node) func() {
	return func() {
		victim.Kill(n.t)
		victim.Wipe(n.t)
		victim.Restart(n.t)
	}
}

// rollBack returns the victim to a copy that was taken, file by file, while it
// ran. Such a copy is not even the picture of one instant.
func (n *nemesis) rollBack(victim *node) func() {
	backup := n.t.TempDir()
	must(n.t, copyLive(victim.Dir, backup))
	time.Sleep(calm)
	return func() { n.restartFrom(victim, backup) }
}

// oldDiskMeetsRestartedPeer: A and B commit while C is down; A dies; B returns
// with an older disk. B and C are a majority that knows nothing of those writes.
func (n *nemesis) oldDiskMeetsRestartedPeer() func() {
	metas := n.metasByLeads()
	a, b, c := metas[0], metas[1], metas[2]
	backup := n.snapshot(b)
	return func() {
		c.Kill(n.t)
		n.letWritesCommit()
		a.Kill(n.t)
		n.restartFrom(b, backup)
		c.Restart(n.t)
		time.Sleep(ordeal)
		a.Restart(n.t)
	}
}

// oldDiskMeetsPausedLeader is the same, but C wakes up believing that it still
// leads, and B's old disk agrees.
func (n *nemesis) oldDiskMeetsPausedLeader() func() {
	metas := n.metasByLeads()
	c, b, a := metas[0], metas[1], metas[2]
	backup := n.snapshot(b)
	return func() {
		// The cut keeps news of later terms from waiting in C's sockets.
		n.separate([]*node{c}, metas)
		c.Pause(n.t)
		n.letWritesCommit()
		a.Kill(n.t)
		n.restartFrom(b, backup)
		n.board.Drop()
		c.Resume(n.t)
		time.Sleep(ordeal)
		a.Restart(n.t)
	}
}

// letWritesCommit makes sure that there is something to lose.
func (n *nemesis) letWritesCommit() {
	before := n.cluster.Status(n.t).WrittenBytes
	time.Sleep(outage)
	n.cluster.WaitStatus(n.t, "writes without one meta node", func(s status) bool { return s.WrittenBytes > before })
}

// snapshot copies a disk at one instant of the node's life, as a hypervisor would.
func (n *nemesis) snapshot(victim *node) string {
	victim.Pause(n.t)
	defer victim.Resume(n.t)
	backup := n.t.TempDir()
	must(n.t, copyLive(victim.Dir, backup))
	return backup
}

func (n *nemesis) restartFrom(victim *node, backup string) {
	victim.Kill(n.t)
	victim.Restore(n.t, backup)
	must(n.t, os.RemoveAll(backup))
	victim.Restart(n.t)
}

// copyLive copies a folder, and passes over what vanishes meanwhile.
func copyLive(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, strings.TrimPrefix(path, from))
		switch {
		case err == nil && entry.IsDir():
			err = os.MkdirAll(target, 0o700)
		case err == nil:
			err = copyFile(path, target)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
