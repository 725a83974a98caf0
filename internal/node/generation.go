package node

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"time"

	"fernhill.example/quarry/internal/base/disk"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/storage/store"
)

// A store counts generations, both in its folder and with its identity, which does not go back. The folder
// is written first, so whatever fails or crashes, only an old copy of it can be behind the identity.
const (
	folderGeneration   = store.WitnessFile + ".generation"
	identityGeneration = "generation"
	generationPause    = time.Minute
	// lastGenerationWait is how long a hung disk may hold up a store that stops.
	lastGenerationWait = time.Second
)

// readGeneration returns zero for a file that is missing. One that is damaged or unreadable is not known.
func readGeneration(dir disk.Dir, name string) (generation uint64, known bool) {
	file, err := disk.ReadFile(dir, name)
	if content, intact := disk.CutChecksum(file); err == nil && intact && len(content) == 8 {
		return binary.BigEndian.Uint64(content), true
	}
	return 0, errors.Is(err, fs.ErrNotExist)
}

func encodeGeneration(generation uint64) []byte {
	return disk.WithChecksum(binary.BigEndian.AppendUint64(nil, generation))
}

// countGenerations begins one at the start, at the stop, and now and then. While the folder is
// not trusted it counts apart (doubts.go), so that the real disk is not taken for a backup when it returns.
func (n *Node) countGenerations(ctx context.Context, server *store.Server, slabs disk.Dir) {
	advance := func() {
		if usage := server.Usage(); usage.Suspended || usage.Failed {
			return
		}
		if server.Emptied.Load() {
			if n.emptiedFolder.Load() != 0 {
				n.advanceMarkedGeneration(context.WithoutCancel(ctx), server)
			}
			return
		}
		n.endMarkedGenerations()
		found, _ := readGeneration(slabs, folderGeneration)
		trusted, _ := readGeneration(n.RosterCacheDir, identityGeneration)
		next := encodeGeneration(max(found, trusted) + 1)
		if server.WriteFile(folderGeneration, next) == nil {
			_ = disk.Replace(n.RosterCacheDir, identityGeneration, next) // If this fails, a backup merely goes unnoticed.
		}
	}
	ended := make(chan struct{})
	n.Runtime.Go(func() {
		defer close(ended)
		advance()
		for running := true; running; advance() {
			running = task.Sleep(ctx, n.Runtime, task.ToGrain(n.Runtime, generationPause))
		}
	})
	n.Runtime.Wait(ctx, ended, task.Forever)
	n.Runtime.Wait(context.WithoutCancel(ctx), ended, lastGenerationWait)
}
