package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"
)

// MaxBatchedImport is the size of the largest file that [Client.ImportBatch] takes.
const MaxBatchedImport = 1 << 20

// Import puts a file that has been elsewhere, with the times and the expiry that it had there.
type Import struct {
	// Name is BUCKET/KEY.
	Name string `json:"name,omitempty"`
	Size int64  `json:"size"`
	// Replace lets it replace a file that has no other name. One that has is refused with [ErrExists].
	// Without it, a name that is taken is refused with [ErrPreconditionFailed].
	Replace bool `json:"replace,omitempty"`
	// After, with Replace, is the size of the file that has the name. That keeps its bytes, and only the rest is sent. So a retained copy can grow.
	After *int64 `json:"after,omitempty"`
	// Times are those of all its bytes, as in an export. Without them each byte counts as written at any time from Created to Modified.
	Times []byte `json:"times,omitempty"`
	// CopyOf is a note of up to 64 bytes on where the file comes from. It stays until something other than an import changes the file.
	CopyOf string `json:"copy_of,omitempty"`
	Description
}

// BodySize is how many of the file's bytes are sent.
func (i *Import) BodySize() int64 {
	if i.After != nil {
		return i.Size - *i.After
	}
	return i.Size
}

// Imported is the result of an import.
type Imported struct {
	FileID string `json:"file_id,omitempty"`
	// Present says that nothing was done, as the name had a file of the same size and time of modification. Its bytes may differ.
	Present bool `json:"present,omitempty"`
	// Refusal is set, and nothing else, if a file of a batch was not imported.
	Refusal *Error `json:"error,omitempty"`
}

// Import streams one file of any size. Each attempt calls open for its bytes, whose errors end the import.
// With Replace it takes [IfMatch] and [IfFileID].
func (c *Client) Import(ctx context.Context, file Import, open func() io.Reader, options ...WriteOption) (Imported, error) {
	r := c.adminChange(http.MethodPut, "/v1/files/"+file.Name)
	file.Name = ""
	head, err := json.Marshal(file)
	if err != nil {
		return Imported{}, err
	}
	head = append(head, '\n')
	r.query, r.body = "import", payload{size: int64(len(head)) + file.BodySize(), open: func() io.Reader { return io.MultiReader(bytes.NewReader(head), open()) }}
	for _, option := range options {
		option(r)
	}
	return decode[Imported](ctx, c, r)
}

// ImportWritten makes an import of a file that has been written in the usual ways, as a sparse one must be.
// It gives that the size and the description, if it has one name. The import has no Replace.
func (c *Client) ImportWritten(ctx context.Context, file Import, options ...WriteOption) error {
	r := c.adminChange(http.MethodPost, "/v1/files/"+file.Name)
	file.Name = ""
	body, err := json.Marshal(file)
	if err != nil {
		return err
	}
	r.query, r.body = "import", bytesPayload(body)
	for _, option := range options {
		option(r)
	}
	return c.confirm(ctx, r)
}

// ImportBatch imports files of 1 to [MaxBatchedImport] bytes, in few requests. It repeats those that fail for the moment.
func (c *Client) ImportBatch(ctx context.Context, files []Import, contents [][]byte) ([]Imported, error) {
	results, heads, pending := make([]Imported, len(files)), make([][]byte, len(files)), make([]int, len(files))
	for i, file := range files {
		head, err := json.Marshal(file)
		if err != nil {
			return nil, err
		}
		heads[i], pending[i] = append(head, '\n'), i
	}
	backoff := c.newBackoff()
	defer backoff.end()
	for len(pending) > 0 {
		count, size := 0, 0
		for ; count < min(len(pending), MaxExported); count++ {
			next := len(heads[pending[count]]) + len(contents[pending[count]])
			if count > 0 && size+next > maxBatchBytes {
				break
			}
			size += next
		}
		body := make([]byte, 0, size)
		for _, i := range pending[:count] {
			body = append(append(body, heads[i]...), contents[i]...)
		}
		r := c.adminRequest(http.MethodPost, "/v1/imports")
		r.body = bytesPayload(body)
		answer, err := decode[struct{ Results []Imported }](ctx, c, r)
		if err != nil {
			return nil, err
		} else if len(answer.Results) != count {
			return nil, fmt.Errorf("a batch of %d files got %d results", count, len(answer.Results))
		}
		var again []int
		for j, i := range pending[:count] {
			if results[i] = answer.Results[j]; results[i].Refusal.passes() {
				again = append(again, i)
			}
		}
		if pending = append(again, pending[count:]...); len(again) > 0 {
			if err := backoff.wait(ctx, results[again[0]].Refusal); err != nil {
				return nil, err
			}
		}
	}
	return results, nil
}

// passes is transient for a refusal that came without a status. It may be nil.
func (e *Error) passes() bool {
	return e != nil && (e.Code == ErrUnavailable || e.Code == ErrOverloaded)
}

// ImportLink is [File.Link] for a name that the file has had elsewhere, so its time of modification stays.
func (c *Client) ImportLink(ctx context.Context, name, newName string, options ...WriteOption) error {
	return c.importStep(ctx, c.adminChange(http.MethodPost, "/v1/files/"+name), "import-link="+escape(newName), options)
}

// ImportRulingLink is [Client.ImportLink] for one of a description's RulingNames.
func (c *Client) ImportRulingLink(ctx context.Context, name, newName string, options ...WriteOption) error {
	return c.importStep(ctx, c.adminChange(http.MethodPost, "/v1/files/"+name), "import-link="+escape(newName)+"&ruling", options)
}

// NamedAt has an imported link raise the file's Named to a time. It needs version 10 of the cluster.
func NamedAt(named time.Time) WriteOption {
	return func(r *request) { r.query += "&named=" + escape(named.UTC().Format(time.RFC3339Nano)) }
}

// ImportRename is to [File.Rename] what [Client.ImportLink] is to a link.
func (c *Client) ImportRename(ctx context.Context, name, newName string, options ...WriteOption) error {
	return c.importStep(ctx, c.adminChange(http.MethodPost, "/v1/files/"+name), "import-rename="+escape(newName), options)
}

// ImportRange is a [File.Overwrite] that no quota refuses. It prepares for [Client.ImportWritten].
func (c *Client) ImportRange(ctx context.Context, name string, offset int64, data []byte, options ...WriteOption) error {
	r := c.adminChange(http.MethodPatch, "/v1/files/"+name)
	r.body = bytesPayload(data)
	return c.importStep(ctx, r, fmt.Sprint("import-offset=", offset), options)
}

// MaxLostImport is the most that [Client.ImportLost] takes. No extent is longer.
const MaxLostImport = 8 << 20

// ImportLost puts back the bytes of some whole extents that are lost, also in a retained file. It does nothing if they can all be read.
// The times are those of just these bytes. It fails with [ErrBadRequest] unless the cluster can tell that the file has had them.
func (c *Client) ImportLost(ctx context.Context, name string, offset int64, data, times []byte) error {
	head, err := json.Marshal(Import{Size: int64(len(data)), Times: times})
	if err != nil {
		return err
	}
	r := c.adminChange(http.MethodPatch, "/v1/files/"+name)
	r.body, r.slowAnswer = bytesPayload(slices.Concat(head, []byte("\n"), data)), true
	return c.importStep(ctx, r, fmt.Sprint("import-offset=", offset, "&lost"), nil)
}

func (c *Client) importStep(ctx context.Context, r *request, query string, options []WriteOption) error {
	r.query = query
	for _, option := range options {
		option(r)
	}
	return c.confirm(ctx, r)
}

// BucketDocument returns a bucket's rules and all its settings, also those that this package does not know, as JSON.
func (c *Client) BucketDocument(ctx context.Context, bucket string) (json.RawMessage, error) {
	reading, err := c.ReadBucket(ctx, bucket)
	return reading.Document, err
}

// BucketReading is a bucket's rules and settings at one moment.
type BucketReading struct {
	Document json.RawMessage
	// PublicSince has a number for each of the document's public prefixes, which is another once that has been closed and reopened.
	// A prefix that was opened before version 10 of the cluster has none, or zero.
	PublicSince []uint64
}

// ReadBucket is [Client.BucketDocument] for a caller that compares two readings.
func (c *Client) ReadBucket(ctx context.Context, bucket string) (reading BucketReading, _ error) {
	var fields map[string]json.RawMessage
	header, err := c.getBucket(ctx, bucket, &fields)
	if err != nil {
		return reading, err
	}
	if since := header.Get("Quarry-Public-Since"); since != "" {
		if err := json.Unmarshal([]byte(since), &reading.PublicSince); err != nil {
			return reading, fmt.Errorf("read Quarry-Public-Since: %w", err)
		}
	}
	delete(fields, "usage")
	reading.Document, err = json.Marshal(fields)
	return reading, err
}

// PutBucketDocument makes a bucket if it is missing, and gives it the rules and settings of a [Client.BucketDocument].
func (c *Client) PutBucketDocument(ctx context.Context, bucket string, document json.RawMessage) error {
	return c.putBucket(ctx, c.adminChange(http.MethodPut, "/v1/buckets/"+bucket), document)
}
