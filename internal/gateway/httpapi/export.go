package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/base/entry"
	"fernhill.example/quarry/internal/base/task"
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

const (
	// maxExportBytes has room for the most files with the longest names.
	maxExportBytes = 8 << 20
	// exportsAhead is how many files an export opens before their turn, so that their lookups and first reads overlap.
	exportsAhead = 32
)

func (x *exchange) census() error {
	after, err := strconv.ParseUint(x.query.Get("after"), 10, 64)
	if err != nil && x.query.Has("after") {
		return invalid(`after must be the "next" of an earlier answer, not %.80q`, x.query.Get("after"))
	}
	census, err := x.Files.Census(x.ctx, after)
	if err != nil {
		return err
	}
	page := client.CensusPage{Files: countedFiles(census.Files)}
	if census.Next != 0 {
		page.Next = strconv.FormatUint(census.Next, 10)
	}
	return x.answerReport(page)
}

func countedFiles(counted []*catalog.Counted) []client.Counted {
	all := make([]client.Counted, len(counted))
	for i, f := range counted {
		content := client.Content{FileID: f.File, RewriteVersion: f.RewriteVersion, Size: f.Size}
		all[i] = client.Counted{Content: content, Modified: time.Unix(0, f.ModifiedAt).UTC(), Stamp: f.Stamp}
	}
	return all
}

func (x *exchange) clusterID() error {
	founding, err := x.Files.Founding(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, map[string]string{"cluster": fmt.Sprintf("%016x", founding)})
}

type openedExport struct {
	reader      *files.Reader
	description *entry.Description
}

func (x *exchange) export() error {
	var request struct {
		Files []client.Wanted `json:"files"`
	}
	if err := x.readJSON(&request, maxExportBytes); err != nil {
		return err
	} else if len(request.Files) > client.MaxExported {
		return fmt.Errorf("%w: an export has at most %d files", files.ErrTooLarge, client.MaxExported)
	}
	ctx, cancel := context.WithCancel(x.ctx)
	var opening []*task.Future[openedExport]
	defer func() {
		cancel()
		for _, left := range opening {
			if file, err := left.Result(); err == nil {
				file.reader.Close()
			}
		}
	}()
	x.w.Header().Set("Content-Type", defaultType)
	x.w.WriteHeader(http.StatusOK)
	x.answering = true
	out := bufio.NewWriterSize(x.w, 64<<10)
	for wanted := request.Files; len(wanted)+len(opening) > 0; {
		for ; len(wanted) > 0 && len(opening) < exportsAhead; wanted = wanted[1:] {
			next := wanted[0]
			w := files.Wanted{Name: next.Name, File: next.FileID, RewriteVersion: next.RewriteVersion, Size: next.Size, SkipBytes: next.SkipBytes}
			opening = append(opening, task.Start(task.System(), func() (file openedExport, err error) {
				file.reader, file.description, err = x.Files.Export(ctx, w)
				return file, err
			}))
		}
		file, err := opening[0].Result()
		if opening = opening[1:]; err != nil {
			err = json.NewEncoder(out).Encode(map[string]*client.Error{"error": refusalOf(err)})
		} else {
			err = file.send(ctx, out)
		}
		if err != nil {
			_ = out.Flush() // The client can then tell at which file it broke.
			_ = http.NewResponseController(x.w).Flush()
			return err
		}
	}
	return out.Flush()
}

func (file openedExport) send(ctx context.Context, out *bufio.Writer) error {
	defer file.reader.Close()
	holes, snapshot, err := file.reader.Holes()
	if err != nil {
		return err
	}
	info := file.reader.Info
	exported := client.Exported{
		Content: client.Content{FileID: info.File, RewriteVersion: info.RewriteVersion, Size: info.Size}, Stamp: catalog.StampOf(file.description),
		From: min(file.reader.Range.From, info.Size), Description: exportedDescription(file.description),
	}
	for _, hole := range holes {
		exported.Holes = append(exported.Holes, client.ByteRange{Offset: hole.From, Length: hole.To - hole.From})
	}
	if err := json.NewEncoder(out).Encode(exported); err != nil {
		return err
	} else if len(holes) == 0 {
		_, err := file.reader.WriteTo(out)
		return err
	}
	buffer := make([]byte, 256<<10)
	for part := range client.Between(exported.Holes, exported.From, info.Size) {
		if _, err := io.CopyBuffer(struct{ io.Writer }{out}, snapshot.Section(ctx, files.Range{From: part.Offset, To: part.Offset + part.Length}), buffer); err != nil {
			return err
		}
	}
	return nil
}
