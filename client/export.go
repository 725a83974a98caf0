package client

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"time"
)

// MaxExported is how many files one call of [Client.Export] may ask for.
const MaxExported = 1024

// Content names some bytes. They stay the same for as long as the file's id and rewrite version do.
type Content struct {
	FileID         uint64 `json:"file_id,string,omitempty"`
	RewriteVersion uint64 `json:"rewrite_version,omitempty"`
	Size           int64  `json:"size"`
}

// Counted is a file in a census.
type Counted struct {
	Content
	Modified time.Time `json:"modified"`
	// Stamp changes with the rest of the file's [Description].
	Stamp uint64 `json:"stamp,string"`
	// MayBeMended is false of a file that cannot have had an ambiguous record before version 10 of a cluster.
	MayBeMended bool `json:"may_be_mended,omitempty"`
}

// CensusPage is a part of a census.
type CensusPage struct {
	Files []Counted `json:"files"`
	// Next is where the following page starts after, or "" at the end.
	Next string `json:"next"`
}

// Census returns a page of the files of all buckets. The pages miss no file that exists throughout,
// however it is renamed. It needs the admin token, as do exports and imports.
func (c *Client) Census(ctx context.Context, after string) (CensusPage, error) {
	r := c.adminRequest(http.MethodGet, "/v1/census")
	if after != "" {
		r.query = "after=" + escape(after)
	}
	return decode[CensusPage](ctx, c, r)
}

// Identity is what a copy or a backup must know of a cluster.
type Identity struct {
	// ID tells it from all others, whose files have the same ids. One that was founded anew is another.
	ID string `json:"cluster"`
	// Version is the cluster's, as far as the gateway has heard. A gateway that speaks none beyond 9 leaves it out.
	Version uint32 `json:"version,omitempty"`
}

// Identity costs the cluster much less than its status does.
func (c *Client) Identity(ctx context.Context) (Identity, error) {
	r := c.adminRequest(http.MethodGet, "/v1/census")
	r.query = "cluster"
	return decode[Identity](ctx, c, r)
}

// ClusterID returns the ID of the cluster's [Identity].
func (c *Client) ClusterID(ctx context.Context) (string, error) {
	identity, err := c.Identity(ctx)
	return identity.ID, err
}

// Named is a name, with the file that it leads to.
type Named struct {
	Key    string `json:"key"`
	FileID uint64 `json:"file_id,string"`
}

// ListIDs returns as long a page of a bucket's keys as there can be, and the key that the next starts after, or "".
func (c *Client) ListIDs(ctx context.Context, bucket, after string) (names []Named, next string, err error) {
	r := c.adminRequest(http.MethodGet, "/v1/files/"+bucket+"/")
	r.query = "list&limit=10000&after=" + escape(after)
	page, err := decode[struct {
		Files []Named
		Next  string
	}](ctx, c, r)
	return page.Files, page.Next, err
}

// Wanted asks an export for a file by its Name, or else by its id. Content is what the caller has of it.
type Wanted struct {
	Name string `json:"name,omitempty"`
	Content
	// SkipBytes asks for the description alone.
	SkipBytes bool `json:"skip_bytes,omitempty"`
	// AllTimes asks for the times of all its bytes, and not only of those that are sent.
	AllTimes bool `json:"all_times,omitempty"`
	// Earlier, if set, lets the export leave out long ranges that have not been written since.
	Earlier *Earlier `json:"earlier,omitempty"`
}

// Earlier is a version of a wanted file that the caller has whole, as an export has described it.
type Earlier struct {
	RewriteVersion uint64 `json:"rewrite_version,omitempty"`
	AsOf           int64  `json:"as_of,string"`
}

// Exported is one version of a file.
type Exported struct {
	Content
	// Stamp is as in a census.
	Stamp uint64 `json:"stamp,string"`
	// AsOf is the cluster's time at which the version was read, in nanoseconds.
	AsOf int64 `json:"as_of,string"`
	// From is the offset of the first byte that is sent: the caller's size if it has the bytes before that, and otherwise zero.
	// With SkipBytes it is the file's size.
	From int64 `json:"from,omitempty"`
	// Holes are long ranges of zeros behind that, in order. They are not sent.
	Holes []ByteRange `json:"holes,omitempty"`
	// Unchanged are further ranges that are not sent, in order. They are as in the [Earlier] version.
	Unchanged []ByteRange `json:"unchanged,omitempty"`
	// Times says when the bytes from From on were first written, in the encoding that docs/backup.md describes.
	Times []byte `json:"times,omitempty"`
	// CopyOf is that of the [Import] that has put the file, unless anything else has changed it since.
	CopyOf string `json:"copy_of,omitempty"`
	Description
	// Refusal is set, and nothing else, if the file cannot be read.
	Refusal *Error `json:"error,omitempty"`
}

// Omitted returns the holes and the unchanged ranges, in order.
func (e *Exported) Omitted() []ByteRange {
	all := slices.Concat(e.Holes, e.Unchanged)
	slices.SortFunc(all, func(a, b ByteRange) int { return cmp.Compare(a.Offset, b.Offset) })
	return all
}

// Export calls take for each wanted file in turn, with the bytes that the caller lacks. If it fails, the caller
// asks again for what it still lacks: only the beginning of the request is repeated here.
func (c *Client) Export(ctx context.Context, wanted []Wanted, take func(*Exported, io.Reader) error) error {
	body, err := json.Marshal(map[string][]Wanted{"files": wanted})
	if err != nil {
		return err
	}
	r := c.adminRequest(http.MethodPost, "/v1/exports")
	r.body, r.streamedAnswer = bytesPayload(body), true
	response, err := c.do(ctx, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	stream := bufio.NewReaderSize(response.Body, 64<<10)
	for range wanted {
		file := new(Exported)
		line, err := stream.ReadBytes('\n')
		if err == nil {
			err = json.Unmarshal(line, file)
		}
		if err != nil {
			return brokenExport(err)
		}
		content := &exportedBytes{stream, file.Size - file.From}
		for _, gap := range file.Omitted() {
			content.left -= gap.Length
		}
		if err := take(file, content); err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return err
		}
	}
	_, _ = stream.Peek(1) // Reaching the end keeps the connection.
	return nil
}

// Between yields the parts of a range that its holes leave.
func Between(holes []ByteRange, from, to int64) iter.Seq[ByteRange] {
	return func(yield func(ByteRange) bool) {
		offset := from
		for _, hole := range append(slices.Clip(holes), ByteRange{Offset: to}) {
			if hole.Offset > offset && !yield(ByteRange{offset, hole.Offset - offset}) {
				return
			}
			offset = hole.Offset + hole.Length
		}
	}
}

// exportedBytes never ends short with [io.EOF].
type exportedBytes struct {
	stream io.Reader
	left   int64
}

func (b *exportedBytes) Read(into []byte) (int, error) {
	if b.left <= 0 {
		return 0, io.EOF
	}
	n, err := b.stream.Read(into[:min(int64(len(into)), b.left)])
	if b.left -= int64(n); err != nil && b.left > 0 {
		return n, brokenExport(err)
	}
	return n, nil
}

func brokenExport(cause error) error {
	return fmt.Errorf("%w: an export broke off: %s", ErrUnavailable, cause.Error())
}
