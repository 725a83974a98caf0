package backup_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"fernhill.example/quarry/internal/backup"
	"fernhill.example/quarry/internal/backup/store"
	"fernhill.example/quarry/test/testcluster"
)

func TestAFollowerHeedsWhatBecomesOfItsPlace(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, small)
	for name, happen := range map[string]func(*testing.T, *backup.Job, string){
		"a full backup mends it": func(t *testing.T, _ *backup.Job, place string) {
			must(t, os.RemoveAll(filepath.Join(place, "packs")))
			backUp(t, cluster, place, "--full")
			cluster.File(t, "later").Put([]byte("later"))
		},
		"another backup adds a point": func(t *testing.T, job *backup.Job, place string) {
			other := backUp(t, cluster, place)
			if own, err := job.Round(t.Context()); err != nil || !own.Point.After(other.Point) {
				t.Errorf("it vouches for %v, but a restore takes %v: %v", own.Point, other.Point, err)
			}
		},
		"it is away": func(t *testing.T, job *backup.Job, place string) {
			must(t, os.Rename(place, place+".away"))
			if _, err := job.Round(t.Context()); err == nil {
				t.Error("a round succeeded without its place")
			}
			must(t, os.Rename(place+".away", place))
			if next, err := job.Round(t.Context()); err != nil || next.ReadBytes > 0 {
				t.Errorf("it read %d bytes again: %v", next.ReadBytes, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster.File(t, "log").Put([]byte(name))
			place, folder := t.TempDir(), t.TempDir()
			archive, err := backup.OpenOrCreate(t.Context(), store.Folder(place), nil)
			must(t, err)
			job := &backup.Job{Archive: archive, Client: connect(t, cluster), RetryFor: testcluster.Timeout, SkipIdle: true, Warn: func(err error) { t.Error(err) }}
			wrote(t)(job.Round(t.Context()))
			happen(t, job, place)
			wrote(t)(job.Round(t.Context()))
			wantExit(t, cluster, 0, "restore", place, "--to", folder)
			if found := readFolder(t, folder); found["default/log"] != name {
				t.Errorf("it restores %q", found)
			}
		})
	}
}

func TestAnErrorInTheBodyOfA200IsAnError(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"a"`)
		_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
	}))
	defer service.Close()
	s, err := store.NewS3(store.Service{Endpoint: service.URL, Region: "here", AccessKey: "a", SecretKey: "b"}, "bucket")
	must(t, err)
	_, listErr := s.List(t.Context(), "packs")
	for call, err := range map[string]error{"list": listErr, "put": s.Put(t.Context(), "a", []byte("a")), "delete": s.Delete(t.Context(), "a")} {
		if err == nil {
			t.Errorf("a %s succeeded", call)
		}
	}
}

func TestAFollowerBeginsNoBackupWhereOneIsAway(t *testing.T) {
	t.Parallel()
	cluster, place := testcluster.Start(t, small), filepath.Join(t.TempDir(), "disk")
	backUp(t, cluster, place)
	must(t, os.Rename(place, place+".away"))
	wantExit(t, cluster, 1, "backup", place, "--follow")
	if _, err := os.Stat(place); err == nil {
		t.Error("it has made the folder")
	}
}
