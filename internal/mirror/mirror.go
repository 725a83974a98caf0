package mirror

import (
	"context"
	"errors"

	"fernhill.example/quarry/client"
)

// Job names the two sides. A file's path is the rest of its name on either.
type Job struct {
	Client *client.Client
	// Prefix is empty, or ends in a slash.
	Bucket, Prefix string
	Folder         string
	// Ledger is the file in which runs note what they have found equal. Without one they compare more bytes.
	Ledger string
	// Delete removes from the target what the source lacks.
	Delete bool

	// The rest is for uploads. Options go with each write that creates or replaces a file.
	Existing Existing
	Options  []client.WriteOption
	TypeOf   func(path string) string
}

// Existing says what an upload does to a name that is taken.
type Existing int

// Update sends only what differs, Rewrite all, and Keep nothing.
const (
	Update Existing = iota
	Rewrite
	Keep
)

// Result is what became of a path.
type Result string

// The results. A file that is Gone has left the source since the plan was made. One that is LeftOut cannot be carried over.
const (
	Created   Result = "created"
	Replaced  Result = "replaced"
	Extended  Result = "extended"
	Retimed   Result = "retimed"
	Deleted   Result = "deleted"
	Unchanged Result = "unchanged"
	Gone      Result = "gone"
	LeftOut   Result = "left_out"
	Failed    Result = "failed"
)

// Outcome is the end of one step.
type Outcome struct {
	Path   string
	Result Result
	// Bytes is how many were written.
	Bytes int64
	// Err is set for LeftOut and Failed.
	Err error
}

// Observer hears of a run. Calls of Outcome never overlap, and those of Moved may.
type Observer interface {
	Outcome(Outcome)
	Moved(bytes int64)
}

// ErrNotDeleted ends a run that has done all else. What seems to be missing from the source may be among the files that failed.
var ErrNotDeleted = errors.New("nothing was deleted, because not all could be read and copied")

func (j *Job) file(path string) client.File { return j.Client.File(j.Bucket, j.Prefix+path) }

// list returns the files under the prefix, in the order of their paths, which stand in place of their keys.
func (j *Job) list(ctx context.Context) (entries []*client.Entry, _ error) {
	for entry, err := range ListNamed(ctx, j.Client, j.Bucket, j.Prefix) {
		if err != nil {
			return nil, err
		}
		entry.Key = entry.Key[len(j.Prefix):]
		entries = append(entries, &entry)
	}
	return entries, nil
}
