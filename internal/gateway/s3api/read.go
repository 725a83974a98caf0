package s3api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"strings"

	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/gateway/httpheader"
	"fernhill.example/quarry/internal/gateway/problem"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// selection is the bytes of one version that a read asks for.
type selection struct {
	files.Range
	info    *catalog.Info
	partial bool
	// parts is how many the object has, if one of them was asked for.
	parts int64
}

// get also serves HEAD. Which bytes are meant can depend on the version, through
// If-Match, If-Range or partNumber, so it guesses them and opens again if the guess was wrong.
func (x *exchange) get() error {
	const mostGuesses = 4
	guess, _ := httpheader.ParseRange(x.header("Range"))
	if x.query.Has("partNumber") {
		if _, err := x.partNumber(); err != nil {
			return err
		}
		guess = files.Range{}
	}
	if x.r.Method == http.MethodHead {
		info, err := x.Files.Stat(x.ctx, x.name())
		if err != nil {
			return err
		}
		_, err = x.beginRead(info)
		return err
	}
	for range mostGuesses {
		reader, err := x.Files.Open(x.ctx, x.name(), guess)
		if err != nil {
			return err
		}
		wanted, err := x.selectBytes(reader.Info)
		if err != nil || wanted.Within(reader.Info.Size) == reader.Range {
			return x.send(reader)
		}
		reader.Close()
		guess = wanted.Range
	}
	return errors.New("the object keeps being replaced")
}

func (x *exchange) send(reader *files.Reader) error {
	defer reader.Close()
	if err := x.noteGet(reader); err != nil {
		return err
	}
	hasBody, err := x.beginRead(reader.Info)
	if hasBody {
		_, err = reader.WriteTo(x.w)
	}
	return err
}

// selectRange may choose an earlier version. S3 tools fetch a large object in ranges, all under
// the ETag that they saw first, and could otherwise never finish with a log that keeps growing.
func (x *exchange) selectRange(current *catalog.Info) selection {
	s := selection{info: current}
	if s.Range, s.partial = httpheader.ParseRange(x.header("Range")); s.partial && x.r.Method == http.MethodGet {
		s.info = cmp.Or(httpheader.ParseReadConditions(x.r.Header, "").Earlier(current), current)
	}
	if httpheader.RangeIsStale(x.r.Header, s.info) {
		return selection{Range: files.Whole, info: current}
	}
	s.partial = s.partial && (s.From >= 0 || s.info.Size > 0) // The last bytes of nothing are all of it.
	if s.info != current {
		s.Range = s.Within(s.info.Size)
	}
	return s
}

func (x *exchange) selectBytes(info *catalog.Info) (selection, error) {
	if !x.query.Has("partNumber") {
		return x.selectRange(info), nil
	}
	s := selection{info: info}
	number, err := x.partNumber()
	if err != nil {
		return s, err
	}
	s.From, s.To, s.parts = info.Attributes.FindPart(number)
	switch {
	case x.has("Range"):
		return s, invalidRequest("ask for a Range or a partNumber, not both")
	case number > max(s.parts, 1):
		return s, withFields(problem.New(http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "the object has %d parts", max(s.parts, 1)),
			"PartNumberRequested", number, "ActualPartCount", max(s.parts, 1))
	case s.parts == 0:
		s.Range = files.Whole
	}
	s.partial = s.From < min(s.To, info.Size)
	return s, nil
}

// beginRead sends the head of the answer, and reports whether the bytes are to follow.
func (x *exchange) beginRead(current *catalog.Info) (bool, error) {
	s, err := x.selectBytes(current)
	info, conditions := s.info, httpheader.ParseReadConditions(x.r.Header, "")
	if unmet := conditions.Unmet(info); unmet != "" {
		return false, errUnmet(unmet)
	}
	if err != nil {
		return false, err
	}
	header, status, served := x.w.Header(), http.StatusOK, s.Within(info.Size)
	x.showVersion(info)
	header.Set("Last-Modified", modified(info.ChangedAt()).Format(http.TimeFormat))
	switch {
	case conditions.Unchanged(info) != "":
		x.showKept(info, cachingHeaders)
		x.answer(http.StatusNotModified)
		return false, nil
	case s.partial && served.From == served.To:
		header.Set("Content-Range", httpheader.ContentRange(served, info.Size))
		return false, withFields(problem.New(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the object has %d bytes", info.Size),
			"RangeRequested", x.header("Range"), "ActualObjectSize", info.Size)
	case s.partial:
		header.Set("Content-Range", httpheader.ContentRange(served, info.Size))
		status = http.StatusPartialContent
	}
	if s.parts > 0 {
		header.Set("X-Amz-Mp-Parts-Count", strconv.FormatInt(s.parts, 10))
	}
	if strings.EqualFold(x.header("X-Amz-Checksum-Mode"), "ENABLED") && served.To-served.From == info.Size {
		x.showObjectChecksum(info.Attributes)
	}
	x.showMD5ToS3cmd(info)
	x.showAttributes(info)
	httpheader.ForbidScript(header)
	header.Set("Accept-Ranges", "bytes")
	header.Set("Content-Length", strconv.FormatInt(served.To-served.From, 10))
	x.answer(status)
	return true, nil
}
