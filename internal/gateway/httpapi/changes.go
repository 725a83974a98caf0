package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/gateway/files"
)

// A mark is its places in base 36, with dots between them. maxMarksBytes has room for two of the most shards.
const markBase, maxMarksBytes = 36, 128 << 10

func formatMark(mark files.Mark) string {
	places := make([]string, len(mark))
	for i, place := range mark {
		places[i] = strconv.FormatUint(place, markBase)
	}
	return strings.Join(places, ".")
}

func parseMark(field, text string) (mark files.Mark, _ error) {
	for digits := range strings.SplitSeq(text, ".") {
		place, err := strconv.ParseUint(digits, markBase, 64)
		if err != nil {
			return nil, invalid(`%s must be the "mark" or the "next" of an earlier answer, not %.80q`, field, text)
		}
		mark = append(mark, place)
	}
	return mark, nil
}

func (x *exchange) markChanges() error {
	mark, err := x.Files.MarkChanges(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, map[string]string{"mark": formatMark(mark)})
}

func (x *exchange) changedFiles() error {
	var request struct {
		From string `json:"from"`
		To   string `json:"to"`
	}
	if err := x.readJSON(&request, maxMarksBytes); err != nil {
		return err
	}
	from, fromErr := parseMark("from", request.From)
	to, toErr := parseMark("to", request.To)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	return x.answerChanges(x.Files.ChangedFiles(x.ctx, from, to))
}

func (x *exchange) takeovers() error {
	var request struct {
		From string `json:"from"`
	}
	if err := x.readJSON(&request, maxMarksBytes); err != nil {
		return err
	}
	from, err := parseMark("from", request.From)
	if err != nil {
		return err
	}
	return x.answerChanges(x.Files.Takeovers(x.ctx, from))
}

func (x *exchange) answerChanges(changes files.Changes, err error) error {
	if err != nil {
		return err
	}
	page := client.ChangesPage{Files: countedFiles(changes.Files), Names: changes.Names, Next: formatMark(changes.Next), Stale: changes.Stale}
	for _, file := range changes.Gone {
		page.Gone = append(page.Gone, client.Gone{FileID: file})
	}
	return x.answerReport(page)
}
