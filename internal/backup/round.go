package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/scratch"
	"fernhill.example/quarry/internal/copying"
)

// ErrOtherCluster keeps a new, empty cluster from becoming the newest point of the backup that is to fill it.
var ErrOtherCluster = errors.New("the backup is of another cluster")

// Job backs a cluster up, one round after another. It must be closed.
type Job struct {
	Archive *Archive
	Client  *client.Client
	// RetryFor is how long a round waits for files that the cluster cannot serve.
	RetryFor time.Duration
	// Full has the first round copy everything, whatever the backup has, and of whichever cluster.
	Full bool
	// SkipIdle has a round in which nothing has changed end without a new point.
	SkipIdle bool
	Warn     func(error)
	// Progress, if set, is told the bytes read so far in a round, by many goroutines.
	Progress func(read int64)

	chain       *chain
	toldOfClock bool
}

// Summary is what a round has done.
type Summary struct {
	// Point is when the newest point was finished. All that was committed before Began is in it.
	Point time.Time `json:"point"`
	Began time.Time `json:"began"`
	Files int64     `json:"files"`
	// ChangedFiles were stored or dropped. That took ReadBytes from the cluster, which became SentBytes.
	ChangedFiles int64 `json:"changed_files"`
	ReadBytes    int64 `json:"read_bytes"`
	SentBytes    int64 `json:"sent_bytes"`
	// Scanned is set if the round had to look at every file to find those.
	Scanned bool `json:"scanned"`
	// Unread are the files whose bytes the cluster has lost. The backup keeps their last good versions.
	Unread []string `json:"unread,omitempty"`
}

// Round brings the backup up to date. After a failure, the next goes on where this one was.
func (j *Job) Round(ctx context.Context) (Summary, error) {
	const attempts = 3
	r := &round{Job: j, repeatsLeft: 5}
	if j.chain != nil {
		j.chain.sent = 0
	}
	for attempt := 1; ; attempt++ {
		if j.chain == nil {
			h, err := j.Archive.readHistory(ctx)
			if err == nil && j.Full {
				j.chain = j.Archive.beginChain(h)
			} else if err == nil {
				j.chain, err = j.Archive.resume(ctx, h, j.Warn)
			}
			if err != nil {
				j.chain = nil
				return Summary{}, err
			}
		}
		summary, err := r.run(ctx)
		for errors.Is(err, errOvertaken) || errors.Is(err, errRestarted) {
			summary, err = r.run(ctx)
		}
		j.Full = j.Full && err != nil
		if errors.Is(err, scratch.ErrFailed) {
			j.Close()
		} else if errors.Is(err, errStartOver) {
			if j.Close(); attempt < attempts {
				continue
			}
		} else if err != nil {
			saving, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
			_ = j.chain.saveStep(saving) // It only spares the next run some work.
			cancel()
		}
		return summary, err
	}
}

// Close frees what the job has in the temporary folder. A further round would read the indexes again.
func (j *Job) Close() {
	if j.chain != nil {
		j.chain.state.close()
		j.chain = nil
	}
}

type round struct {
	*Job
	scanned bool
	// repeatsLeft lets a round end beside a backup that overtakes it each time. That one's next point mends the order.
	repeatsLeft int
	// private has names that the point must not show: see public.go.
	private []string

	changed, read atomic.Int64

	// free has the names that were found to have no file.
	free *scratch.Set

	mu sync.Mutex
	// unread has files by their name or their id alone.
	unread map[client.Wanted]bool
}

func (r *round) noteRead(bytes int64) {
	if read := r.read.Add(bytes); r.Progress != nil {
		r.Progress(read)
	}
}

func (r *round) noteUnread(w client.Wanted) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread[client.Wanted{Name: w.Name, Content: client.Content{FileID: w.FileID}}] = true
}

func (r *round) run(ctx context.Context) (Summary, error) {
	if err := r.setClock(ctx); err != nil {
		return Summary{}, err
	}
	c, began := r.chain, r.Archive.now()
	c.roundBegan, c.savedAt = began, began
	r.unread, r.free = map[client.Wanted]bool{}, c.state.newSet()
	defer r.free.Clear()
	if version, err := r.identify(ctx); err != nil {
		return Summary{}, err
	} else if err := c.adopt(ctx, version); err != nil {
		return Summary{}, err
	}
	buckets, err := r.buckets(ctx)
	if err != nil {
		return Summary{}, err
	}
	r.private = nil
	cursor, err := r.Client.ChangesCursor(ctx)
	if err == nil {
		err = r.enterHistory(ctx, cursor)
	}
	if err != nil {
		return Summary{}, err
	}
	all := scan{r.Client, &r.scanned}
	var source changes = all
	if c.state.Cursor != "" {
		source = feed{all, c.state.Cursor, cursor}
	}
	found := differences{newTable(c.state, wantCodec), c.state.newSet()}
	defer found.clear()
	if err := source.files(ctx, c.state, found); err != nil {
		return Summary{}, err
	}
	found.addUnread(c.state)
	if err := r.fetch(ctx, found.changed, exportsAtOnce); err != nil {
		return Summary{}, err
	}
	if err := r.checkCluster(ctx); err != nil {
		return Summary{}, err
	}
	for key := range found.gone.All() {
		if err := c.add(ctx, line{File: fileIn(key), Gone: true}); err != nil {
			return Summary{}, err
		}
		r.changed.Add(1)
	}
	if err := r.keepLastGood(ctx); err != nil {
		return Summary{}, err
	}
	h := header{Cluster: c.state.Cluster, Began: began.UTC(), Cursor: cursor}
	if h.Unread, err = r.settleNames(ctx, source); err == nil && len(r.unread) > 0 {
		err = r.listUnread(ctx, &h, source, all)
	}
	if err != nil {
		return Summary{}, err
	}
	if h.Buckets, err = r.bucketsSince(ctx, buckets); err == nil {
		err = r.checkCluster(ctx)
	}
	if err == nil {
		err = r.setClock(ctx)
	}
	if err == nil {
		r.closePrefixes(&h, r.private)
		err = r.finish(ctx, h)
	}
	return Summary{
		Point: r.Archive.timeOf(c.head.id), Began: h.Began, Files: c.state.count, Unread: h.Unread, Scanned: r.scanned,
		ChangedFiles: r.changed.Load(), ReadBytes: r.read.Load(), SentBytes: c.sent,
	}, err
}

// finish leaves the chain's head as the place's newest point.
func (r *round) finish(ctx context.Context, h header) error {
	c := r.chain
	switch overtaken, superseded, err := c.lookAtOthers(ctx); {
	case err != nil:
		return err
	case superseded && !r.Full:
		return errSuperseded
	case overtaken && r.repeatsLeft > 0:
		r.repeatsLeft--
		return errOvertaken
	case r.SkipIdle && c.head.id == c.newestPoint && len(c.pending.text) == 0 && h.sameAs(c.state.header):
		c.state.Cursor = h.Cursor
		return c.check(ctx, c.head)
	}
	if err := c.save(ctx, pointKind, h); err != nil {
		return err
	}
	if err := c.summarize(ctx); err != nil && ctx.Err() == nil {
		r.Warn(fmt.Errorf("the next start will take longer: %w", err))
	}
	return nil
}

func (h header) sameAs(other header) bool {
	return slices.Equal(h.Unread, other.Unread) && slices.Equal(h.UnreadFiles, other.UnreadFiles) && maps.EqualFunc(h.Buckets, other.Buckets, slices.Equal)
}

func (r *round) checkCluster(ctx context.Context) error {
	_, err := r.identify(ctx)
	return err
}

// identify makes sure that the cluster is the chain's, and returns its version.
func (r *round) identify(ctx context.Context) (uint32, error) {
	cluster, err := copying.Identify(ctx, r.Client)
	if s := r.chain.state; err == nil && s.Cluster == "" {
		s.Cluster = cluster.ID
	} else if err == nil && s.Cluster != cluster.ID {
		return 0, ErrOtherCluster
	}
	return cluster.Version, err
}
