package mount

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"mime"
	"slices"
	"strings"
	"time"

	"fernhill.example/quarry/client"
)

const (
	// markerType is the one that S3's tools give a marker.
	markerType = "application/x-directory"
	// freshMarkerType is that of a folder that began with its marker, and so is none that had the name before.
	freshMarkerType = markerType + "; fresh=1"
	// mostFormerPlaces keeps a note within the length of a content type.
	mostFormerPlaces = 100
)

// markerNote is what a marker tells other mounts, in the parameters of its content type.
type markerNote struct {
	// names is the digest of the folder's names as of when a program gave it the time setTime.
	names, setTime string
	// formerPlaces has the digests of the prefixes from which it was renamed.
	formerPlaces []string
	fresh        bool
}

func noteOf(marker client.Info) markerNote {
	_, parameters, _ := mime.ParseMediaType(marker.ContentType) // Another client's marker has none.
	return markerNote{names: parameters["names"], setTime: parameters["time"], formerPlaces: strings.Fields(parameters["was"]), fresh: parameters["fresh"] != ""}
}

// placesAlong returns those of a prefix and all above it at which the marker's folder may have been.
func (n markerNote) placesAlong(prefix string) []string {
	return slices.DeleteFunc(prefixesOf(prefix), func(above string) bool { return !slices.Contains(n.formerPlaces, placeDigest(above)) })
}

func placeDigest(prefix string) string { return fmt.Sprintf("%.4x", sha256.Sum256([]byte(prefix))) }

// prefixesOf returns a folder's and those of all above it.
func prefixesOf(prefix string) []string {
	all := []string{""}
	for name := range strings.SplitAfterSeq(prefix, "/") {
		if name != "" {
			all = append(all, all[len(all)-1]+name)
		}
	}
	return all
}

// putNote sets a marker's time too, and keeps all else. One that has content counts as a file, and gets no note. Nor does one with a malformed type.
func (m *Mount) putNote(prefix string, marker client.Info, note markerNote, moment time.Time) error {
	text := note.addedTo(cmp.Or(marker.ContentType, markerType))
	if marker.Size > 0 || text == "" {
		return nil
	}
	_, err := m.file(prefix).SetMtime(m.ctx, moment, client.IfFileID(marker.FileID), client.WithTypeHint(text))
	if errors.Is(err, client.ErrBadRequest) { // The gateway has yet to be upgraded.
		return nil
	}
	return err
}

// addedTo returns "" for a type that is malformed.
func (n markerNote) addedTo(contentType string) string {
	mediaType, parameters, err := mime.ParseMediaType(contentType)
	if err != nil {
		return ""
	}
	parameters["names"], parameters["time"], parameters["was"] = n.names, n.setTime, strings.Join(n.formerPlaces, " ")
	return mime.FormatMediaType(mediaType, parameters)
}

// noteDeparture has a folder's marker say where it was, and where those above it were.
func (m *Mount) noteDeparture(from string) error {
	places := []string{placeDigest(from)}
	var marker client.Info
	for _, prefix := range prefixesOf(from) {
		if len(prefix) <= len(m.options.Prefix) {
			continue
		}
		var err error
		if marker, err = m.file(prefix).Stat(m.ctx); err != nil && (prefix == from || !isElsewhere(err)) {
			return err
		}
		places = append(places, noteOf(marker).formerPlaces...)
	}
	slices.Sort(places)
	note := noteOf(marker)
	if note.formerPlaces = slices.Compact(places); len(note.formerPlaces) > mostFormerPlaces {
		note.formerPlaces = []string{placeDigest("")} // That is, anywhere.
	}
	return m.putNote(from, marker, note, cmp.Or(marker.Mtime, marker.Modified))
}

// cameFrom reports whether a marker's folder may have been at a prefix, or above it.
func (m *Mount) cameFrom(marker, prefix string) (bool, error) {
	info, err := m.file(marker).Stat(m.ctx)
	if isElsewhere(err) {
		return false, nil
	}
	return len(noteOf(info).placesAlong(prefix)) > 0, err
}
