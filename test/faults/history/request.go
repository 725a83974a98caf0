package history

import (
	"time"

	"fernhill.example/quarry/test/faults/content"
)

// Kind is a request of the public contract.
type Kind string

// The requests that change a file.
const (
	Put       Kind = "put"
	Append    Kind = "append"
	Overwrite Kind = "overwrite"
	Truncate  Kind = "truncate"
	SetExpiry Kind = "expiry"
	SetTier   Kind = "tier"
	Link      Kind = "link"
	Rename    Kind = "rename"
	Delete    Kind = "delete"
)

// The requests that must leave every file as it is.
const (
	Get    Kind = "get"
	Head   Kind = "head"
	Follow Kind = "follow"
	Layout Kind = "layout"
	List   Kind = "list"
	Repack Kind = "repack"

	// Recopy completes an S3 upload that copies an object onto itself, to change its class or metadata.
	Recopy Kind = "recopy"
)

// Writes reports whether a request of this kind is meant to change something.
func (k Kind) Writes() bool {
	return k.WritesContent() || k == SetExpiry || k == SetTier || k == Link || k == Rename || k == Delete
}

// WritesContent reports whether a request of this kind changes a file's bytes.
func (k Kind) WritesContent() bool {
	return k == Put || k == Append || k == Overwrite || k == Truncate
}

// Names are the names in a family, one letter each. Links and renames never
// leave a family, so each family can be checked alone.
const Names = "abc"

// API is the protocol of a request.
type API string

// An answer of the S3 door tells of a version only its size and its ETag.
const (
	Native API = ""
	S3     API = "s3"
)

// Request is what a client asked for.
type Request struct {
	Kind   Kind
	API    API `json:"Door,omitzero"`
	Family string
	Name   string `json:",omitzero"` // of a list: the name to start after
	Target string `json:",omitzero"` // the new name, or the tier
	Offset int64  `json:",omitzero"` // of a truncation: the new size; of an S3 append: where it must land
	Length int64  `json:",omitzero"` // of the body or the range; of a list: the limit

	Expiry    Expiry    `json:",omitzero"`
	Condition Condition `json:",omitzero"`

	// Repeats is the id of an earlier success whose idempotency key is used
	// again. The body is that write's too, unless OtherBody is set.
	Repeats   uint64 `json:",omitzero"`
	OtherBody bool   `json:",omitzero"`

	// Upload is the id of the multipart upload that a put completes.
	Upload string `json:",omitzero"`

	// Assembled says that a put is the renaming, onto a free name, of a file that
	// was made of its body in many small appends.
	Assembled bool `json:",omitzero"`

	// Batch is shared by the appends that were first sent together, and
	// Position is the place of this one among them.
	Batch    uint64 `json:",omitzero"`
	Position int    `json:",omitzero"`

	// Ruled says that Expiry was not sent, but is due by the bucket's rules.
	Ruled bool `json:",omitzero"`

	// Keyless says that a write carries neither an idempotency key nor an invocation id.
	Keyless bool `json:",omitzero"`

	// Unheard says that the client sent a write whole, and left without reading the answer.
	Unheard bool `json:",omitzero"`

	// Stock says that a put makes a file that nobody changes afterwards.
	Stock bool `json:",omitzero"`

	// Probe says that a write was sent to learn whether its shard serves during a fault.
	Probe bool `json:",omitzero"`

	// Linger is how long a get dawdles over its body, or a follow listens.
	Linger time.Duration `json:",omitzero"`
}

// Expiry is a request's expiry headers. The zero value means permanent.
type Expiry struct {
	TTL     time.Duration `json:",omitzero"`
	Sliding bool          `json:",omitzero"` // the anchor is "modified"
	At      Time          `json:",omitzero"`
}

// Condition is a request's precondition. At most one field is set.
type Condition struct {
	ETag   string `json:",omitzero"` // or "*"
	Absent bool   `json:",omitzero"`
	Size   int64  `json:",omitzero"`
	FileID string `json:",omitzero"`
}

// Applied returns what a file holds after the operation, if it held before.
func (op *Op) Applied(before content.Content) content.Content {
	switch op.Kind {
	case Put:
		return content.Content{}.Overwrite(0, op.ID, op.Length)
	case Append:
		return before.Overwrite(before.Size(), op.ID, op.Length)
	case Overwrite:
		return before.Overwrite(op.Offset, op.ID, op.Length)
	case Truncate:
		return before.Resize(op.Offset)
	default:
		return before
	}
}
