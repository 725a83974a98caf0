package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/internal/bench/ledger"
)

// archive is the set of logs that producers write. Each producer has a rank in
// Zipf's law, and starts a new file at intervals.
type archive struct {
	session    *session
	newLog     func(number int) *logFile
	rotation   time.Duration
	cumulative []float64 // the producers' weights, summed by rank
	producers  []producer
	created    atomic.Int64
	// bursts, if set, takes the place of Zipf's law.
	bursts *bursts
	// longestPause is in nanoseconds.
	longestPause atomic.Int64
}

type producer struct {
	mu       sync.Mutex
	current  *archivedLog // nil until its next append
	rotateAt time.Time
}

// archivedLog is a log with what is needed to tell when it is at rest.
type archivedLog struct {
	*logFile
	users     atomic.Int64
	lastWrite atomic.Int64 // when an append last began or ended, in Unix nanoseconds
	inspected atomic.Int64 // the lastWrite whose outcome was inspected
	scattered atomic.Bool  // a burst has left it in scatteredPieces or more
	pause     pause
}

func newArchive(s *session, settings Appends) *archive {
	newLog := func(number int) *logFile {
		log := s.newLog(number, settings.Size)
		if rand.Float64() < settings.ExpiringShare {
			log.expireLater()
		}
		return log
	}
	a := &archive{
		session: s, newLog: newLog, rotation: settings.Rotation,
		cumulative: make([]float64, settings.Files), producers: make([]producer, settings.Files),
	}
	if settings.Burst > 0 {
		a.bursts = newBursts(settings)
		a.rotation = 365 * 24 * time.Hour // The files stay open throughout.
		for i := range a.producers {
			a.producers[i].rotateAt = time.Now().Add(a.rotation)
		}
		return a
	}
	sum, now := 0.0, time.Now()
	for rank := range a.producers {
		sum += math.Pow(float64(rank+1), -settings.Skew)
		a.cumulative[rank] = sum
		// Rotations are spread evenly, with the busiest producers' the last to come.
		a.producers[rank].rotateAt = now.Add(a.rotation - a.rotation/time.Duration(settings.Files)*time.Duration(rank))
	}
	return a
}

// skewed returns a producer, as likely as it is to write.
func (a *archive) skewed() *producer {
	if a.bursts != nil {
		return &a.producers[a.bursts.anyBusy()]
	}
	rank, _ := slices.BinarySearch(a.cumulative, rand.Float64()*a.cumulative[len(a.cumulative)-1])
	return &a.producers[rank]
}

func (a *archive) uniform() *producer { return &a.producers[rand.IntN(len(a.producers))] }

func (a *archive) append(ctx context.Context) (time.Time, error) {
	log := a.beginWrite()
	defer log.endWrite()
	sent := time.Now()
	answered, err := log.append(ctx)
	paused := int64(log.pause.after(sent, answered))
	for longest := a.longestPause.Load(); paused > longest && !a.longestPause.CompareAndSwap(longest, paused); {
		longest = a.longestPause.Load()
	}
	return answered, err
}

// beginWrite chooses the log for an append, and keeps it in use until endWrite.
func (a *archive) beginWrite() *archivedLog {
	if a.bursts != nil {
		return a.beginWriteBy(&a.producers[a.bursts.next()])
	}
	return a.beginWriteBy(a.skewed())
}

func (a *archive) beginWriteBy(p *producer) *archivedLog {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil {
		p.current = &archivedLog{logFile: a.newLog(int(a.created.Add(1)))}
	}
	p.current.users.Add(1)
	p.current.lastWrite.Store(time.Now().UnixNano())
	return p.current
}

func (l *archivedLog) endWrite() {
	l.lastWrite.Store(time.Now().UnixNano())
	l.users.Add(-1)
}

// read tails a file as likely as it is written, or one time in scanOdds scans any
// file. It makes no request if it finds only empty ones.
func (a *archive) read() (time.Time, error) {
	const scanOdds, draws = 10, 16
	choose, expect := a.skewed, (*ledger.Ledger).Tail
	if rand.IntN(scanOdds) == 0 {
		choose, expect = a.uniform, (*ledger.Ledger).Scan
	}
	for range draws {
		if log := choose().borrow(); log != nil {
			defer log.users.Add(-1)
			return log.read(expect(log.Ledger))
		}
	}
	return time.Time{}, nil
}

// borrow returns the current file with one more user, if it has any content.
func (p *producer) borrow() *archivedLog {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current == nil {
		return nil
	}
	if _, size := p.current.Length(); size == 0 {
		return nil
	}
	p.current.users.Add(1)
	return p.current
}

// rotate closes the files whose time has come by now. It returns them and the
// files that stay open.
func (a *archive) rotate(now time.Time) (closed, open []*archivedLog) {
	for i := range a.producers {
		p := &a.producers[i]
		p.mu.Lock()
		log, due := p.current, !now.Before(p.rotateAt)
		if due {
			p.current, p.rotateAt = nil, p.rotateAt.Add(a.rotation)
		}
		p.mu.Unlock()
		if log != nil && due {
			closed = append(closed, log)
		} else if log != nil {
			open = append(open, log)
		}
	}
	return closed, open
}
