package history

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"fernhill.example/quarry/test/faults/content"
)

// Time is counted from the Unix epoch, so that it compares with expiries.
type Time = time.Duration

// ClockError is how far the cluster's time may be from the client's before an
// expiry counts as early or late.
const ClockError = time.Second

// Op is one request, with all its attempts, and the last answer.
type Op struct {
	ID uint64
	Request

	Call     Time // the first attempt began
	LastCall Time // the last attempt began
	Return   Time // its headers arrived
	End      Time // its body ended

	// Doubts counts the attempts that ended in a 5xx or a broken connection.
	// Such an attempt may have taken effect, or may still do so.
	Doubts int `json:",omitzero"`

	// NoSpace is when an attempt last got 507.
	NoSpace Time `json:",omitzero"`

	// Abandoned is when the client hung up on an attempt that waits in a paused gateway.
	Abandoned Time `json:",omitzero"`

	// BeforeFinish says that it began before an upgrade was finished, when no 412 bound yet.
	BeforeFinish bool `json:"-"`

	// AfterDownload says that an S3 read of its name had begun when it ended. The model works that out.
	AfterDownload bool `json:"-"`

	Answer Answer
}

// Answer is what the cluster said. Status is zero if it said nothing definite.
type Answer struct {
	Gateway string
	Status  int
	Code    string  `json:",omitzero"`
	Message string  `json:",omitzero"`
	Version Version `json:",omitzero"`
	Offset  int64   `json:",omitzero"` // of an append
	Extents int64   `json:",omitzero"` // of a get or a head
	Body    Body    `json:",omitzero"`

	// ChunksExpire is the earliest expiry in a layout; zero if there is none.
	ChunksExpire Time     `json:",omitzero"`
	Storage      Storage  `json:",omitzero"`
	Listed       []Listed `json:",omitzero"`
	More         bool     `json:",omitzero"` // the list has another page
}

// Version is the headers that describe one version of a file.
type Version struct {
	FileID   string
	Number   int64
	Size     int64
	ETag     string
	Modified string
	Expires  Time `json:",omitzero"`
}

// Body is the bytes that a get or a follow received.
type Body struct {
	Bytes     int64
	Digest    uint64 // of the whole cells among them
	Broken    bool   `json:",omitzero"` // the connection ended before the body did
	FollowEnd string `json:",omitzero"`
}

// Storage is what a layout says of how its file is kept.
type Storage struct {
	Tier       string
	Compressed bool    `json:",omitzero"` // some of it is
	Primed     bool    `json:",omitzero"` // some of it is staged against a primer
	Places     []Place `json:",omitzero"` // each once
}

// Place is the stores that hold an extent.
type Place struct {
	Redundancy string
	Stores     []string
}

// Copies is the redundancy of an extent that is in no stripe.
const Copies = "3 copies"

// Striped reports whether some of the file is in stripes.
func (s Storage) Striped() bool {
	return slices.ContainsFunc(s.Places, func(p Place) bool { return p.Redundancy != Copies })
}

// Listed is one line of a listing.
type Listed struct {
	Name string
	Size int64
}

// Succeeded reports whether the last answer was a 2xx.
func (op *Op) Succeeded() bool {
	return op.Answer.Status >= http.StatusOK && op.Answer.Status < http.StatusMultipleChoices
}

// Acknowledged reports whether this is a write that was saved, and no repeat.
func (op *Op) Acknowledged() bool { return op.Kind.Writes() && op.Repeats == 0 && op.Succeeded() }

// InDoubt reports whether this is a write whose fate the client never learned.
// A 412 binds the attempts with its key. Another refusal settles nothing: an earlier attempt may wake up after it.
func (op *Op) InDoubt() bool {
	bound := op.Answer.Status == http.StatusPreconditionFailed && !op.Keyless && !op.BeforeFinish
	return op.Kind.Writes() && op.Repeats == 0 && op.Doubts > 0 && !op.Succeeded() && !bound
}

// Received reports whether the body is what the file holds from the request's
// offset on, as far as the body goes.
func (op *Op) Received(file content.Content) bool {
	body := op.Answer.Body
	whole := body.Bytes - body.Bytes%content.CellBytes
	return (body.Broken || whole == body.Bytes) && file.Slice(op.Offset, whole).Digest() == body.Digest
}

// ReadExactly reports whether a get returned its range of the file: all of it,
// or a beginning and then a broken connection.
func (op *Op) ReadExactly(file content.Content) bool {
	wanted := file.Size() - op.Offset
	if op.Length > 0 {
		wanted = min(wanted, op.Length)
	}
	return op.Received(file) && (op.Answer.Body.Broken || op.Answer.Body.Bytes == wanted)
}

// String returns the operation as it stands in a history file.
func (op *Op) String() string {
	line, _ := json.Marshal(op) // plain data always encodes
	return string(line)
}
