package migrate_test

import (
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/migrate"
	"fernhill.example/quarry/internal/restore"
	"fernhill.example/quarry/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m, &testcluster.Shared{}) }

// lastStep has the flags of the run that brings what has changed.
var lastStep = migrate.Options{Overwrite: true, Delete: true, Quick: true, WritersStopped: true}

// results leaves out the names that were copied, or there already.
type results map[string]restore.Result

func (r results) Outcome(o restore.Outcome) {
	if o.Result != restore.Restored && o.Result != restore.Present {
		r[o.Name] = o.Result
	}
}

func (r results) Omission(what migrate.Omission, subject string) {
	if strings.Contains(string(what), "trash") {
		r[subject] = "trash"
	}
}

// side is one of two clusters.
type side struct {
	*client.Client
	t       *testing.T
	cluster client.Cluster
	dir     string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (s side) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func (s side) file(name string) client.File {
	bucket, key, _ := strings.Cut(name, "/")
	return s.File(bucket, key)
}

func (s side) put(name, content string) {
	must(s.file(name).Put(s.t.Context(), strings.NewReader(content)))
}

func (s side) bucket(name, document string) {
	s.must(s.PutBucketDocument(s.t.Context(), name, []byte(document)))
}

// each visits every name of every bucket.
func (s side) each(visit func(name, content string, file *client.Exported)) {
	for _, bucket := range must(s.Buckets(s.t.Context())) {
		for entry, err := range s.List(s.t.Context(), bucket, "") {
			name := bucket + "/" + must(entry, err).Key
			s.must(s.Export(s.t.Context(), []client.Wanted{{Name: name}}, func(file *client.Exported, content io.Reader) error {
				visit(name, string(must(io.ReadAll(content))), file)
				return nil
			}))
		}
	}
}

func (s side) want(contents map[string]string) {
	s.t.Helper()
	got := map[string]string{}
	if s.each(func(name, content string, _ *client.Exported) { got[name] = content }); !maps.Equal(got, contents) {
		s.t.Fatalf("the cluster has %q, not %q", got, contents)
	}
}

type move struct {
	from, to side
	// toSource, if set, carries a run's requests to the source.
	toSource http.RoundTripper
	// before, if set, sees each of a run's requests to the target, and may fail it.
	before atomic.Pointer[func(*http.Request) error]
}

func begin(t *testing.T) *move {
	t.Parallel()
	open := func(running *testcluster.Cluster) side {
		cluster := must(client.LoadCluster(filepath.Join(running.Dir, "cluster.json")))
		return side{must(client.New(cluster, client.Options{})), t, cluster, running.Dir}
	}
	first := testcluster.Start(t, testcluster.Options{Shards: 2})
	return &move{from: open(first), to: open(first.Beside(t, testcluster.Options{Shards: 2}))}
}

func (m *move) RoundTrip(r *http.Request) (*http.Response, error) {
	if before := m.before.Load(); before != nil && (*before)(r) != nil {
		refusal := `{"error": {"code": "unauthorized", "message": "the run was killed"}}`
		return &http.Response{StatusCode: http.StatusUnauthorized, Body: io.NopCloser(strings.NewReader(refusal))}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

// once does something before the first request that is due.
func (m *move) once(due func(*http.Request) bool, do func()) {
	do = sync.OnceFunc(do)
	m.before.Store(new(func(r *http.Request) error {
		if due(r) {
			do()
		}
		return nil
	}))
}

func (m *move) try(options migrate.Options) (results, error) {
	defer m.before.Store(nil)
	ctx, got := m.to.t.Context(), results{}
	source, target := must(migrate.Open(ctx, m.from.cluster, client.Options{Transport: m.toSource})), must(client.New(m.to.cluster, client.Options{Transport: m}))
	options.Target = m.to.cluster
	defer source.Close()
	defer target.Close()
	return got, migrate.Run(ctx, source, target, options, got)
}

func (m *move) sync(options migrate.Options, want results) {
	m.to.t.Helper()
	if got, err := m.try(options); err != nil || !maps.Equal(got, want) {
		m.to.t.Fatalf("got %v and %v, want %v", got, err, want)
	}
}
