package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/gateway/files"
)

// A cursor is its places in base 36, with dots between them. maxCursorsBytes has room for two of the most shards.
const cursorBase, maxCursorsBytes = 36, 128 << 10

func formatCursor(cursor files.Cursor) string {
	places := make([]string, len(cursor))
	for i, place := range cursor {
		places[i] = strconv.FormatUint(place, cursorBase)
	}
	return strings.Join(places, ".")
}

func parseCursor(field, text string) (cursor files.Cursor, _ error) {
	for digits := range strings.SplitSeq(text, ".") {
		place, err := strconv.ParseUint(digits, cursorBase, 64)
		if err != nil {
			return nil, invalid(`%s must be the "cursor" or the "next" of an earlier answer, not %.80q`, field, text)
		}
		cursor = append(cursor, place)
	}
	return cursor, nil
}

func (x *exchange) changesCursor() error {
	cursor, err := x.Files.ChangesCursor(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, map[string]string{"cursor": formatCursor(cursor)})
}

func (x *exchange) changedFiles() error {
	var request struct {
		From string `json:"from"`
		To   string `json:"to"`
	}
	if err := x.readJSON(&request, maxCursorsBytes); err != nil {
		return err
	}
	from, fromErr := parseCursor("from", request.From)
	to, toErr := parseCursor("to", request.To)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	return x.answerChanges(x.Files.ChangedFiles(x.ctx, from, to))
}

func (x *exchange) takeovers() error {
	var request struct {
		From string `json:"from"`
	}
	if err := x.readJSON(&request, maxCursorsBytes); err != nil {
		return err
	}
	from, err := parseCursor("from", request.From)
	if err != nil {
		return err
	}
	return x.answerChanges(x.Files.Takeovers(x.ctx, from))
}

func (x *exchange) answerChanges(changes files.Changes, err error) error {
	if err != nil {
		return err
	}
	page := client.ChangesPage{Files: countedFiles(changes.Files), Names: changes.Names, Next: formatCursor(changes.Next), Stale: changes.Stale, Restarted: changes.Restarted}
	for _, file := range changes.Gone {
		page.Gone = append(page.Gone, client.Gone{FileID: file})
	}
	return x.answerReport(page)
}
