package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// burstLength is less than repackTurn, so that one repack meets a whole burst.
	burstLength = 20 * time.Second
	// trickleRound is the longest that a file goes without an append.
	trickleRound = 10 * time.Minute
	// scatteredPieces is how many pieces a file must have had for its repack to count.
	scatteredPieces = 200
	gatheredFigure  = "repacks_of_200_pieces_per_minute"
	openFilesFigure = "open_files"
)

// bursts is the target's load: very many files are open, and each in its turn gets
// hundreds of appends. A trickle of single appends goes round the others.
type bursts struct {
	files, length int
	trickleShare  float64

	mu      sync.Mutex
	busy    []burst
	turn    int   // in busy
	fresh   int   // the file whose burst comes next
	trickle int   // the file that had the last single append
	ended   []int // files whose burst is over, until watchBursts takes them
}

type burst struct{ file, left int }

func newBursts(settings Appends) *bursts {
	b := &bursts{files: settings.Files, length: settings.Burst}
	b.trickleShare = min(float64(b.files)/trickleRound.Seconds()/settings.Rate, 0.5)
	b.busy = make([]burst, min(int(settings.Rate*burstLength.Seconds())/b.length+1, b.files))
	for i := range b.busy {
		// The first bursts are cut short, so that they do not all end together.
		b.busy[i] = burst{file: i, left: 1 + i*b.length/len(b.busy)}
	}
	b.fresh = len(b.busy) % b.files
	return b
}

// next returns the file for an append.
func (b *bursts) next() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if rand.Float64() < b.trickleShare {
		// A file whose turn is near is left out: an append now would bring its repack into the burst.
		if b.trickle = (b.trickle + b.files - 1) % b.files; (b.trickle+b.files-b.fresh)%b.files > 2*len(b.busy) {
			return b.trickle
		}
	}
	b.turn = (b.turn + 1) % len(b.busy)
	current := &b.busy[b.turn]
	if current.left == 0 {
		b.ended = append(b.ended, current.file)
		*current, b.fresh = burst{b.fresh, b.length}, (b.fresh+1)%b.files
	}
	current.left--
	return current.file
}

func (b *bursts) anyBusy() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.busy[rand.IntN(len(b.busy))].file
}

func (b *bursts) takeEnded() (files []int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	files, b.ended = b.ended, nil
	return files
}

// openAll gives each producer a file with one record.
func (a *archive) openAll(ctx context.Context) error {
	return a.session.fill(ctx, len(a.producers), func(file int) *archivedLog { return a.beginWriteBy(&a.producers[file]) })
}

// watchBursts asks the cluster in how many pieces each burst has left its file,
// until stop is closed.
func (a *archive) watchBursts(ctx context.Context, stop <-chan struct{}) error {
	if a.bursts == nil {
		return nil
	}
	return repeat(ctx, stop, func(ctx context.Context) error {
		files := a.bursts.takeEnded()
		return each(ctx, len(files), setupWorkers, func(ctx context.Context, i int) error {
			log := a.producers[files[i]].borrow()
			if log == nil {
				return nil
			}
			defer log.users.Add(-1)
			pieces, err := a.session.pieces(ctx, log.path)
			log.scattered.Store(pieces >= scatteredPieces)
			return err
		})
	})
}
