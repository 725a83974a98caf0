package mount

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// sharedLog is a gateway's one file, to which another host appends at random.
type sharedLog struct {
	mu      sync.Mutex
	random  *rand.Rand
	content string
}

func (l *sharedLog) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.random.IntN(3) == 0 {
		l.content += "other\n"
	}
	if describeSeven(w); r.Header.Get("Quarry-If-Size") != "" && r.Header.Get("Quarry-If-Size") != strconv.Itoa(len(l.content)) {
		w.WriteHeader(http.StatusPreconditionFailed)
		return
	}
	l.content += string(body)
	w.Header().Set("Quarry-Size", strconv.Itoa(len(l.content)))
}

// appendAtRandom makes calls through one inode as the kernel does, and returns those that have succeeded.
func appendAtRandom(q *writeQueue, random *rand.Rand, thread uint32) (succeeded []string) {
	inode := new(file)
	for number := range uint64(30) {
		from := call{writer: &writer{inode: inode}, thread: thread, earlier: number, counted: true, durable: random.IntN(2) == 0}
		var whole string
		var err error
		for left := random.IntN(4); left >= 0 && err == nil; left-- {
			piece := fmt.Sprintf("%d.%d.%d %s%s", thread, number, left, strings.Repeat("x", piecePages), []string{"", "\n"}[random.IntN(2)])
			whole += piece
			if err = q.add(run{offset: atEnd, data: []byte(piece)}, from); err == nil && from.durable {
				err = q.failureOf(from.writer)
			} else if random.IntN(4) == 0 {
				q.settleNow()
			}
		}
		if q.noteNoCall(inode); err == nil && q.failureOf(from.writer) == nil {
			succeeded = append(succeeded, whole)
		}
	}
	return succeeded
}

func TestRandomCallsThroughSeveralInodesLandWholeAndInOrderOrFail(t *testing.T) {
	for seed := range uint64(20) {
		log := &sharedLog{random: rand.New(rand.NewPCG(seed, 0))}
		m := mountOf(t, httptest.NewServer(log))
		q := m.open.acquire(m, location{"default", "log"}, "7", 0).writes
		q.watching = true // The threads are made up.
		var succeeded [3][]string
		var threads sync.WaitGroup
		for i := range succeeded {
			threads.Go(func() { succeeded[i] = appendAtRandom(q, rand.New(rand.NewPCG(seed, uint64(i+1))), uint32(i+1)) })
		}
		threads.Wait()
		log.mu.Lock()
		for i, calls := range succeeded {
			rest, found := log.content, len(calls) > 0
			for _, whole := range calls {
				if _, rest, found = strings.Cut(rest, whole); !found {
					break
				}
			}
			if !found {
				t.Errorf("seed %d: thread %d's %d calls have succeeded, and are not all whole and in order", seed, i+1, len(calls))
			}
		}
		log.mu.Unlock()
	}
}
