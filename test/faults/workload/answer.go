package workload

import (
	"context"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"fernhill.example/quarry/test/faults/content"
	"fernhill.example/quarry/test/faults/history"
)

// readAnswer notes what a response says. A header that is missing or malformed
// is noted as zero, which no checker accepts where it matters.
func (w *Workload) readAnswer(ctx context.Context, op *history.Op, response *http.Response) error {
	answer, header := &op.Answer, response.Header
	answer.Status = response.StatusCode
	if !op.Succeeded() {
		return readRefusal(op, response.Body)
	}
	answer.Offset, answer.Extents = number(header.Get("Quarry-Offset")), number(header.Get("Quarry-Extents"))
	if op.Kind != history.Delete {
		answer.Version = history.Version{
			FileID:   header.Get("Quarry-File-Id"),
			Number:   number(header.Get("Quarry-Version")),
			Size:     number(header.Get("Quarry-Size")),
			ETag:     header.Get("ETag"),
			Modified: header.Get("Last-Modified"),
			Expires:  moment(header.Get("Quarry-Expires-At")),
		}
	}
	switch op.Kind {
	case history.Get, history.Follow:
		answer.Body = readBody(ctx, op, response)
		return nil
	case history.Layout:
		return readLayout(answer, response.Body)
	case history.List:
		return readListing(answer, response.Body, w.prefix(op.Family))
	default:
		_, _ = io.Copy(io.Discard, response.Body) // the headers were the answer
		return nil
	}
}

func readRefusal(op *history.Op, body io.Reader) error {
	text, err := io.ReadAll(body)
	var refusal struct{ Code, Message string }
	unmarshal := json.Unmarshal
	if op.API == history.S3 {
		unmarshal = xml.Unmarshal
	}
	_ = unmarshal(text, &refusal) // the checkers miss the code
	op.Answer.Code = refusal.Code
	return errors.Join(err, doubt(op.Answer.Status, refusal.Message))
}

// doubt returns an error for a status that is no definite answer.
func doubt(status int, message string) error {
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests {
		return errors.New(strconv.Itoa(status) + " " + message)
	}
	return nil
}

// readBody spreads a get's body over its Linger, and hurries once ctx is done.
func readBody(ctx context.Context, op *history.Op, response *http.Response) history.Body {
	const sips = 200
	var decoder content.Decoder
	var body history.Body
	for sip := op.Answer.Version.Size/sips + 1; ; {
		if op.Kind != history.Get || op.Linger == 0 {
			sip = 1 << 20
		} else {
			sleep(ctx, op.Linger/sips)
		}
		n, err := io.CopyN(&decoder, response.Body, sip)
		body.Bytes += n
		if err != nil {
			body.Broken = !errors.Is(err, io.EOF)
			if body.Broken {
				op.Answer.Message = err.Error()
			}
			body.Digest, body.FollowEnd = decoder.Content().Digest(), response.Trailer.Get("Quarry-Follow-End")
			return body
		}
	}
}

func readLayout(answer *history.Answer, body io.Reader) error {
	var layout struct {
		Tier    string
		Extents []struct {
			Expires, Encoding string
			Staged            bool
			Length            int64
			StoredLength      int64 `json:"stored_length"`
			history.Place
		}
	}
	err := json.NewDecoder(body).Decode(&layout)
	storage := &answer.Storage
	storage.Tier = layout.Tier
	for _, extent := range layout.Extents {
		primed := extent.Staged && extent.StoredLength < extent.Length // No layout is that of ingested records.
		storage.Compressed = storage.Compressed || primed || extent.Encoding == "zstd"
		storage.Primed = storage.Primed || primed
		if !slices.ContainsFunc(storage.Places, func(p history.Place) bool { return reflect.DeepEqual(p, extent.Place) }) {
			storage.Places = append(storage.Places, extent.Place)
		}
		if expires := moment(extent.Expires); expires != 0 && (answer.ChunksExpire == 0 || expires < answer.ChunksExpire) {
			answer.ChunksExpire = expires
		}
	}
	return err
}

func readListing(answer *history.Answer, body io.Reader, prefix string) error {
	var page struct {
		Next  string
		Files []struct {
			Key  string
			Size int64
		}
	}
	err := json.NewDecoder(body).Decode(&page)
	answer.More = page.Next != ""
	for _, file := range page.Files {
		answer.Listed = append(answer.Listed, history.Listed{Name: strings.TrimPrefix(file.Key, prefix), Size: file.Size})
	}
	return err
}

func number(text string) int64 {
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

func moment(text string) history.Time {
	parsed, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0
	}
	return history.Time(parsed.UnixNano())
}
