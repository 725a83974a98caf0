package history

// Key is the life of one scoped key, and what was tried with it.
type Key struct {
	ID    string
	Right string

	Revoking Time // the first request to revoke it was sent
	Revoked  Time // one was answered; zero if none ever was

	Uses []Use // all began after the key's creation was answered
}

// Use is one request with a key.
type Use struct {
	Gateway string
	API     API `json:"Door,omitzero"`
	Kind    Kind
	Abroad  bool `json:",omitzero"` // in a bucket that is not the key's

	Call, Return Time
	Status       int // zero if the gateway said nothing definite
}
