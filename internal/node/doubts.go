package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/storage/store"
)

// A store doubts the points that it finds on a marked folder, as another folder may have later ones. A restart on the
// same folder adds no doubt. To recognise that, a marked folder counts generations of its own, apart from those of the
// real disk (generation.go). The count begins at a random number, and ends when the store starts on any other folder.
const (
	doubtsFile       = store.WitnessFile + ".doubts"
	markedGeneration = "marked-generation"
)

// doubts lies in a marked folder. The identity has the same generation, or after a crash the one before.
type doubts struct {
	Generation uint64   `json:"generation"`
	Groups     []uint32 `json:"groups"`
}

// resumeDoubts comes before the store serves.
func (n *Node) resumeDoubts(server *store.Server, slabs disk.Dir) {
	last, _ := readGeneration(n.RosterCacheDir, markedGeneration)
	if last != 0 {
		var noted doubts
		file, _ := disk.ReadFile(slabs, doubtsFile) // Without it, all points stay in doubt.
		if content, intact := disk.CutChecksum(file); intact && json.Unmarshal(content, &noted) == nil && noted.Generation-last <= 1 {
			server.ResumeDoubts(noted.Groups)
			return
		}
	}
	n.endMarkedGenerations()
}

func (n *Node) advanceMarkedGeneration(ctx context.Context, server *store.Server) {
	groups, err := server.SaveDoubts(ctx)
	if err != nil {
		return
	}
	last, _ := readGeneration(n.RosterCacheDir, markedGeneration)
	if last == 0 {
		last = n.Runtime.Random()
	}
	content, err := json.Marshal(doubts{last + 1, groups})
	if err == nil && server.WriteFile(doubtsFile, disk.WithChecksum(content)) == nil {
		_ = disk.Replace(n.RosterCacheDir, markedGeneration, encodeGeneration(last+1)) // The next generation tries again.
	}
}

func (n *Node) endMarkedGenerations() {
	if _, err := n.RosterCacheDir.Stat(markedGeneration); errors.Is(err, fs.ErrNotExist) {
		return
	}
	if err := errors.Join(n.RosterCacheDir.Remove(markedGeneration), n.RosterCacheDir.Sync()); err != nil {
		n.Logger.Warn("the store could not note that it has left a marked folder", "cause", err)
	}
}
