package httpapi

import (
	"slices"

	"fernhill.example/quarry/internal/metadata/keyring"
)

func readsSomewhere(caller *keyring.Key, _ string) error { return caller.AllowSomewhere(keyring.Read) }

// describeAccess tells a key which buckets it can read, and whether it may write there too.
func (x *exchange) describeAccess() error {
	names, err := x.Buckets.List(x.ctx)
	if err != nil {
		return err
	}
	covered := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !x.caller.Covers(name) })
	return x.answerReport(struct {
		Buckets []string `json:"buckets"`
		Write   bool     `json:"write"`
	}{covered, x.caller.AllowSomewhere(keyring.Write) == nil})
}
