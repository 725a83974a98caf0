package httpserver

import (
	"hash/maphash"
	"net/http"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// The requests that a connection brought during a pause share one wide date. Each is judged by its beginning, and its file
// remembers its end. So of two writes to one name, the second would be refused for the first. Instead it follows the first: it
// takes over that one's stamp, unless another writer's request may lie between them.
//
// A request that is read as it comes needs none of this, and takes no lock here.

// keptStamps is how many names are remembered. A write whose name has been forgotten may be refused, and undoes nothing.
const keptStamps = 32 << 10

// writer is a source of writes whose order is known: a connection, or a recorder with all of its connections.
type writer struct {
	id uint64
	// place orders the connections of one id.
	place uint64
}

// stamps are kept by the hash of a name.
type stamps struct {
	seed  maphash.Seed
	mu    *sync.Mutex
	names *simplelru.LRU[uint64, nameStamps]
}

type nameStamps struct {
	// last is the writer that has last begun a write.
	last writer
	// begun is its latest stamp, and made the latest of a write that may have taken effect, from the place in last.
	begun, made time.Time
	// rivals is the latest stamp of the writers before it.
	rivals time.Time
}

func newStamps() stamps {
	names, _ := simplelru.NewLRU[uint64, nameStamps](keptStamps, nil) // It fails only for a size of zero.
	return stamps{maphash.MakeSeed(), new(sync.Mutex), names}
}

// NameWrite says which files a request is about to change. It ignores a read.
func NameWrite(r *http.Request, names ...string) {
	NameWrites(r, len(names), func(i int) string { return names[i] })
}

// NameWrites is NameWrite for a batch.
func NameWrites(r *http.Request, count int, name func(int) string) {
	s := sessionOf(r)
	if s == nil || !isWrite(r) || !s.conn.age.recorder.Load() && !s.conn.age.layUnread() {
		return
	}
	all, a := s.conn.admission.stamps, s.conn.age
	var follows time.Time
	hasRival := false
	all.mu.Lock()
	defer all.mu.Unlock()
	for i := range count {
		hash := maphash.String(all.seed, name(i))
		known, _ := all.names.Get(hash)
		if known.last.id != s.writer.id {
			known = nameStamps{last: s.writer, rivals: later(known.rivals, known.begun)}
		}
		if hasRival = hasRival || known.rivals.After(a.came.From); known.last.place <= s.writer.place {
			follows = later(follows, known.made)
		}
		known.begun = later(known.begun, a.stamp())
		all.names.Add(hash, known)
		s.written = append(s.written, hash)
	}
	if !hasRival {
		a.follow(follows)
	}
}

// keepStamps follows a request.
func (s *session) keepStamps(mayHaveChanged bool) {
	written, all := s.written, &s.conn.admission.stamps
	if s.written = nil; written == nil || !mayHaveChanged {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, hash := range written {
		if known, _ := all.names.Get(hash); known.last.id == s.writer.id {
			known.made, known.last.place = later(known.made, s.conn.age.stamp()), max(known.last.place, s.writer.place)
			all.names.Add(hash, known)
		}
	}
}
