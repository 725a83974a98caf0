package mirror_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/mirror"
	"fernhill.example/quarry/test/testcluster"
)

var shared = &testcluster.Shared{}

func TestMain(m *testing.M) { testcluster.Main(m, shared) }

type (
	planner func(context.Context, mirror.Job) (*mirror.Plan, error)
	results map[string]mirror.Result
)

func (r results) Outcome(o mirror.Outcome) {
	if o.Result != mirror.Unchanged {
		r[o.Path] = o.Result
	}
}

func (results) Moved(int64) {}

// pair is a folder and a prefix, with a wire between them that counts the bytes of files.
type pair struct {
	*testing.T
	mirror.Job
	direct *client.Client
	bytes  atomic.Int64
	// before, if set, sees each request, and may fail it.
	before func(*http.Request) error
	wire   func(*http.Request) (*http.Response, error)
}

func begin(t *testing.T) *pair {
	t.Parallel()
	cluster, err := client.LoadCluster(filepath.Join(shared.Get(t).Dir, "cluster.json"))
	p := &pair{T: t, wire: http.DefaultTransport.RoundTrip}
	p.must(err)
	p.direct, err = client.New(cluster, client.Options{})
	p.must(err)
	p.Job = mirror.Job{
		Bucket: client.DefaultBucket, Prefix: rand.Text() + "/", Folder: t.TempDir(), Ledger: filepath.Join(t.TempDir(), "ledger"),
		TypeOf: func(string) string { return "" },
	}
	p.Client, err = client.New(cluster, client.Options{Transport: p})
	p.must(err)
	return p
}

func (p *pair) RoundTrip(r *http.Request) (*http.Response, error) {
	if p.before != nil {
		if err := p.before(r); err != nil {
			return &http.Response{StatusCode: http.StatusBadRequest, Status: err.Error(), Body: http.NoBody}, nil
		}
	}
	response, err := p.wire(r)
	if p.bytes.Add(r.ContentLength); err == nil && r.Method == http.MethodGet && r.URL.RawQuery == "" {
		p.bytes.Add(response.ContentLength)
	}
	return response, err
}

func (p *pair) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *pair) try(plan planner) (results, error) {
	p.bytes.Store(0)
	got := results{}
	made, err := plan(p.Context(), p.Job)
	if err != nil {
		return got, err
	}
	return got, made.Run(p.Context(), got)
}

func (p *pair) sync(plan planner, want results) {
	p.Helper()
	if got, err := p.try(plan); err != nil || !maps.Equal(got, want) {
		p.Fatalf("got %v and %v, want %v", got, err, want)
	}
}

func (p *pair) wantMovedAtMost(bytes int64) {
	if p.Helper(); p.bytes.Load() > bytes {
		p.Fatalf("%d bytes were moved, not at most %d", p.bytes.Load(), bytes)
	}
}

func (p *pair) path(name string) string      { return filepath.Join(p.Folder, name) }
func (p *pair) file(name string) client.File { return p.direct.File(p.Bucket, p.Prefix+name) }

// side is the folder or the prefix, so that one test serves both directions.
type side struct {
	write, extend func(name string, content []byte)
	read          func(name string) ([]byte, error)
}

func (p *pair) here() side {
	write := func(flag int) func(string, []byte) {
		return func(name string, content []byte) {
			p.must(os.MkdirAll(filepath.Dir(p.path(name)), 0o777))
			file, err := os.OpenFile(p.path(name), os.O_WRONLY|os.O_CREATE|flag, 0o666)
			p.must(err)
			_, err = file.Write(content)
			p.must(errors.Join(err, file.Close()))
		}
	}
	return side{write(os.O_TRUNC), write(os.O_APPEND), func(name string) ([]byte, error) { return os.ReadFile(p.path(name)) }}
}

func (p *pair) there() side {
	return side{
		func(name string, content []byte) {
			_, err := p.file(name).Put(p.Context(), bytes.NewReader(content))
			p.must(err)
		},
		func(name string, content []byte) {
			_, err := p.file(name).Append(p.Context(), content)
			p.must(err)
		},
		func(name string) ([]byte, error) {
			reader, err := p.file(name).Open(p.Context())
			if err != nil {
				return nil, err
			}
			defer reader.Close()
			return io.ReadAll(reader)
		},
	}
}

func (p *pair) want(s side, name string, content ...[]byte) {
	p.Helper()
	if got, err := s.read(name); err != nil || !bytes.Equal(got, bytes.Join(content, nil)) {
		p.Fatalf("%s has other bytes, %d of them: %v", name, len(got), err)
	}
}

func (p *pair) writeAll(s side, names string) {
	for name := range strings.FieldsSeq(names) {
		s.write(name, []byte(name))
	}
}

func bothWays(t *testing.T, test func(p *pair, plan planner, source, target side)) {
	t.Parallel()
	t.Run("up", func(t *testing.T) {
		p := begin(t)
		test(p, mirror.PlanUpload, p.here(), p.there())
	})
	t.Run("down", func(t *testing.T) {
		p := begin(t)
		test(p, mirror.PlanDownload, p.there(), p.here())
	})
}
