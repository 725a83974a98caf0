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
	"fernhill.example/quarry/internal/gateway/files"
	"fernhill.example/quarry/internal/metadata/catalog"
)

// maxExportBytes has room for the most files with the longest names.
const maxExportBytes = 8 << 20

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
		all[i] = client.Counted{Content: content, Modified: time.Unix(0, f.ModifiedAt).UTC(), Stamp: f.Stamp, MayBeMended: f.MayBeMended}
	}
	return all
}

func (x *exchange) clusterID() error {
	if x.Keys.AwaitTime(x.ctx) == nil { // The Date is this host's own.
		x.w.Header().Set("Quarry-Time", x.Keys.ClusterTime().UTC().Format(http.TimeFormat))
	}
	founding, err := x.Files.Founding(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, client.Identity{ID: fmt.Sprintf("%016x", founding), Version: x.Files.ClusterVersion()})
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
	wanted := make([]files.Wanted, len(request.Files))
	for i, w := range request.Files {
		wanted[i] = files.Wanted{Name: w.Name, File: w.FileID, RewriteVersion: w.RewriteVersion, Size: w.Size, SkipBytes: w.SkipBytes, AllTimes: w.AllTimes}
		if w.Earlier != nil {
			wanted[i].EarlierRewrite, wanted[i].EarlierAsOf = w.Earlier.RewriteVersion, w.Earlier.AsOf
		}
	}
	x.w.Header().Set("Content-Type", defaultType)
	x.w.WriteHeader(http.StatusOK)
	x.answering = true
	out := bufio.NewWriterSize(x.w, 64<<10)
	for file, err := range x.Files.ExportAll(x.ctx, wanted) {
		if err == nil {
			err = x.checkFileIsSeen(file)
		}
		if err != nil {
			err = json.NewEncoder(out).Encode(map[string]*client.Error{"error": refusalOf(err)})
		} else {
			err = sendExported(x.ctx, file, out)
		}
		if err != nil {
			_ = out.Flush() // The client can then tell at which file it broke.
			_ = http.NewResponseController(x.w).Flush()
			return err
		}
	}
	return out.Flush()
}

func sendExported(ctx context.Context, file files.Exported, out *bufio.Writer) error {
	gaps, err := file.Gaps()
	if err != nil {
		return err
	}
	info := file.Info
	exported := client.Exported{
		Content: client.Content{FileID: info.File, RewriteVersion: info.RewriteVersion, Size: info.Size}, Stamp: catalog.StampOf(file.Description),
		From: min(file.Range.From, info.Size), AsOf: info.AsOf, Times: file.Times, Description: exportedDescription(file.Description), CopyOf: info.CopyOf,
	}
	exported.Holes, exported.Unchanged = byteRanges(gaps.Holes), byteRanges(gaps.Unchanged)
	omitted := exported.Omitted()
	if err := json.NewEncoder(out).Encode(exported); err != nil {
		return err
	} else if len(omitted) == 0 {
		_, err := file.WriteTo(out)
		return err
	}
	buffer := make([]byte, 256<<10)
	for part := range client.Between(omitted, exported.From, info.Size) {
		if _, err := io.CopyBuffer(struct{ io.Writer }{out}, gaps.Between.Section(ctx, files.Range{From: part.Offset, To: part.Offset + part.Length}), buffer); err != nil {
			return err
		}
	}
	return nil
}

func byteRanges(ranges []files.Range) (all []client.ByteRange) {
	for _, r := range ranges {
		all = append(all, client.ByteRange{Offset: r.From, Length: r.To - r.From})
	}
	return all
}
