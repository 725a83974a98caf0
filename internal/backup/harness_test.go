package backup

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/internal/base/protocol"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type memoryStore struct {
	mu      sync.Mutex
	objects map[string][]byte
}

func (m *memoryStore) String() string                           { return "memory" }
func (m *memoryStore) Prepare(context.Context, ...string) error { return nil }

func (m *memoryStore) Put(_ context.Context, name string, content []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[name] = append([]byte{}, content...)
	return nil
}

func (m *memoryStore) PutFrom(ctx context.Context, name string, content *io.SectionReader) error {
	all, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	return m.Put(ctx, name, all)
}

func (m *memoryStore) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	content, ok := m.objects[name]
	if !ok {
		return nil, fs.ErrNotExist
	}
	if content = content[min(int(offset), len(content)):]; length != store.Whole {
		content = content[:min(int(length), len(content))]
	}
	return content, nil
}

func (m *memoryStore) List(_ context.Context, folder string) (names []string, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for object := range m.objects {
		if name, inside := strings.CutPrefix(object, folder+"/"); inside {
			names = append(names, name)
		}
	}
	return names, nil
}

func (m *memoryStore) Delete(_ context.Context, name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, name)
	return nil
}

var errKilled = errors.New("killed")

// interrupted is one program's view of a store. Something else happens before one of its calls, and that may kill it.
type interrupted struct {
	store.Store
	mu        sync.Mutex
	callsLeft int
	happen    func() error
	err       error
}

func (s *interrupted) call() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.callsLeft--; s.callsLeft == -1 {
		s.err = s.happen()
	}
	return s.err
}

func (s *interrupted) Put(ctx context.Context, name string, content []byte) error {
	if err := s.call(); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, content)
}

func (s *interrupted) List(ctx context.Context, folder string) ([]string, error) {
	if err := s.call(); err != nil {
		return nil, err
	}
	return s.Store.List(ctx, folder)
}

func (s *interrupted) Delete(ctx context.Context, name string) error {
	if err := s.call(); err != nil {
		return err
	}
	return s.Store.Delete(ctx, name)
}

// world is a store with a clock that moves on with each look, and the files of each point that a backup has confirmed.
type world struct {
	t          testing.TB
	store      *memoryStore
	key        *Key
	mu         sync.Mutex
	clock      time.Time
	confirmed  map[id]map[string]string
	tableBytes int
}

func newWorld(t testing.TB) *world {
	return &world{t: t, store: &memoryStore{objects: map[string][]byte{}}, clock: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), confirmed: map[id]map[string]string{}, tableBytes: tableBytes}
}

func (w *world) now() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.clock = w.clock.Add(2 * time.Millisecond)
	return w.clock
}

func (w *world) archive(s store.Store) *Archive {
	return &Archive{ID: "test", store: s, key: w.key, hostTime: w.now, tableBytes: w.tableBytes}
}

// resume starts a backup, which goes on from what there is now.
func (w *world) resume() *chain {
	a := w.archive(w.store)
	h, err := a.readHistory(w.t.Context())
	must(w.t, err)
	c, err := a.resume(w.t.Context(), h, func(error) {})
	must(w.t, err)
	c.state.Cluster = "test"
	must(w.t, c.adopt(w.t.Context(), protocol.Version))
	return c
}

// round makes a point with these files, each in a pack of its own. A name's last letter is its file's id, and content only grows.
func (w *world) round(c *chain, files map[string]string) error {
	group, ctx := errgroup.WithContext(w.t.Context())
	p, gone := packer{uploads: &uploads{c, group, ctx}}, map[uint64]bool{}
	for key := range c.state.files.All() {
		gone[fileIn(key)] = true
	}
	c.savedAt = w.now()
	for name, content := range files {
		id := uint64(name[len(name)-1])
		from := c.has(id, 1)
		_, err := p.copy(id, 1, from, int64(len(content)), strings.NewReader(content[from:]))
		must(w.t, err)
		p.lineOf(id, 1).Version = &version{Size: int64(len(content)), Stamp: 1, Description: &client.Description{Names: []string{name}}}
		p.flush()
		delete(gone, id)
	}
	for id := range gone {
		p.lines = append(p.lines, line{File: id, Gone: true})
	}
	p.flush()
	if err := group.Wait(); err != nil {
		return err
	}
	err := c.save(w.t.Context(), pointKind, header{Cluster: "test", Began: w.now()})
	if err == nil {
		w.confirmed[c.head.id] = files
	}
	return err
}

func (w *world) prune(s store.Store, keep Retention) error {
	a := w.archive(s)
	plan, err := a.PlanPrune(w.t.Context(), keep)
	if err == nil {
		_, err = a.Prune(w.t.Context(), plan)
	}
	return err
}

// read returns the files of a point that can be read, and the names of the others.
func (w *world) read(at time.Time) (p *Point, files map[string]string, lost []string) {
	w.t.Helper()
	a := w.archive(w.store)
	p, err := a.Point(w.t.Context(), at)
	must(w.t, err)
	files = map[string]string{}
	w.t.Cleanup(p.Close)
	blocks := newBlockCache(func(b *block) ([]byte, error) { return a.readBlock(w.t.Context(), b) })
	for f := range p.Select("").readable() {
		if content, err := io.ReadAll(f.open(blocks)); err == nil {
			files[f.names[0]] = string(content)
		} else {
			lost = append(lost, f.names[0])
		}
	}
	return p, files, lost
}

// wantSound reads every confirmed point that no prune has given up.
func (w *world) wantSound() {
	w.t.Helper()
	mark, err := w.archive(w.store).readMark(w.t.Context())
	must(w.t, err)
	for point, want := range w.confirmed {
		if point < mark {
			continue
		}
		if p, files, _ := w.read(point.time()); !p.Finished.Equal(point.time()) || p.Damage != nil || !maps.Equal(files, want) {
			w.t.Fatalf("the point %s is that of %v, with %v and %v, not %v", point, p.Finished, p.Damage, files, want)
		}
	}
	if verdict, err := w.archive(w.store).Verify(w.t.Context(), func(int64) {}); err != nil || len(verdict.Damage) > 0 {
		w.t.Fatalf("%+v, %v", verdict, err)
	}
}
