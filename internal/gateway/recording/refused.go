package recording

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/keyring"
	"fernhill.example/quarry/internal/metadata/meta"
)

// ffmpeg goes on after a refusal, so its next playlist lists a segment that was never stored. Such a playlist is refused, and the last
// good one stays, with its segments. That ends when the playlist no longer lists the segment, or when anyone has put
// a file of that name. A playlist is never edited (journal/no-order-between-connections.md).

const (
	// keptOutcomes is how many refused names and folders are remembered. Each playlist refreshes those that it lists.
	keptOutcomes = 64 << 10
	// longestPlaylist is what is looked at of one. That is over a week of segments of two seconds.
	longestPlaylist = 16 << 20
	// longestName is what is kept of a refused name, which may have been refused for its length.
	longestName   = 2 << 10
	dashExtension = ".mpd"
	// anyName has failed once any has. Until then, a recorder's playlists need not be read.
	anyName = "/"
)

var errCutShort = fmt.Errorf("%w: the connection was closed while the write waited for earlier ones", meta.ErrUnavailable)

// outcome is that of a recorder's latest put to a name, or of its latest segment or playlist in a folder.
type outcome struct {
	number uint64
	failed bool
	// arrived is when a put that has failed did so. name is its own, and is kept only for a folder.
	arrived time.Time
	name    string
}

// subject is what an outcome is about. It has a role if its name is a folder's.
type subject struct {
	recorder uint64
	role     role
	name     string
}

func (u *Upload) keyOf(of role, name string) uint64 {
	return maphash.Comparable(u.all.seed, subject{u.recorder, of, name})
}

// note keeps an outcome, unless that of a later write is known.
func (u *Upload) note(of role, name string, next outcome) {
	key := u.keyOf(of, name)
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	if last, isKnown := u.all.outcomes.Peek(key); last.number <= next.number && (next.failed || isKnown || of != 0) {
		u.all.outcomes.Add(key, next)
	}
}

// outcomeOf returns the zero outcome if none is known.
func (u *Upload) outcomeOf(of role, name string) outcome {
	key := u.keyOf(of, name)
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	last, _ := u.all.outcomes.Get(key)
	return last
}

func (u *Upload) hasFailed(name string) bool { return u.outcomeOf(0, name).failed }

func (u *Upload) noteOutcome(stored bool) {
	if u.role == deletion {
		return
	}
	folder, own := path.Dir(u.name), outcome{number: u.number, failed: !stored, arrived: u.arrived}
	if u.note(0, u.name, own); !stored {
		u.note(0, anyName, own)
		own.name = strings.Clone(problem.Shorten(u.name, longestName))
	}
	if u.note(u.role, folder, own); u.role == segment { // Segments often have a folder below their playlist's.
		u.note(segment, path.Dir(folder), own)
	}
}

// isMissing reports whether the recorder's put of a name has failed, and nobody has written the name since that arrived.
// An older file of the name does not count, as it belongs to another recording. A key learns nothing about a name beyond its reach.
func (u *Upload) isMissing(name string) bool {
	refused := u.outcomeOf(0, name)
	if !refused.failed || u.key.Allow(keyring.Write, name) != nil {
		return refused.failed
	}
	info, err := u.all.config.Stat(u.request.Context(), name)
	if err != nil || info.ChangedAt() < u.all.config.ClusterTime().Add(-time.Since(refused.arrived)).UnixNano() {
		return true
	}
	u.note(0, name, outcome{number: refused.number})
	return false
}

// refuseFor also tells the operator, since ffmpeg reads no answer.
func (u *Upload) refuseFor(missing string) error {
	missing = problem.Shorten(missing, longestName)
	u.all.config.Logger.Warn("a playlist was refused, as it lists a file whose upload has failed", "playlist", problem.Shorten(u.name, longestName), "file", missing)
	return fmt.Errorf("%w: the playlist lists %s, whose upload has failed; put a file of that name, or leave it out", meta.ErrUnavailable, missing)
}

// checkPlaylist is given the earlier writes that are still under way.
func (u *Upload) checkPlaylist(passed []*Upload) error {
	if strings.EqualFold(path.Ext(u.name), dashExtension) { // It names its segments by a pattern.
		if last := u.outcomeOf(segment, path.Dir(u.name)); last.failed && u.isMissing(last.name) {
			return u.refuseFor(last.name)
		}
		return nil
	}
	if len(passed) == 0 && !u.hasFailed(anyName) && !u.maySlide() {
		return nil
	}
	text, err := u.readPlaylist()
	if err != nil {
		return err
	}
	u.listed = listedFiles(u.name, text)
	for _, other := range passed {
		if other.role != deletion && other.name != u.name && slices.Contains(u.listed, other.name) {
			u.awaitBytes(other)
		}
	}
	for _, name := range u.listed {
		switch {
		case !u.isMissing(name):
		case roleOf(http.MethodPut, name) != playlist:
			return u.refuseFor(name)
		// ffmpeg sends a master playlist only once, and the others again with each segment. In a pipeline, those may lie behind it.
		case !u.pipelined && !u.outlasts(func() bool { return u.hasFailed(name) }) && u.isMissing(name):
			return u.refuseFor(name)
		}
	}
	u.request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(text), u.request.Body))
	return nil
}

// readPlaylist charges the request for the memory, also for that of the names in it.
func (u *Upload) readPlaylist() ([]byte, error) {
	const step, factor = 16 << 10, 6
	var text bytes.Buffer
	for text.Len() < longestPlaylist {
		if _, err := io.CopyN(&text, u.request.Body, step); err != nil {
			break // The handler gets a body's error again when it reads on.
		}
		if err := httpserver.Reserve(u.request, factor*step); err != nil {
			return nil, err
		}
	}
	return text.Bytes(), nil
}

// awaitPlaylist holds a delete back while the playlist that has ceased to list its file could not be stored.
// In the end it goes ahead. Or nothing would ever delete the segment, and the quota that it fills could stop the recording for good.
func (u *Upload) awaitPlaylist() {
	if u.carried != deletion || u.hasFailed(u.name) { // No playlist could come, or none lists it.
		return
	}
	folder := path.Dir(u.name)
	isListed := func() bool { // If its own folder has a playlist, the one above is another recording's.
		return cmp.Or(u.outcomeOf(playlist, folder), u.outcomeOf(playlist, path.Dir(folder))).failed
	}
	if !isListed() {
		return
	}
	u.start()
	u.finish() // A later put of the name goes on, and the shard then refuses this delete as late.
	u.outlasts(isListed)
}

// outlasts reports whether a playlist's failure has ended in time.
func (u *Upload) outlasts(failure func() bool) bool {
	u.poll(nil, func() bool { return !failure() || time.Since(u.arrived) > u.all.patience.playlist })
	return !failure()
}
