package search

import (
	"encoding/base64"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
)

// mostInCursor bounds each list of files in a cursor. One that would need more strays says that it has lost track.
const mostInCursor = 256

// trail is what a search knows of renames. Each file that has been there all along has been searched, is one
// of the strays, or had a later key than the cursor's at the place in the feed.
type trail struct {
	feed   files.FeedPlace
	strays []uint64
	// lost says that this may no longer hold.
	lost bool
	// met are files with a later key that have been searched already. One that is left out is only searched again.
	met []uint64
}

// lostTrail stands in place of the lists. It is no digit of base 64.
const lostTrail = "~"

// encode ends each of two parts with a dot.
func (t trail) encode() string {
	switch {
	case t.feed.IsZero():
		return ""
	case t.lost || len(t.strays) > mostInCursor:
		return t.feed.String() + "." + lostTrail + "."
	}
	return t.feed.String() + "." + sealed(files.AppendNumbers(files.AppendNumbers(nil, t.strays), t.met[:min(len(t.met), mostInCursor)])) + "."
}

func decodeTrail(text string) (t trail, err error) {
	feed, lists, _ := strings.Cut(strings.TrimSuffix(text, "."), ".")
	data, _ := base64.RawURLEncoding.DecodeString(lists) // The comparison below finds any fault.
	t.strays, data = files.CutNumbers(data)
	t.met, _ = files.CutNumbers(data)
	t.lost = lists == lostTrail
	if t.feed, err = files.ParseFeedPlace(feed); err != nil || t.encode() != text {
		return trail{}, errCursor
	}
	return t, nil
}
