package recording

import (
	"context"
	"hash/maphash"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"fernhill.example/quarry/internal/base/flow"
	"fernhill.example/quarry/internal/base/sender"
	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/catalog"
	"fernhill.example/quarry/internal/metadata/keyring"
)

// Config is what Recorders need to see whether a refused file has been put since.
type Config struct {
	Stat func(ctx context.Context, name string) (*catalog.Info, error)
	// ClusterTime is the clock that dates the files.
	ClusterTime func() time.Time
	Logger      *slog.Logger
}

// Key is a request's API key.
type Key interface {
	FlowKey() flow.Key
	Allow(needed keyring.Right, name string) error
}

// Recorders are those of one port.
type Recorders struct {
	config   Config
	seed     maphash.Seed
	patience patience

	mu sync.Mutex
	// uploads has, for each recorder, the write that each connection is busy with. A pipeline keeps its last one until it ends.
	uploads map[uint64]map[httpserver.Recorder]*Upload
	// entered counts the writes.
	entered  uint64
	outcomes *simplelru.LRU[uint64, outcome]
	listings *simplelru.LRU[uint64, listing]
	lenders  map[uint64]*Upload
}

// New returns Recorders that have seen no write.
func New(c Config) *Recorders {
	outcomes, _ := simplelru.NewLRU[uint64, outcome](keptOutcomes, nil) // It fails only for a size of zero.
	listings, _ := simplelru.NewLRU[uint64, listing](keptOutcomes, nil)
	return &Recorders{
		config: c, seed: maphash.MakeSeed(), patience: defaultPatience, uploads: map[uint64]map[httpserver.Recorder]*Upload{}, outcomes: outcomes, listings: listings,
		lenders: map[uint64]*Upload{},
	}
}

// role is what a write is to its recording.
type role uint8

const (
	segment role = 1 << iota
	playlist
	deletion
)

func roleOf(method, name string) role {
	switch extension := strings.ToLower(path.Ext(name)); {
	case method == http.MethodDelete:
		return deletion
	case extension == ".m3u8", extension == ".m3u", extension == dashExtension:
		return playlist
	default:
		return segment
	}
}

// Upload is a recorder's put or delete. A nil one stands for any other request.
type Upload struct {
	all *Recorders
	// request is only for the upload's own goroutine.
	request *http.Request
	key     Key
	conn    httpserver.Recorder

	recorder, place, number uint64
	name                    string
	role                    role
	arrived                 time.Time
	// pipelined is set if more writes may lie behind it on its connection.
	pipelined bool
	// carried has the roles of its connection's writes so far, and folder is that of their last segment, or else its own.
	carried role
	folder  string

	// started is closed once it waits for no other write, at startedAt. done is closed once no other need wait for it.
	started, done chan struct{}
	startedAt     time.Time
	start, finish func()

	// loan is set if it is a put whose key a post may borrow, and lender if it is such a post (loan.go).
	loan   *loan
	lender *Upload
	// listed are the files of a playlist that has been read.
	listed []string
	// flush is set if its bytes are stored as they arrive.
	flush atomic.Pointer[func() (isStored func() bool)]
}

// IsSegment reports whether it is a recorder's put of anything but a playlist.
func (u *Upload) IsSegment() bool { return u != nil && u.role == segment }

// Streams says that its bytes are stored as they arrive. A playlist that lists it calls flush, and waits only for the bytes that have come so far.
func (u *Upload) Streams(flush func() (isStored func() bool)) { u.flush.Store(&flush) }

// Enter gives a request its place, if it is a recorder's. It comes before anything that may refuse the write to a name.
// The lender is nil unless the key is borrowed.
func (all *Recorders) Enter(r *http.Request, key Key, name string, lender *Upload) *Upload {
	conn, ok := httpserver.RecorderOf(r)
	if !ok {
		return nil
	}
	u := &Upload{
		all: all, request: r, key: key, conn: conn, recorder: maphash.Comparable(all.seed, [2]flow.Key{conn.Address(), key.FlowKey()}), place: conn.Place(),
		name: name, role: roleOf(r.Method, name), folder: path.Dir(name), arrived: time.Now().Add(-sender.From(r.Context()).Ages().Least),
		pipelined: !r.Close && r.Header["Connection"] != nil, started: make(chan struct{}), done: make(chan struct{}),
	}
	u.start = sync.OnceFunc(func() {
		u.startedAt = time.Now()
		close(u.started)
	})
	u.finish = sync.OnceFunc(func() { close(u.done) })
	if u.lender = lender; u.role == segment && r.ContentLength < 0 && !httpserver.WasPosted(r) {
		u.offerLoan()
	}
	all.add(u)
	conn.AfterRequest(u.end)
	conn.Identify(u.recorder, u.place)
	return u
}

func (all *Recorders) add(u *Upload) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.uploads[u.recorder] == nil {
		all.uploads[u.recorder] = map[httpserver.Recorder]*Upload{}
	}
	all.entered++
	u.number, u.carried = all.entered, u.role
	if last := all.uploads[u.recorder][u.conn]; last != nil {
		if u.pipelined, u.carried = true, u.carried|last.carried; u.role != segment && last.carried&segment != 0 {
			u.folder = last.folder
		}
	} else if recorder, conn := u.recorder, u.conn; u.pipelined {
		context.AfterFunc(conn.Open(), func() { all.remove(recorder, conn) })
	} else if !conn.IsFirst() { // A proxy drops ffmpeg's Connection header, and uses any of its own connections.
		u.place = conn.NewPlace()
	}
	all.uploads[u.recorder][u.conn] = u
}

func (all *Recorders) remove(recorder uint64, conn httpserver.Recorder) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if delete(all.uploads[recorder], conn); len(all.uploads[recorder]) == 0 {
		delete(all.uploads, recorder)
	}
}

// Await returns once an admitted write may be carried out, or fails if it must not be. It may read the request's body, and put the same bytes in its place.
func (u *Upload) Await() error {
	if u == nil {
		return nil
	}
	u.awaitStrangers(u.place)
	passed := u.awaitEarlier()
	var err error
	switch u.role {
	case playlist:
		err = u.checkPlaylist(passed)
	case deletion:
		u.awaitPlaylist()
	case segment:
	}
	if u.start(); err == nil && u.conn.Open().Err() != nil {
		return errCutShort
	}
	return err
}

func (u *Upload) end(stored bool) {
	if lent := u.decide(false); !lent && (u.lender == nil || u.lender.decide(false)) { // Or a stranger could have playlists refused.
		u.noteOutcome(stored)
	}
	if stored {
		u.noteListed()
	}
	if u.request, u.listed = nil, nil; !u.pipelined || u.conn.Open().Err() != nil {
		u.all.remove(u.recorder, u.conn)
	}
	u.start()
	u.finish()
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
