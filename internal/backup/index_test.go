package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/backup/store"
)

func TestDescriptionsThatAnEarlierReleaseHasStoredAreFetchedAgain(t *testing.T) {
	w := newWorld(t)
	a, name := w.archive(w.store), indexName{}
	for _, lines := range []string{`{"file":"7","version":{"stamp":"5","description":{"names":["default/a"]}}}`, ""} {
		name = indexName{a.newID(name.id), pointKind, name.id}
		sealed, err := a.seal(nil, fmt.Appendf(nil, `{"format":1,"id":%q,"cluster":"test","buckets":{"default":{}},"cursor":"c"}`+"\n%s", name.id, lines))
		must(t, errors.Join(err, w.store.Put(t.Context(), name.object(1), sealed)))
	}
	for _, when := range []string{"before", "after"} {
		if c := w.resume(); c.describes(7, 5) || c.state.Cursor != "" || c.state.file(7).names() == nil {
			t.Errorf("%s a prune, it goes on from %q with %+v", when, c.state.Cursor, c.state.file(7))
		}
		must(t, w.prune(w.store, Retention{Last: 1}))
	}
}

type breakingOff struct{ store.Store }

func (b breakingOff) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if strings.HasSuffix(name, ".1") {
		return nil, io.ErrUnexpectedEOF
	}
	return b.Store.Get(ctx, name, offset, length)
}

func TestAnIndexWhoseDownloadBreaksOffIsReadFromItsSecondCopy(t *testing.T) {
	w := newWorld(t)
	must(t, w.round(w.resume(), map[string]string{"default/a": "a"}))
	_, err := w.archive(breakingOff{w.store}).Point(t.Context(), time.Time{})
	must(t, err)
}

func TestAVerificationTellsTheFilesOfTwoClustersApart(t *testing.T) {
	w := newWorld(t)
	must(t, w.round(w.resume(), map[string]string{"default/first-a": "a"}))
	packs, _ := w.store.List(t.Context(), packFolder)
	must(t, w.store.Delete(t.Context(), packFolder+"/"+packs[0]))
	a := w.archive(w.store)
	h, err := a.readHistory(t.Context())
	must(t, err)
	c := a.beginChain(h)
	c.state.Cluster = "second"
	must(t, c.add(t.Context(), line{File: 'a', Version: &version{Description: &client.Description{Names: []string{"default/second"}}}}))
	must(t, c.save(t.Context(), pointKind, header{Cluster: "second"}))
	if verdict, err := a.Verify(t.Context(), func(int64) {}); err != nil || !slices.Equal(verdict.LostEarlier, []string{"default/first-a"}) {
		t.Errorf("%+v, %v", verdict, err)
	}
}

func TestAKeyMayHaveSpacesAroundIt(t *testing.T) {
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	_, err = ParseKey(fmt.Appendf(nil, " # a comment\n \n\t%s  \r\n", identity))
	must(t, err)
}
