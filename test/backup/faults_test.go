package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/test/testcluster"
)

// clockSlack covers the cluster's clock, which the test's must agree with for expiries.
const clockSlack = time.Second

// version is a file between two changes. Its content begins with its identity, which no other file has.
type version struct {
	identity, content string
	expires           time.Time
}

// epoch is all that a family's names led to, at most from the start of one change until the answer to the next.
type epoch struct {
	from, until time.Time
	files       map[string]version
}

// family is a few names that one client changes, so its history is exact.
type family struct {
	prefix string
	epochs []epoch
}

// change makes one random change, and returns what the names lead to then.
func (f *family) change(ctx context.Context, c *client.Client, random *rand.Rand) (map[string]version, error) {
	files, key := maps.Clone(f.epochs[len(f.epochs)-1].files), func() string { return fmt.Sprint(f.prefix, random.IntN(6)) }
	name, other := key(), key()
	file, old := c.File("default", name), files[name]
	data := string(testcluster.Content(fmt.Sprint(f.prefix, len(f.epochs)), 1+random.IntN(1<<random.IntN(16))))
	if !old.expires.IsZero() || !files[other].expires.IsZero() { // Those are left to expire.
		for name, v := range files {
			if !v.expires.IsZero() && time.Since(v.expires) > clockSlack {
				delete(files, name)
			}
		}
		return files, nil
	}
	setContent := func(content string) {
		for name, v := range files {
			if v.identity == old.identity {
				files[name] = version{identity: v.identity, content: content}
			}
		}
	}
	var err error
	switch choice := random.IntN(100); {
	case old.identity == "":
		var info client.Info
		var options []client.WriteOption
		if choice < 3 {
			options = append(options, client.WithExpiry(client.AfterCreation(time.Duration(1+random.IntN(3))*time.Second)))
		}
		identity := fmt.Sprintf("%s%d\n", f.prefix, len(f.epochs))
		info, err = file.Put(ctx, strings.NewReader(identity+data), options...)
		files[name] = version{identity, identity + data, info.Expires}
	case choice < 45:
		_, err = file.Append(ctx, []byte(data))
		setContent(old.content + data)
	case choice < 55:
		at := len(old.identity) + random.IntN(len(old.content)-len(old.identity)+1)
		_, err = file.Overwrite(ctx, int64(at), []byte(data))
		setContent(old.content[:at] + data + old.content[min(at+len(data), len(old.content)):])
	case choice < 60:
		_, err = file.Put(ctx, strings.NewReader(old.identity+data))
		setContent(old.identity + data)
	case choice < 65:
		_, err = file.Repack(ctx)
		if errors.Is(err, client.ErrInputsChanged) {
			err = nil
		}
	case choice < 70:
		err = file.Delete(ctx)
		delete(files, name)
	case choice < 75 && files[other].identity == "":
		_, err = file.Link(ctx, c.File("default", other))
		files[other] = old
	case other != name:
		_, err = file.Rename(ctx, c.File("default", other))
		files[other] = old
		delete(files, name)
	}
	return files, err
}

func (f *family) play(ctx, until context.Context, c *client.Client, random *rand.Rand) error {
	never := time.Now().Add(time.Hour)
	for f.epochs = []epoch{{until: never, files: map[string]version{}}}; until.Err() == nil; time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		files, err := f.change(ctx, c, random)
		if err != nil {
			return err
		}
		f.epochs[len(f.epochs)-1].until = time.Now()
		f.epochs = append(f.epochs, epoch{began, never, files})
	}
	return nil
}

// check holds a restored point against the history. Each file must be a version that had its name during the
// round. Each name and each file that was there throughout must be there, unless it expires before goneBy.
func (f *family) check(t *testing.T, p point, restored map[string]string, goneBy time.Time) {
	t.Helper()
	during := slices.DeleteFunc(slices.Clone(f.epochs), func(e epoch) bool { return e.until.Before(p.Began) || e.from.After(p.Point.Add(time.Millisecond)) })
	found := map[string]bool{}
	for key, content := range restored {
		if !strings.HasPrefix(key, f.prefix) {
			continue
		}
		name, _, _ := strings.Cut(key, ".~") // It has lost its name to a later file.
		i := slices.IndexFunc(during, func(e epoch) bool { return e.files[name].content == content })
		if i < 0 || content == "" {
			t.Errorf("point %v: %s has %d bytes, %.20q, which it did not have during that round", p.Point, key, len(content), content)
			continue
		}
		v := during[i].files[name]
		if found[key], found[v.identity] = true, true; !v.expires.IsZero() && v.expires.Before(p.Began.Add(-clockSlack)) {
			t.Errorf("point %v has %s, which had expired", p.Point, key)
		}
	}
	lasts := func(v version) bool {
		return v.identity != "" && (v.expires.IsZero() || v.expires.After(goneBy.Add(clockSlack)))
	}
	for name, v := range during[0].files {
		if !found[name] && !slices.ContainsFunc(during, func(e epoch) bool { return !lasts(e.files[name]) }) {
			t.Errorf("point %v lacks the name %s", p.Point, name)
		}
		lacksFile := func(e epoch) bool {
			return !slices.ContainsFunc(slices.Collect(maps.Values(e.files)), func(other version) bool { return other.identity == v.identity })
		}
		if lasts(v) && !found[v.identity] && !slices.ContainsFunc(during, lacksFile) {
			t.Errorf("point %v lacks the file %q", p.Point, v.identity)
		}
	}
}

type point struct{ Began, Point time.Time }

func restorePoint(t *testing.T, cluster *testcluster.Cluster, arguments ...string) (p point) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(wantExit(t, cluster, 0, append([]string{"restore", "--json"}, arguments...)...)), "\n")
	must(t, json.Unmarshal([]byte(lines[len(lines)-1]), &p))
	return p
}

func listPoints(t *testing.T, cluster *testcluster.Cluster, place string) []string {
	stdout, _, _ := cluster.Run(t, "backup", "points", place) // There may be no backup yet.
	return strings.Fields(string(stdout))
}

func awaitSaid(t *testing.T, backup *testcluster.Invocation, words string) {
	t.Helper()
	testcluster.Eventually(t, 2*testcluster.Timeout, func() error {
		ended := backup.EndsWithin(0)
		said := backup.Output()
		if strings.Contains(said, words) {
			return nil
		} else if ended {
			t.Fatalf("a backup has given up: %s", said)
		}
		return fmt.Errorf("a backup has not said %q: %s", words, said)
	})
}

func TestAFollowingBackupThatStartsInAnOutageOutlastsIt(t *testing.T) {
	t.Parallel()
	cluster, place, unused := testcluster.Start(t, small), filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "unused")
	backUp(t, cluster, place)
	for _, gateway := range cluster.Role("gateway") {
		gateway.Kill(t)
	}
	wantExit(t, cluster, 6, "backup", unused, "--follow", "--retry-for", "0") // Its address may be wrong.
	if _, err := os.Stat(unused); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a backup that never reached its cluster has made its place: %v", err)
	}
	backup := testcluster.Invoke(t, "--cluster", cluster.Dir, "backup", place, "--follow", "--interval", "200ms", "--retry-for", "0")
	awaitSaid(t, backup, "is tried again")
	for _, gateway := range cluster.Role("gateway") {
		gateway.Restart(t)
	}
	awaitSaid(t, backup, "point ")

	// It outlasts the end of the token that it started with, too.
	wantExit(t, cluster, 0, "key", "rotate", "admin_token", "--retry-for", "2m")
	wantExit(t, cluster, 0, "put", os.DevNull, "default/later", "--retry-for", "2m")
	awaitSaid(t, backup, "1 file, 1 changed")
}

// backUpUnderFaults runs two backups into one place. It kills them, a prune, and nodes, and takes the place away for a while.
func backUpUnderFaults(t *testing.T, cluster *testcluster.Cluster, place string, random *rand.Rand) {
	follow := func() *testcluster.Invocation {
		return testcluster.Invoke(t, "--cluster", cluster.Dir, "backup", place, "--follow", "--interval", "200ms")
	}
	awaitPoints := func() {
		since := time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
		testcluster.Eventually(t, 2*testcluster.Timeout, func() error {
			if points := listPoints(t, cluster, place); len(points) < 2 || points[len(points)-2] < since {
				return errors.New("the backups make no points")
			}
			return nil
		})
	}
	backups := []*testcluster.Invocation{follow(), follow()}
	for turn := range 10 {
		awaitPoints()
		var prune *testcluster.Invocation
		switch turn {
		case 1, 3, 4:
			prune = testcluster.Invoke(t, "backup", "prune", place, "--keep-last", "1")
		case 5:
			for _, backup := range backups { // One that started while the place is away would make a new one.
				awaitSaid(t, backup, "point ")
			}
			must(t, os.Rename(place, place+"-away"))
			time.Sleep(time.Second)
			must(t, os.Rename(place+"-away", place))
			awaitPoints()
		case 6, 7:
			node := cluster.Role([]string{"store", "meta"}[turn%2])[0]
			node.Kill(t)
			node.Restart(t)
		}
		time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
		if turn == 3 {
			prune.Kill(t)
		} else if prune != nil {
			prune.Must(t)
		}
		if backups[turn%2].EndsWithin(0) {
			t.Fatalf("a backup has given up: %s", backups[turn%2].Output())
		}
		backups[turn%2].Kill(t)
		backups[turn%2] = follow()
	}
	awaitPoints()
}

func TestRestoreAfterEveryNodeIsDestroyed(t *testing.T) {
	if testing.Short() {
		t.Skip("it is a fault test")
	}
	t.Parallel()
	place, families := filepath.Join(t.TempDir(), "backup"), make([]family, 16)
	if !t.Run("under load", func(t *testing.T) { // Its end kills the backups, and removes all nodes' folders.
		cluster := testcluster.Start(t, small)
		c := connect(t, cluster)
		until, stop := context.WithCancel(t.Context())
		var load errgroup.Group
		for i := range families {
			families[i].prefix = fmt.Sprintf("family-%d/", i)
			load.Go(func() error { return families[i].play(t.Context(), until, c, rand.New(rand.NewPCG(1, uint64(i)))) })
		}
		defer func() {
			stop()
			must(t, load.Wait())
		}()
		backUpUnderFaults(t, cluster, place, rand.New(rand.NewPCG(2, 0)))
	}) {
		return
	}

	cluster := testcluster.Start(t, small)
	wantExit(t, cluster, 0, "backup", "verify", place)
	check := func(p point, restored map[string]string, goneBy time.Time) {
		if len(restored) < len(families) {
			t.Errorf("point %v has only %d files", p.Point, len(restored))
		}
		for i := range families {
			families[i].check(t, p, restored, goneBy)
		}
	}
	newest, c, restored := restorePoint(t, cluster, place), connect(t, cluster), map[string]string{}
	for listed, err := range c.List(t.Context(), "default", "") {
		must(t, err)
		var content bytes.Buffer
		reader, err := c.File("default", listed.Key).Open(t.Context())
		if errors.Is(err, client.ErrNotFound) { // It has expired.
			continue
		}
		must(t, err)
		wrote(t)(io.Copy(&content, reader))
		must(t, reader.Close())
		restored[listed.Key] = content.String()
	}
	check(newest, restored, time.Now())

	points := listPoints(t, cluster, place)
	for i := 0; i < len(points); i += 1 + len(points)/25 {
		folder := t.TempDir()
		p := restorePoint(t, cluster, place, "--at", points[i], "--to", folder)
		check(p, readFolder(t, filepath.Join(folder, "default")), p.Point)
	}
	t.Logf("%d points, and %d changes in one family", len(points), len(families[0].epochs))
}
