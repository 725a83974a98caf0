package recording

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/internal/gateway/httpserver"
	"fernhill.example/quarry/internal/metadata/meta"
)

// ffmpeg goes on after a refusal, so its next playlist lists a segment that was never stored. Such a playlist is refused, and the last
// good one stays, with its segments. But an HLS playlist may list that segment for the rest of the recording. So once
// it ends with a segment that was stored, it is taken again, and stored without those that were not.

const (
	// keptOutcomes is how many refused names and folders are remembered. Each playlist refreshes those that it lists.
	keptOutcomes = 64 << 10
	// longestPlaylist is what is looked at of one. That is over a week of segments of two seconds.
	longestPlaylist = 16 << 20
	dashExtension   = ".mpd"
	// anyName has failed once any has. Until then, a recorder's playlists need not be read.
	anyName = "/"
)

var (
	errCutShort        = fmt.Errorf("%w: the connection was closed while the write waited for earlier ones", meta.ErrUnavailable)
	errSegmentRefused  = fmt.Errorf("%w: the playlist lists a file whose upload has failed", meta.ErrUnavailable)
	errPlaylistRefused = fmt.Errorf("%w: the stored playlist may list this file, as the upload of a newer one has failed", meta.ErrUnavailable)
)

// outcome is that of a recorder's latest put to a name, or of its latest segment or playlist in a folder.
type outcome struct {
	number uint64
	failed bool
}

// subject is what an outcome is about. It has a role if its name is a folder's.
type subject struct {
	recorder uint64
	role     role
	name     string
}

// note keeps an outcome, unless that of a later write is known.
func (u *Upload) note(of role, name string, failed bool) {
	key := maphash.Comparable(u.all.seed, subject{u.recorder, of, name})
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	if last, isKnown := u.all.outcomes.Peek(key); last.number < u.number && (failed || isKnown || of != 0) {
		u.all.outcomes.Add(key, outcome{u.number, failed})
	}
}

func (u *Upload) hasFailed(of role, name string) bool {
	key := maphash.Comparable(u.all.seed, subject{u.recorder, of, name})
	u.all.mu.Lock()
	defer u.all.mu.Unlock()
	last, _ := u.all.outcomes.Get(key)
	return last.failed
}

func (u *Upload) noteOutcome(stored bool) {
	if u.role == deletion {
		return
	}
	folder := path.Dir(u.name)
	if u.note(0, u.name, !stored); !stored {
		u.note(0, anyName, true)
	}
	if u.note(u.role, folder, !stored); u.role == segment { // Segments often have a folder below their playlist's.
		u.note(segment, path.Dir(folder), !stored)
	}
}

// checkPlaylist is given the earlier writes that are still under way.
func (u *Upload) checkPlaylist(passed []*Upload) error {
	if strings.EqualFold(path.Ext(u.name), dashExtension) { // It names its segments by a pattern.
		if u.hasFailed(segment, path.Dir(u.name)) {
			return errSegmentRefused
		}
		return nil
	}
	if len(passed) == 0 && !u.hasFailed(0, anyName) {
		return nil
	}
	text, err := u.readPlaylist()
	if err != nil {
		return err
	}
	listed := listedFiles(u.name, text)
	for _, other := range passed {
		if other.role != deletion && other.name != u.name && slices.ContainsFunc(listed, func(file listedFile) bool { return file.name == other.name }) {
			u.awaitEnd(other)
		}
	}
	var gaps []listedFile
	endsWithGap := false
	for _, file := range listed {
		switch failed := u.hasFailed(0, file.name); {
		case file.isSegment:
			if endsWithGap = failed; failed {
				gaps = append(gaps, file)
			}
		case !failed:
		case roleOf(http.MethodPut, file.name) != playlist:
			return errSegmentRefused
		// ffmpeg sends a master playlist only once, and the others again with each segment. In a pipeline, those may lie behind it.
		case !u.pipelined && !u.outlasts(func() bool { return u.hasFailed(0, file.name) }):
			return errSegmentRefused
		}
	}
	r := u.request
	if endsWithGap || gaps != nil && (healsSoon(text) || r.ContentLength >= 0 || len(text) == longestPlaylist) {
		return errSegmentRefused
	}
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(without(text, gaps)), r.Body))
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
func (u *Upload) awaitPlaylist() error {
	if u.carried != deletion || u.hasFailed(0, u.name) { // No playlist could come, or none lists it.
		return nil
	}
	folder := path.Dir(u.name)
	isListed := func() bool { return u.hasFailed(playlist, folder) || u.hasFailed(playlist, path.Dir(folder)) }
	if !isListed() {
		return nil
	}
	u.start()
	u.finish() // A later put of the name goes on, and the shard then refuses this delete as late.
	if !u.outlasts(isListed) {
		return errPlaylistRefused
	}
	return nil
}

// outlasts reports whether a playlist's failure has ended in time.
func (u *Upload) outlasts(failure func() bool) bool {
	u.poll(nil, func() bool { return !failure() || time.Since(u.arrived) > u.all.patience.playlist })
	return !failure()
}
