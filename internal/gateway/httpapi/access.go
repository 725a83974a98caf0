package httpapi

import (
	"slices"
	"time"

	"fernhill.example/quarry/internal/metadata/keyring"
)

func readsSomewhere(caller *keyring.Key, _ string) error { return caller.AllowSomewhere(keyring.Read) }

// describeAccess tells a key what it can read, until when, and whether it may write there too.
func (x *exchange) describeAccess() error {
	names, err := x.Buckets.List(x.ctx)
	if err != nil {
		return err
	}
	covered := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !x.caller.Covers(name) })
	return x.answerReport(struct {
		Buckets []string  `json:"buckets"`
		Write   bool      `json:"write"`
		Prefix  string    `json:"prefix,omitempty"`
		Expires time.Time `json:"expires,omitzero"`
	}{covered, x.caller.AllowSomewhere(keyring.Write) == nil, x.caller.Prefix(), x.caller.Expiry()})
}
