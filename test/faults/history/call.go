package history

// Verb is a request about a bucket or a key.
type Verb string

// The verbs that change their subject, and the one that does not.
const (
	CreateBucket Verb = "create bucket"
	SetRule      Verb = "set rule"
	DeleteBucket Verb = "delete bucket"
	CreateKey    Verb = "create key"
	RevokeKey    Verb = "revoke key"
	Command      Verb = "command" // a run of the program, with all its attempts; exit code 0 counts as 200
	Look         Verb = "look"
)

// Call is one attempt at a change of a bucket or a key, or one look at it.
// A subject has one client, who begins a change only once the last has succeeded.
type Call struct {
	Subject string
	Verb    Verb
	API     API    `json:"Door,omitzero"`
	Change  uint64 `json:",omitzero"` // the attempts at a change share this, and an idempotency key

	// State is what a change asks for, or what a look found. A key's is its id, which
	// only the answer tells. It is empty where the subject does not exist.
	State string `json:",omitzero"`

	Gateway      string `json:",omitzero"`
	Call, Return Time
	Status       int // zero if the gateway said nothing definite
}

// Succeeded reports whether the answer was a 2xx.
func (c Call) Succeeded() bool { return c.Status/100 == 2 }
