package httpserver

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"time"
)

// ffmpeg sends a segment, the playlist that lists it, and the delete of a segment that is no longer listed, and waits for none.
// So a playlist waits for its client's earlier uploads, and a delete for the earlier playlists. No segment waits for another
// name. If every write did, all the cameras of one address would together get one write for each commit.

// silentUpload is how long an upload must have sent nothing not to hold up a playlist. DASH opens each segment's request long before its bytes.
const silentUpload = 500 * time.Millisecond

// role is what a write may be to a recording.
type role uint8

const (
	noRole role = iota
	segmentRole
	playlistRole
	deleteRole
)

func roleOf(r *http.Request, w Write) role {
	switch {
	case w.Partial || len(w.Names) != 1:
		return noRole
	case r.Method == http.MethodDelete:
		return deleteRole
	case r.Method != http.MethodPut:
		return noRole
	case slices.Contains([]string{".m3u8", ".m3u", ".mpd"}, strings.ToLower(path.Ext(w.Names[0]))):
		return playlistRole
	default:
		return segmentRole
	}
}

// awaitRecording waits for the writes to other names that must precede this one, and returns how long that took.
func (t *turn) awaitRecording(r *http.Request) (waited time.Duration) {
	c, l := t.session.conn, t.session.line
	if t.role != playlistRole && t.role != deleteRole || !hasFFmpegsHeaders(r) && (!t.first || !c.age.Left()) {
		return 0
	}
	began := time.Now()
	from := began
	if !t.first { // Or the waits of a pipeline would add up.
		from = c.age.came.To
	}
	l.lock(t.session)
	defer l.unlock(t.session)
	for c.open.Err() == nil {
		var wait time.Duration
		others := t.nearest(1, func(other *turn) bool {
			if !t.comesAfter(other) {
				return false
			}
			wait = time.Until(t.patienceInRecording(other, from))
			return wait > 0
		})
		if others == nil {
			break
		}
		if other := others[0]; !t.awaitChange(other, wait) { // If its client has sent all, the delay is the gateway's own.
			other.left = other.left || other.session.conn.age.Left()
		}
		waited = time.Since(began)
	}
	return waited
}

func (t *turn) comesAfter(other *turn) bool {
	concerns := other.role == segmentRole && t.role == playlistRole ||
		other.role == playlistRole && (t.role == deleteRole || t.isAbove(other)) // A master playlist lists others.
	return concerns && other.key == t.key && (other.unawaited || other.first)
}

// isAbove reports whether another write goes into this one's folder, or one below it.
func (t *turn) isAbove(other *turn) bool {
	folder, _ := path.Split(t.Names[0])
	return strings.HasPrefix(other.Names[0], folder)
}

// patienceInRecording is short for an upload whose bytes are still to come, as that may belong to another recording.
func (t *turn) patienceInRecording(other *turn, from time.Time) time.Time {
	turnWait := t.session.conn.admission.turnWait
	switch {
	case other.role == t.role: // The playlists of many cameras may share a folder, and must not fall behind.
		return from.Add(headWait)
	case !other.arriving():
		return from.Add(turnWait)
	case from.Sub(other.started) > turnWait: // No segment takes so long.
		return from
	}
	wait := shortWait
	if t.isAbove(other) {
		wait = headWait
	}
	silentAt := other.session.conn.age.inbox.SilentSince().Add(silentUpload)
	return slices.MinFunc([]time.Time{later(from, other.started).Add(wait), silentAt}, time.Time.Compare)
}
